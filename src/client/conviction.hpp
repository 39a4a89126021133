// What becomes of a Stream that has all its strikes, as a value with no clock of its own.
//
// An outage of the database or a bad release earns strikes as fast as a bad message does, so only
// time may reset a session. Until then it has tries that grow rarer. This takes the place of the
// strikes in its version record, and so outlives the process.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace holdfast::client {

class Conviction {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Seconds = std::chrono::seconds;

  static constexpr Seconds kPatience{15 * 60};
  // While several Streams fail and none succeeds, the fault is more likely the program's.
  static constexpr Seconds kPatienceInAnOutage{60 * 60};
  static constexpr Seconds kLongestPause{60};

  static constexpr bool is_one(std::uint32_t word) { return (word & kTag) != 0; }
  // Its first, at that time.
  explicit Conviction(Time now) : since_(floor<Seconds>(now)) {}
  // REQUIRES: is_one(word).
  Conviction(std::uint32_t word, Time now)
      : since_(floor<Seconds>(now) - Seconds((seconds_of(now) - (word >> kTimeAt)) & kTimeMask)),
        deaths_(word >> kDeathsAt & kFinal),
        others_succeeded_((word & kOthersSucceeded) != 0) {}

  [[nodiscard]] std::uint32_t word() const {
    return kTag | (seconds_of(since_) & kTimeMask) << kTimeAt | deaths_ << kDeathsAt |
           (others_succeeded_ ? kOthersSucceeded : 0);
  }

  // Its session is to be reset.
  [[nodiscard]] bool is_final() const { return deaths_ == kFinal; }

  [[nodiscard]] std::uint32_t deaths() const { return deaths_; }

  // Other Streams' success shows that something was mended, unless it came before the last death.
  [[nodiscard]] Time next_try(Time loaded_at, bool others_succeed) const {
    if (others_succeed && !others_succeeded_) return loaded_at;
    return std::min(since_ + Seconds((1 << deaths_) - 1), loaded_at + kLongestPause);
  }

  // A death in a try that it shares with other convicted Streams is never its last.
  [[nodiscard]] Conviction after_shared_death(bool others_succeed) const {
    return after_death(since_, others_succeed, false);
  }

  // What it becomes if a try that begins now ends the process.
  [[nodiscard]] Conviction after_death(Time now, bool others_succeed, bool is_one_of_few) const {
    Conviction next = *this;
    const Seconds patience = others_succeed || is_one_of_few ? kPatience : kPatienceInAnOutage;
    next.deaths_ = now - since_ > patience ? kFinal : std::min(deaths_ + 1, kFinal - 1);
    next.others_succeeded_ = others_succeeded_ || others_succeed;
    return next;
  }

 private:
  // The two lowest bits are for what a crash adds to the strikes (crash_watch.hpp).
  static constexpr std::uint32_t kOthersSucceeded = 1 << 2;
  static constexpr unsigned kDeathsAt = 3;
  static constexpr std::uint32_t kFinal = 15;
  static constexpr unsigned kTimeAt = 7;
  static constexpr std::uint32_t kTimeMask = (1 << 24) - 1;
  static constexpr std::uint32_t kTag = 1U << 31;

  static std::uint32_t seconds_of(Time time) {
    return static_cast<std::uint32_t>(floor<Seconds>(time.time_since_epoch()).count());
  }

  Time since_;
  std::uint32_t deaths_ = 0;
  bool others_succeeded_ = false;
};

}  // namespace holdfast::client
