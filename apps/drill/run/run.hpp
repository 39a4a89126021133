#pragma once

#include <filesystem>

#include "report/results.hpp"
#include "rig/part.hpp"
#include "run/system.hpp"

namespace drill {

// Builds the rig in `directory` and plays this machine's part of the scenario on it. It must run in
// a sandbox. `segment_log` may be empty.
Json run_scenario(const Scenario& scenario, const System& system, const Part& part,
                  const std::filesystem::path& directory, const std::filesystem::path& segment_log);

}  // namespace drill
