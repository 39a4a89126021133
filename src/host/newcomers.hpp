#pragma once

#include "host/clock.hpp"
#include "order/turnstile.hpp"

namespace holdfast::host {

struct Exchange;

// The lines whose first input waits for its turn.
class Newcomers {
 public:
  void add(const WaitingInput::Name& session) { turnstile_.add(session); }
  [[nodiscard]] Time due() const { return turnstile_.due(); }
  // Calls Line::grant_turn() for those that may go on.
  void step(Exchange& exchange);

 private:
  order::Turnstile turnstile_;
};

}  // namespace holdfast::host
