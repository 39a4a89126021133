#pragma once

#include "scenario/fields.hpp"

// The part of load_scenario() that reads faults, and what the rest shares with it.
namespace drill {

inline constexpr double kDay = 86'400;
inline constexpr double kMaxWorkers = 128;

void read_link(Fields& in, Link& link);
// Appends one. The rest of the scenario must have been read.
void read_fault(Fields& in, Scenario& scenario);
void read_soak(Fields& in, Soak& soak);

}  // namespace drill
