// Why input waits, and which deadlines wait for it. See journal/waiting-input.md.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "engine/event.hpp"
#include "order/input_horizon.hpp"

namespace holdfast::engine {

enum class Wait : std::uint8_t {
  none,
  application,  // It is being handled, or is about to be.
  failure,      // An event of its session has failed, and is set aside.
  records,      // The back end is too far behind.
  reply,        // Its peer has yet to take earlier output.
  turn,         // An earlier connection of its address has input that waits.
  pause,
};

// Nothing but the application's progress, or a rollback, ends the others. A deadline may be what
// ends these, as when a timer aborts a peer that does not read.
constexpr bool may_need_deadline(Wait wait) { return wait >= Wait::reply; }

// The oldest input of one store that waits, by which deadlines it holds back.
class Waits {
 public:
  // Such input holds no deadline back once it has made no progress for so many reviews.
  static constexpr std::chrono::seconds kBetweenReviews{1};
  static constexpr std::uint8_t kReviewsToStandStill = 30;

  // A timer is the usual way to end its own session's pause. So it waits only for the input of
  // lower ranks than its session's, and no two sessions can wait for each other.
  enum class Rank : std::uint8_t { moving, paused_upstream, paused, still };

  explicit Waits(order::InputHorizon& moving) : moving_(moving) {}

  [[nodiscard]] order::InputHorizon& of(Rank rank) {
    return rank == Rank::moving ? moving_ : others_.at(static_cast<std::size_t>(rank) - 1);
  }
  // Of the paused input that a deadline of this rank waits for. The horizon has the moving input.
  [[nodiscard]] Time oldest_paused(Rank waiter) const {
    const auto& [upstreams, terminals, still] = others_;
    if (waiter == Rank::paused_upstream) return kNever;
    return std::min(upstreams.oldest(), waiter == Rank::paused ? kNever : terminals.oldest());
  }
  [[nodiscard]] Time oldest() const {
    return std::min({moving_.oldest(), oldest_paused(Rank::moving), others_.back().oldest()});
  }

 private:
  order::InputHorizon& moving_;
  std::array<order::InputHorizon, 3> others_;
};

}  // namespace holdfast::engine
