// Remembers how many packets a second this host sends its peers while all is well.
//
// That is all that a host can be sure of having. A probe, or an earlier recovery, would also find
// the room that other hosts on the link leave, and those may be coming back at the same moment.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "protocol/words.hpp"

namespace holdfast::daemon {

class UsualTraffic {
 public:
  using Millis = protocol::Millis;

  [[nodiscard]] bool is_due(Millis time) const { return time - read_at_ >= kSpanMs; }

  // `packets` is the filter's count, which a new table starts again.
  void read(protocol::u64 packets, Millis time) {
    if (is_undisturbed_ && packets >= packets_) {
      rates_.push_back(1000 * static_cast<double>(packets - packets_) /
                       static_cast<double>(time - read_at_));
      if (rates_.size() > kReadings) rates_.pop_front();
    }
    packets_ = packets;
    read_at_ = time;
    is_undisturbed_ = true;
  }

  // An outage or a recovery is under way, so the next reading does not count.
  void disturb() { is_undisturbed_ = false; }

  // The median, since a crash is noticed late and a backlog outlasts its recovery. Zero if unknown.
  [[nodiscard]] double rate() const {
    std::vector<double> sorted(rates_.begin(), rates_.end());
    std::ranges::sort(sorted);
    return sorted.empty() ? 0 : sorted[sorted.size() / 2];
  }

 private:
  static constexpr Millis kSpanMs = 1000;
  static constexpr std::size_t kReadings = 9;

  std::deque<double> rates_;
  protocol::u64 packets_ = 0;
  Millis read_at_ = 0;
  bool is_undisturbed_ = false;
};

}  // namespace holdfast::daemon
