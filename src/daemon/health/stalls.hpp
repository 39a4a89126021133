// Finds the stalls of one owner in the waits that it publishes. It does no I/O and reads no clock.
#pragma once

#include "daemon/health/events.hpp"
#include "daemon/health/figures.hpp"

namespace holdfast::daemon {

struct Stall {
  friend bool operator==(const Stall&, const Stall&) = default;

  EventKind kind{};
  Millis began = 0;
  Millis until = 0;
  bool is_over = false;
};

// A wait is blamed on one cause. Input that came before the owner first ran, or during a freeze, is
// old through no fault of the application's, so its wait counts only from then on.
class Stalls {
 public:
  static constexpr Millis kShortestMs = 1000;

  // Returns those that have begun or ended. Call it often.
  std::vector<Stall> update(const Waits& waits, Millis time);
  // For an owner that has gone.
  std::vector<Stall> end_all(Millis time) { return update({}, time); }
  [[nodiscard]] std::vector<Stall> open() const;

 private:
  // The wait has lasted from `since`, which is zero for none, to `seen_at`.
  void follow(EventKind kind, Millis since, Millis seen_at, std::vector<Stall>& changes);

  std::array<std::optional<Stall>, kStallKinds> open_;
  std::array<Millis, kStallKinds> counts_from_{};
  bool is_heard_ = false;
};

}  // namespace holdfast::daemon
