#pragma once

#include <chrono>
#include <deque>

#include "server/poller.hpp"

namespace holdfast::server {

constexpr std::chrono::milliseconds kLongestTimer = std::chrono::years(100);
// How long the daemon holds a session unless it is told otherwise.
constexpr std::chrono::seconds kUsualHoldTime = std::chrono::minutes(1);
// A turn or a batch that is this late shows that the process or its disk was stalled.
constexpr std::chrono::milliseconds kAway{250};
// The time within which waiting peers are served after a restart.
constexpr std::chrono::milliseconds kCatchUp{1000};
// The longest that it is drawn out for a backlog of input, and the steps in which it is.
constexpr std::chrono::milliseconds kLongestCatchUp{5000};
constexpr std::chrono::milliseconds kCatchUpStep{100};

struct Deadline {
  Clock::time_point due = kNever;
  Clock::time_point set_at = kAtOnce;   // No absence that had ended by then postpones it.
  Clock::time_point back_at = kAtOnce;  // The end of an absence that concerns it alone.
};

// Time that the server was away is not the peers' silence. So afterwards, timers and due rows wait
// until the peers' input has had time to arrive.
class CatchUp {
 public:
  void note_absence(Clock::time_point began, Clock::time_point ended);
  [[nodiscard]] Clock::time_point last_return() const {
    return absences_.empty() ? kAtOnce : absences_.back().ended;
  }
  // When to ask again about a deadline that has passed, or `now` if its time has come.
  [[nodiscard]] Clock::time_point postpone(const Deadline& deadline, Clock::time_point now,
                                           bool input_is_behind) const;

 private:
  struct Absence {
    Clock::time_point began;
    Clock::time_point ended;
  };

  [[nodiscard]] Clock::time_point return_from_before(Clock::time_point time) const;

  std::deque<Absence> absences_;  // The latest, in the order of their ends.
};

}  // namespace holdfast::server
