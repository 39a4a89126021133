// A service's requests and replies in the last hour, by the second.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "daemon/sys/common.hpp"

namespace holdfast::daemon {

class Traffic {
 public:
  struct Counts {
    Counts operator-(const Counts& earlier) const {
      return {requests - earlier.requests, replies - earlier.replies, hang_ups - earlier.hang_ups,
              watched_requests - earlier.watched_requests};
    }

    u64 requests = 0;
    u64 replies = 0;
    u64 hang_ups = 0;
    u64 watched_requests = 0;  // Those of libraries that count their hang-ups.
  };

  struct Sample {
    Millis time = 0;
    Counts totals;
    u64 unanswered = 0;
  };

  // `totals` never fall. Times are the wall clock's.
  void note(Millis time, Counts totals, u64 unanswered = 0) {
    const std::size_t size = samples_.size();
    if (size > 1 && std::abs(samples_.back().time - samples_[size - 2].time) < 1000) {
      samples_.pop_back();
    }
    samples_.push_back({time, totals - origin_, unanswered});
    while (samples_.size() > kMostSamples || samples_.front().time < time - kMemoryMs) {
      samples_.pop_front();
    }
  }

  // From now on `totals` begin at zero again.
  void count_on() { origin_ = Counts() - samples_.back().totals; }

  // The first and last samples, and one in every half minute.
  [[nodiscard]] std::vector<Sample> outline() const {
    std::vector<Sample> few;
    for (const Sample& each : samples_) {
      if (few.empty() || each.time - few.back().time >= 30'000 || &each == &samples_.back()) {
        few.push_back(each);
      }
    }
    return few;
  }

  [[nodiscard]] Millis known_since() const { return samples_.empty() ? 0 : samples_.front().time; }

  // Neither takes in the second that has `time`.
  [[nodiscard]] Counts before(Millis time) const {
    const auto next = first_from(time);
    return next == samples_.begin() ? Counts() : std::prev(next)->totals - samples_.front().totals;
  }
  [[nodiscard]] Counts after(Millis time) const {
    const auto next = first_from(time);
    return next == samples_.end() ? Counts() : samples_.back().totals - next->totals;
  }

  // The median, in that period, of the sessions whose last input had no reply.
  [[nodiscard]] u64 unanswered(Millis from, Millis until) const {
    std::vector<u64> counts;
    for (const Sample& each : samples_) {
      if (each.time >= from && each.time < until) counts.push_back(each.unanswered);
    }
    std::ranges::sort(counts);
    return counts.empty() ? 0 : counts[counts.size() / 2];
  }

 private:
  static constexpr std::size_t kMostSamples = 3600;
  static constexpr Millis kMemoryMs = 3'600'000;

  [[nodiscard]] std::deque<Sample>::const_iterator first_from(Millis time) const {
    return std::ranges::find_if(samples_, [&](const Sample& each) { return each.time >= time; });
  }

  std::deque<Sample> samples_;
  Counts origin_;  // Modulo 2^64.
};

using TrafficByService = std::map<std::string, Traffic>;

}  // namespace holdfast::daemon
