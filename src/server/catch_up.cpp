#include "server/catch_up.hpp"

#include <algorithm>
#include <ranges>

namespace holdfast::server {

void CatchUp::note_absence(Clock::time_point began, Clock::time_point ended) {
  constexpr std::size_t kRemembered = 64;
  absences_.push_back({began, ended});
  if (absences_.size() > kRemembered) absences_.pop_front();
}

Clock::time_point CatchUp::return_from_before(Clock::time_point time) const {
  for (const Absence& absence : absences_ | std::views::reverse) {
    if (absence.began <= time) return absence.ended;
  }
  return kAtOnce;
}

// It waits for the absence that it fell in, and for one that interrupts the catching up. It waits
// for no third, so that a server that is always late still runs its timers.
Clock::time_point CatchUp::postpone(const Deadline& deadline, Clock::time_point now,
                                    bool input_is_behind) const {
  Clock::time_point back = std::max(deadline.back_at, return_from_before(deadline.due));
  if (back <= deadline.set_at) return now;
  back = std::max(back, return_from_before(back + kCatchUp));
  if (now < back + kCatchUp) return back + kCatchUp;
  return input_is_behind && now < back + kLongestCatchUp ? now + kCatchUpStep : now;
}

}  // namespace holdfast::server
