// Limits the reopenings whose effect on the link is not yet known, as a congestion window would.
//
// The rate that suits first replies can be many times too high for the backlogs that reopenings
// set off, and a window that has opened cannot be taken back. Peers that overflow a queue together
// also retry together, until the impatient ones give up. So a reopening stays in flight until a
// probe that left after it has been answered, and the limit has a slow start.
#pragma once

#include <algorithm>
#include <deque>

#include "protocol/pace.hpp"

namespace holdfast::daemon {

class Flight {
 public:
  using Millis = protocol::Millis;

  // In packets, as the meter counts them. A batch may exceed it by one session's.
  [[nodiscard]] double room() const { return limit_ - packets_; }

  void add(double packets, Millis time) {
    batches_.push_back({time, packets});
    packets_ += packets;
    if (room() <= 0) full_at_ = time;
  }

  // `heard_up_to` is when the newest probe left that has been answered.
  void read(const protocol::Pace& pace, Millis heard_up_to, Millis time) {
    const Millis lost_up_to = time - pace.usual_round_trip() - pace.patience();
    for (; !batches_.empty(); batches_.pop_front()) {
      const auto [sent_at, packets] = batches_.front();
      if (sent_at > std::max(heard_up_to, lost_up_to)) break;
      packets_ -= packets;
      // It may also be that no peer could be probed.
      if (sent_at > heard_up_to && pace.is_in_the_dark()) {
        limit_ -= kGain * packets;
      } else if (sent_at <= full_at_) {
        limit_ += kGain * std::max(pace.room(), 0.0) * packets;
      }
    }
    const double round = static_cast<double>(pace.round_trip() + pace.probe_gap()) / 1000;
    if (full_at_ == 0) {
      limit_ = kFirstShare * pace.rate() * round;
      began_at_ = time;
      has_drained_ = false;
    }
    has_drained_ = has_drained_ || pace.delay() <= pace.longest_target();
    // A queue that has outlasted the first reopenings, and was there before them, is other
    // traffic's. It would never let the limit grow, so the rate alone steers.
    if (!has_drained_ && time - began_at_ >= pace.round_trip() + pace.usual_round_trip()) {
      limit_ = std::max(limit_, pace.rate() * round);
    }
    limit_ = std::max(limit_, pace.least() * round);  // Other traffic may keep the queue full.
  }

 private:
  static constexpr double kFirstShare = 0.25;
  static constexpr double kGain = 0.75;

  struct Batch {
    Millis sent_at;
    double packets;
  };

  std::deque<Batch> batches_;
  double packets_ = 0;
  double limit_ = 0;
  Millis full_at_ = 0;   // When the limit last held a reopening back.
  Millis began_at_ = 0;  // When it first did.
  bool has_drained_ = false;
};

}  // namespace holdfast::daemon
