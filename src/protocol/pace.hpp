// The control law for a recovery's rate. It knows nothing of the link, and steers by how much
// longer than usual the peers take to answer probes. The daemon runs it, and sets the meter.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

class Pace {
 public:
  // It starts as if to answer all the `waiting` sessions in half a second. To start too fast costs
  // little, since the link is then busy while the replies that it dropped wait their turn again.
  constexpr Pace(u32 waiting, Millis round_trip)
      : rate_(max(2.0 * waiting, kLeastFirstRate)),
        first_(rate_),
        round_(static_cast<double>(max(round_trip, kShortestRoundMs))) {}

  // More sessions may turn out to be waiting than it started with.
  constexpr void expect(u32 waiting) {
    if (2.0 * waiting <= first_) return;
    rate_ *= 2.0 * waiting / first_;
    first_ = 2.0 * waiting;
  }

  // In packets a second. A queue slows it at once, as it would a window of packets in flight.
  [[nodiscard]] constexpr double rate() const {
    return max(rate_ * span() / (span() + queue() + silence_), least());
  }

  // The median of the latest delays, so that a minority of slow paths holds up nobody.
  [[nodiscard]] constexpr double delay() const {
    for (const Millis candidate : delays_) {
      u32 below = 0;
      u32 above = 0;
      for (const Millis other : delays_) {
        below += other < candidate ? 1 : 0;
        above += other > candidate ? 1 : 0;
      }
      if (max(below, above) <= kSamples / 2) return static_cast<double>(candidate);
    }
    return 0;
  }

  [[nodiscard]] constexpr Millis probe_gap() const {
    return max<Millis>(static_cast<Millis>(span()) / kProbesPerRound, 1);
  }

  // The round trip that a packet has ahead of it now.
  [[nodiscard]] constexpr Millis round_trip() const {
    return static_cast<Millis>(round_ + delay() + silence_);
  }

  // How much longer than its least round trip a probe may take before it is overdue.
  [[nodiscard]] constexpr Millis patience() const {
    return static_cast<Millis>(span() + 2 * delay());
  }

  constexpr void answered(Millis delay) {
    delays_[answers_++ % kSamples] = delay;
    detour_ = min(detour_, this->delay());
    raise(peak_, queue());
    misses_ <<= 1;
  }

  // A probe is overdue, and one that left after it has been answered.
  constexpr void missed() { misses_ = misses_ << 1 | 1; }

  // How long a probe has been overdue with no later one answered, or zero. The path or the host has
  // then stalled. That slows the packets while it lasts, but says nothing of the link's rate.
  constexpr void set_silence(Millis silence) { silence_ = static_cast<double>(silence); }

  // `wanted` is whether sessions have been waiting for the meter in those milliseconds.
  constexpr void pass_time(Millis elapsed, bool wanted) {
    if (silence_ != 0) return;
    const double rounds = min(static_cast<double>(elapsed) / round_, 1.0);
    rounds_in_use_ = min(max(rounds_in_use_ + (wanted ? rounds : -rounds), 0.0), 2 * kRoundsToTell);
    // A queue that drops at this delay has no room for a longer one.
    target_ = is_dropping() ? min(target_, max(queue() / 2, kLeastDelayMs))
                            : min(target_ * (1 + kTargetGain * rounds), span() / 2);
    const double room = max(1 - queue() / target_, -1.0);
    if (is_dropping()) {
      rate_ *= 1 - kLossGain * misses() * rounds;
    } else if (room < 0) {
      rate_ *= 1 + kFallGain * room * rounds;
    } else if (wanted && answers_ != 0 && rounds_in_use_ >= kRoundsToTell) {
      rate_ *= 1 + kRiseGain * room * rounds;
    }
    rate_ = min(max(rate_, least()), kMostRate);
    ms_at_least_ = rate_ > least() || is_dropping() ? 0 : ms_at_least_ + rounds * round_;
    if (ms_at_least_ >= max(kDrainMs, kRoundsToTell * (round_ + delay()))) {
      detour_ = delay();
      ms_at_least_ = 0;
    }
  }

 private:
  static constexpr u32 kSamples = 5;
  static constexpr int kTellingMisses = 3;
  static constexpr int kManyMisses = 7;
  static constexpr double kLeastDelayMs = 2;  // That the clock can tell from none.
  static constexpr Millis kProbesPerRound = 10;
  static constexpr Millis kShortestRoundMs = 5;
  // A busy host delays packets by some milliseconds, however wide the link is.
  static constexpr double kShortestSpanMs = 20;
  static constexpr double kLeastFirstRate = 2000;
  static constexpr double kMostRate = 4e6;
  // The recovery has to end even if other traffic keeps the link's queue full.
  static constexpr double kWidestFall = 16;
  // A delay that outlasts so long a time at the least rate, with no loss, is not of our making.
  static constexpr double kDrainMs = 1000;
  // The most that the rate changes in a round trip. A quicker rise overshoots by a whole queue, and
  // a quicker fall leaves the link idle after a burst of other traffic.
  static constexpr double kRiseGain = 0.15;
  static constexpr double kFallGain = 0.07;
  static constexpr double kLossGain = 0.04;  // For each miss.
  // A rate shows in the probes only this long after it has come into use.
  static constexpr double kRoundsToTell = 2;
  static constexpr double kTargetGain = 0.01;

  [[nodiscard]] constexpr double least() const { return first_ / kWidestFall; }
  [[nodiscard]] constexpr double span() const { return max(round_, kShortestSpanMs); }
  [[nodiscard]] constexpr double queue() const { return delay() - detour_; }

  // Of the last twelve probes.
  [[nodiscard]] constexpr int misses() const { return __builtin_popcount(misses_ & 0xfff); }

  // A queue that is shorter than the target shows only by loss. Loss with no queue is the path's
  // own, or the peers have died.
  [[nodiscard]] constexpr bool is_dropping() const {
    return misses() >= kTellingMisses &&
           queue() >= max(misses() >= kManyMisses ? 0 : peak_ / 3, kLeastDelayMs);
  }

  double rate_;
  double first_;
  double round_;                // The peers' median round trip.
  double target_ = span() / 2;  // For the delay.
  double detour_ = 0;           // The part of the delay that no lower rate would remove.
  double ms_at_least_ = 0;
  double peak_ = 0;
  double silence_ = 0;
  double rounds_in_use_ = 0;  // Lately, less those in which the rate held nothing back.
  Millis delays_[kSamples] = {};
  u32 answers_ = 0;
  u32 misses_ = 0;  // One bit for each of the latest probes.
};

}  // namespace holdfast::protocol
