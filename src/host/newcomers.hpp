#pragma once

#include <cstddef>
#include <deque>

#include "host/clock.hpp"
#include "order/turnstile.hpp"

namespace holdfast::host {

struct Exchange;

// The lines whose first input waits for its turn.
class Newcomers {
 public:
  struct Waiter {
    WaitingInput::Name session;
    Time since = kNever;
    Time until = kNever;
  };

  void add(const WaitingInput::Name& session, const Exchange& exchange);
  [[nodiscard]] Time due() const { return std::min(turnstile_.due(), first().until); }
  // Calls Line::grant_turn() for those that may go on, and Line::go_ahead() at the limit.
  void step(Exchange& exchange);
  // The one that has waited longest, as of the last step.
  [[nodiscard]] Waiter first() const { return waiters_.empty() ? Waiter() : waiters_.front(); }

 private:
  void drop_the_gone(const Exchange& exchange);

  order::Turnstile turnstile_;
  std::deque<Waiter> waiters_;
  std::size_t added_ = 0;
};

}  // namespace holdfast::host
