#pragma once

#include <deque>
#include <span>

#include "judge/incident.hpp"

namespace drill {

// The waits for a reply that lasted over kResumeLimit with no fault in progress.
struct LongWaits {
  // A busy machine can delay a reply by seconds, so only a wait beyond this fails the run.
  static constexpr Nanos kIntolerable = 10 * kSecond;

  std::int64_t count = 0;
  Nanos longest = 0;
  Wait worst;
};

// Leaves out the classes whose link, disk or own habits can explain any wait.
LongWaits find_long_waits(const Scenario& scenario, const std::deque<Incident>& incidents,
                          Nanos start, std::span<const Wait> waits);

}  // namespace drill
