#pragma once

#include <filesystem>

#include "report/results.hpp"
#include "run/system.hpp"

namespace drill {

// Builds the rig in `directory` and plays the scenario on it. It must run in a sandbox.
Json run_scenario(const Scenario& scenario, const System& system,
                  const std::filesystem::path& directory);

}  // namespace drill
