// Tells whether many first replies are still on their way. The probes cannot show that when only
// some peers share the full link, and reopenings would crowd the repeats of those replies off it.
#pragma once

#include <deque>

#include "protocol/meter.hpp"

namespace holdfast::daemon {

class Stragglers {
 public:
  using Millis = protocol::Millis;

  // It counts from that reading of the meter on.
  Stragglers(const protocol::Meter& meter, Millis time)
      : first_(meter), acknowledged_(meter.acknowledged), began_at_(time), heard_at_(time) {}

  void read(const protocol::Meter& meter, Millis round_trip, Millis time) {
    replied_.emplace_back(time + round_trip + kDelayedAckMs, meter.replied - first_.replied);
    for (; replied_.front().first <= time; replied_.pop_front()) due_ = replied_.front().second;
    if (meter.acknowledged != acknowledged_) heard_at_ = time;
    acknowledged_ = meter.acknowledged;
    const protocol::i64 late = due_ - (acknowledged_ - first_.acknowledged);
    are_few_ = due_ != 0 && late <= due_ / 16;
    // Once the ACKs have ceased, the others' peers are dead.
    are_many_ = late > due_ / (are_many_ ? 32 : 8) && time - heard_at_ < kLongestLullMs &&
                time - began_at_ < kLongestWaitMs;
  }

  [[nodiscard]] bool are_many() const { return are_many_; }
  [[nodiscard]] bool are_few() const { return are_few_; }

 private:
  static constexpr Millis kDelayedAckMs = 50;
  static constexpr Millis kLongestLullMs = 500;
  static constexpr Millis kLongestWaitMs = 2000;

  protocol::Meter first_;
  std::deque<std::pair<Millis, protocol::i64>> replied_;  // By when their ACKs are due.
  protocol::i64 due_ = 0;
  protocol::i64 acknowledged_;
  Millis began_at_;
  Millis heard_at_;
  bool are_many_ = false;
  bool are_few_ = false;
};

}  // namespace holdfast::daemon
