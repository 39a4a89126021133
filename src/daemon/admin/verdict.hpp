// The rules of `holdfast verify`. They do no I/O and read no clock. See journal/verify.md.
#pragma once

#include "daemon/health/monitor.hpp"
#include "daemon/sessions/history.hpp"

namespace holdfast::daemon {

// What is known of one service. Moments are the wall clock's.
struct Evidence {
  // Resets are compared with those of so many earlier periods, each as long as the one judged.
  static constexpr std::size_t kEarlierPeriods = 5;

  void add(const Reset& reset);

  Millis since = 0;
  Millis time = 0;
  std::array<ResetCounts, 1 + kEarlierPeriods> resets;  // The latest first.
  std::vector<Event> events;
  Traffic traffic;
  ServiceHealth health;
  u64 active_owners = 0;
  Millis unjoined = 0;  // For so long one of them has not been connected to this daemon.
  u64 sessions = 0;     // Live or held.
  u64 untried = 0;      // Held since `since`, with nobody trying to resume them.
  u64 resuming = 0;     // The others that have been held since then.
  Millis commit_lag = 0;
  bool is_draining = false;
};

struct Problem {
  std::string kind;
  std::string text;
  bool is_final = false;  // No later look can find the service well since the same moment.
};

struct Verdict {
  std::vector<Problem> problems;
  std::vector<std::string> notes;  // What was tolerated, or could not be judged.
};

Verdict judge(const Evidence& evidence);

}  // namespace holdfast::daemon
