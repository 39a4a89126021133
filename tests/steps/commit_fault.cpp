// Nothing of a step takes effect before its commit, so a kill just ahead of that stands for a kill
// anywhere in the application's code.
#include <chrono>
#include <cstdlib>

#include "../server/fault_point.hpp"
#include "holdfast/steps.hpp"

bool real_commit(holdfast::Step* step) asm("__real__ZN8holdfast4Step6commitEv");
bool wrapped_commit(holdfast::Step* step) asm("__wrap__ZN8holdfast4Step6commitEv");

bool wrapped_commit(holdfast::Step* step) {
  fault_point("commit");
  const bool committed = real_commit(step);
  fault_point("commit");
  return committed;
}

// The example's own time of day, which FAULT_HOURS_AHEAD moves.
using Day = std::chrono::system_clock::time_point;
Day real_time_of_day() asm("__real__ZNSt6chrono3_V212system_clock3nowEv");
Day wrapped_time_of_day() asm("__wrap__ZNSt6chrono3_V212system_clock3nowEv");

Day wrapped_time_of_day() {
  static const char* const ahead = secure_getenv("FAULT_HOURS_AHEAD");
  return real_time_of_day() + std::chrono::hours(ahead != nullptr ? std::stoi(ahead) : 0);
}
