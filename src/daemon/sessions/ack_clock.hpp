// Measures the rate that the link has proved it can carry first replies at, by their ACKs.
#pragma once

#include <algorithm>
#include <deque>

#include "protocol/words.hpp"

namespace holdfast::daemon {

class AckClock {
 public:
  using Millis = protocol::Millis;

  // `acknowledged` is Meter::acknowledged. `is_pressed` is whether first replies have been waiting
  // since the last reading.
  void read(protocol::i64 acknowledged, bool is_pressed, Millis time) {
    if (is_pressed && !readings_.empty()) pressed_ms_ += time - read_at_;
    read_at_ = time;
    // The ACKs that end a stall are thus spread over its whole length.
    if (!readings_.empty() && acknowledged == readings_.back().acknowledged) return;
    const Reading now{time, acknowledged};
    readings_.push_back(now);
    while (readings_.size() > 1 && is_enough(readings_[1], now)) readings_.pop_front();
    const Reading& first = readings_.front();
    if (!is_enough(first, now)) return;
    const Millis span = time - first.time;
    const auto acks = static_cast<double>(acknowledged - first.acknowledged);
    // The peak, since the latest rate would shrink from round to round if some peers are dead.
    peak_ = std::max(peak_, 1000 * acks / static_cast<double>(span));
    lead_ms_ = std::max(lead_ms_, pressed_ms_ - span);
  }

  // In replies a second. It is zero until replies have waited for so long that their ACKs show what
  // the link can carry, and not what the application had ready.
  [[nodiscard]] double rate(Millis round_trip) const {
    return lead_ms_ >= round_trip + kDelayedAckMs ? peak_ : 0;
  }

  // The highest rate of ACKs so far, whatever held the replies back. The link can carry this much.
  [[nodiscard]] double peak() const { return peak_; }

 private:
  static constexpr Millis kDelayedAckMs = 50;
  // ACKs come in bunches, so a rate needs both some time and some ACKs.
  static constexpr Millis kShortestSpanMs = 50;
  static constexpr Millis kLongestSpanMs = 150;
  static constexpr protocol::i64 kFewestAcks = 60;

  struct Reading {
    Millis time;
    protocol::i64 acknowledged;
  };

  static bool is_enough(const Reading& from, const Reading& to) {
    const bool are_many = to.acknowledged - from.acknowledged >= kFewestAcks;
    return to.time - from.time >= (are_many ? kShortestSpanMs : kLongestSpanMs);
  }

  std::deque<Reading> readings_;
  Millis read_at_ = 0;
  Millis pressed_ms_ = 0;
  Millis lead_ms_ = 0;  // How long replies had waited before a measurement began.
  double peak_ = 0;
};

}  // namespace holdfast::daemon
