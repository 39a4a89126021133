// A store and its mirror hold the same bytes in the same places. This reads them as one.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "store/recovery.hpp"

namespace holdfast::store {

// Unless it is put elsewhere, the mirror is this folder of the store's directory.
constexpr const char* kInnerMirror = "mirror";

// The mirror holds another store than the directory does.
class WrongMirror : public Unusable {
 public:
  using Unusable::Unusable;
};

// Where a store's copies are. Either may be missing.
struct Places {
  std::filesystem::path directory;
  std::filesystem::path mirror;  // Empty if none is kept.
};

// How a copy stands in the store's history, which its sequence number cannot say once that has
// forked.
struct Standing {
  // Its last opening's base. Added to the sequence number, it is highest in the copy that served
  // last. Zero if it has none, or damage has taken it.
  std::uint64_t base = 0;
  // Another copy is known to have served since this one did. A copy that merely has nothing to
  // vouch for it is not refuted, or an older one could be chosen and overwrite it.
  bool refuted = false;
  bool vouched = false;  // It is known to have every batch that was acknowledged.
  // For each of its latest openings, the base and the sequence number of the last batch it found.
  std::vector<std::array<std::uint64_t, 2>> beginnings;
};
using Assessor = std::function<Standing(const Recovered&)>;

// How a caller that knows more than the files judges them. No copy is changed without one.
struct Gate {
  Gate(Assessor assessor, std::function<void(const Recovered&)> admitter)
      : assess(std::move(assessor)), admit(std::move(admitter)) {}

  Assessor assess;
  // Called once, with the chosen copy, before anything is written. It throws to refuse.
  std::function<void(const Recovered&)> admit;
  // The caller will not save the logs' birth times, so they must stay the files that they are.
  bool keeps_births = false;
};

// The id of the store that the copies hold, if any. Changes nothing. Throws Unusable if they are
// different stores, if a key is missing, or if neither can be used.
std::optional<std::uint64_t> read_store_id(const Places& places, const Keys& keys);

// What an opening would now recover. Changes nothing, and may be called beside a writer, which can
// make a sound store look damaged.
Recovered read_best(const Places& places, std::uint64_t store_id, const Keys& keys,
                    const Assessor& assess);

// Makes durable whatever a reader has seen of either copy, erasures included. A copy whose disk
// refuses is left out, if the other has got as far.
void sync_copies(const Places& places, const Keys& keys);

}  // namespace holdfast::store
