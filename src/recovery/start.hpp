// A directory's stores start together or not at all. One that has been quiet since a backup looks
// current, so it must not act beside one that shows the backup for what it is.
#pragma once

#include <cstdint>
#include <span>

#include "recovery/admission.hpp"

namespace holdfast::recovery {

// One store of a directory that no server has.
struct Candidate {
  Verdict verdict = Verdict::admitted;
  bool present = true;            // Otherwise only its marks show that the directory has had it.
  bool served_elsewhere = false;  // A running server has it, in another directory.
};

enum class Start : std::uint8_t {
  admitted,
  loses_data,        // Only an operator can allow it.
  served_elsewhere,  // The directory is a copy of a running server's. Nobody can allow that.
};

// Unless the start takes over, a store that is served elsewhere is left to its server. It may have
// been moved there, and must not keep the others from serving.
Start judge_start(std::span<const Candidate> stores, bool takes_over);

}  // namespace holdfast::recovery
