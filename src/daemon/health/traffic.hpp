// A service's requests and replies in the last hour, by the second.
#pragma once

#include <deque>

#include "daemon/sys/common.hpp"

namespace holdfast::daemon {

class Traffic {
 public:
  struct Counts {
    Counts operator-(const Counts& earlier) const {
      return {requests - earlier.requests, replies - earlier.replies};
    }

    u64 requests = 0;
    u64 replies = 0;
  };

  // `totals` never fall. Times are the wall clock's.
  void note(Millis time, Counts totals) {
    const std::size_t size = samples_.size();
    if (size > 1 && std::abs(samples_.back().time - samples_[size - 2].time) < 1000) {
      samples_.pop_back();
    }
    samples_.push_back({time, totals});
    if (samples_.size() > kMostSamples) samples_.pop_front();
  }

  // Neither takes in the second that has `time`.
  [[nodiscard]] Counts before(Millis time) const {
    const auto next = first_from(time);
    return next == samples_.begin() ? Counts() : std::prev(next)->totals - samples_.front().totals;
  }
  [[nodiscard]] Counts after(Millis time) const {
    const auto next = first_from(time);
    return next == samples_.end() ? Counts() : samples_.back().totals - next->totals;
  }

 private:
  static constexpr std::size_t kMostSamples = 3600;

  struct Sample {
    Millis time;
    Counts totals;
  };

  [[nodiscard]] std::deque<Sample>::const_iterator first_from(Millis time) const {
    return std::ranges::find_if(samples_, [&](const Sample& each) { return each.time >= time; });
  }

  std::deque<Sample> samples_;
};

}  // namespace holdfast::daemon
