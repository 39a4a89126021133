#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string_view>

namespace holdfast::simulated {

// How often each kind of thing has happened.
using Tally = std::map<std::string_view, std::uint64_t>;

// Runs traffic and faults that follow from the seed, and then lets all work end. It keeps its
// stores in `folder`. Throws Violation or engine::BrokenInvariant. With `has_senders`, the peers
// have addresses, send buffers and paths, and the application has no bug.
void run_schedule(std::uint64_t seed, bool has_senders, const std::filesystem::path& folder,
                  Tally& tally);

}  // namespace holdfast::simulated
