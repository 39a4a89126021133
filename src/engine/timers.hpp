#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "engine/deadlines.hpp"
#include "ports/journal.hpp"

namespace holdfast::engine {

// The sessions' timers, with the calls of Deadlines. An own timer waits for no other session's
// input, so it runs on a horizon that has only the absences. Its Slot knows of its session's input.
class Timers {
 public:
  explicit Timers(const order::InputHorizon& horizon) : ordinary_(horizon) {}

  void load(Subject subject, const ports::Progress& progress, Time back_at) {
    of(progress).load(subject, progress.timer, back_at);
  }
  void set(Subject subject, const ports::Progress& progress, Time now) {
    cancel(subject);
    of(progress).set(subject, progress.timer, now);
  }
  void cancel(Subject subject) {
    ordinary_.cancel(subject);
    own_.cancel(subject);
  }
  [[nodiscard]] bool has(Subject subject) const {
    return ordinary_.has(subject) || own_.has(subject);
  }
  [[nodiscard]] bool empty() const { return ordinary_.empty() && own_.empty(); }

  void start_clock(Time back_at) {
    ordinary_.start_clock(back_at);
    own_.start_clock(back_at);
  }
  void note_absence(Time began, Time ended) { absences_.note_absence(began, ended); }

  void batch_has_started() {
    ordinary_.batch_has_started();
    own_.batch_has_started();
  }
  std::vector<std::pair<Time, std::uint64_t>> batch_is_durable(Time now) {
    auto moved = ordinary_.batch_is_durable(now);
    std::ranges::copy(own_.batch_is_durable(now), std::back_inserter(moved));
    return moved;
  }

  [[nodiscard]] Time due() const { return std::min(ordinary_.due(), own_.due()); }
  [[nodiscard]] Time first() const { return std::min(ordinary_.first(), own_.first()); }
  std::optional<std::uint64_t> take_passed(Time now,
                                           const std::function<bool(std::uint64_t)>& waits) {
    const auto id = ordinary_.take_passed(now, waits);
    return id ? id : own_.take_passed(now, waits);
  }

 private:
  Deadlines& of(const ports::Progress& progress) {
    return progress.timer_is_own ? own_ : ordinary_;
  }

  order::InputHorizon absences_;
  Deadlines ordinary_;
  Deadlines own_{absences_};
};

}  // namespace holdfast::engine
