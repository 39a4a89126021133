#pragma once

#include <vector>

#include "judge/growth.hpp"
#include "report/results.hpp"
#include "run/faults.hpp"

namespace drill {

// What the gateway host held after each step of a soak.
struct SoakReadings {
  std::vector<Holdings> holdings;
  int missed = 0;  // Because the daemon did not answer.
};

// Does nothing if the scenario has no soak.
SoakReadings soak(Rig& rig, Faults& faults);

void add_growth(Json& result, const SoakReadings& readings);

}  // namespace drill
