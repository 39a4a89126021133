#pragma once

#include "schedule.hpp"

namespace holdfast::simulated {

// The schedule of Variant::has_places. REQUIRES: the folder is empty, and the machine is reset.
void run_places(std::uint64_t seed, const std::filesystem::path& folder, Tally& tally);

}  // namespace holdfast::simulated
