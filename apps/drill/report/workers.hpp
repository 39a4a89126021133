#pragma once

#include <string>

#include "report/results.hpp"

namespace drill {

// Adds to each entry of `faults` the phases of recovery that the gateway's workers have logged.
void add_workers(Json& result, const std::string& log, Nanos start);

}  // namespace drill
