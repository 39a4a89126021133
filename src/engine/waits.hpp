// Why input waits, and which deadlines wait for it. See journal/waiting-input.md.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "engine/event.hpp"
#include "order/input_horizon.hpp"

namespace holdfast::engine {

enum class Wait : std::uint8_t {
  none,
  application,  // It is being handled, or is about to be.
  failure,      // An event of its session has failed, and is set aside.
  records,      // The back end is too far behind.
  resume,       // Its session has no socket, perhaps because its peer cannot be reached.
  reply,        // Its peer has yet to take earlier output.
  turn,         // An earlier connection of its address has input that waits.
  pause,
};

// For how long input holds back the deadlines of other sessions. An upstream's is where answers
// come from, but a deadline may be what ends its pause.
constexpr std::optional<std::chrono::seconds> patience_for(Wait wait, bool upstream) {
  constexpr std::chrono::seconds kForApplication{30};
  constexpr std::chrono::seconds kForOthers{5};
  if (wait == Wait::pause) return kForApplication;
  if (upstream) return std::nullopt;
  return wait <= Wait::failure ? kForApplication : kForOthers;
}

// The oldest input of one store that waits, by which deadlines it holds back.
class Waits {
 public:
  static constexpr std::chrono::seconds kBetweenReviews{1};
  // A session's own timer runs once its peer has taken none of a reply for so many reviews.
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
