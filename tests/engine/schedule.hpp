#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string_view>

namespace holdfast::simulated {

// How often each kind of thing has happened.
using Tally = std::map<std::string_view, std::uint64_t>;

struct Variant {
  // The peers have addresses, send buffers and paths, and the application has no bug.
  bool has_senders = false;
  bool has_sleepers = false;
  bool has_limit = false;     // On the wait for earlier input.
  bool has_doubt = false;     // All is marked for a time after a restart or a stall.
  bool stores_first = false;  // As StepOptions::store_first.
  bool has_places = false;    // The faults are those of two disks, and there are no sessions.
};

// Runs traffic and faults that follow from the seed, and then lets all work end. It keeps its
// stores in `folder`. Throws Violation or engine::BrokenInvariant.
void run_schedule(std::uint64_t seed, Variant variant, const std::filesystem::path& folder,
                  Tally& tally);

}  // namespace holdfast::simulated
