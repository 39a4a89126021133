#pragma once

#include "order/turnstile.hpp"
#include "server/poller.hpp"

namespace holdfast::server {

struct Context;

// The links whose first input waits for its turn.
class Newcomers {
 public:
  void add(const WaitingInput::Name& session) { turnstile_.add(session); }
  [[nodiscard]] Clock::time_point due() const { return turnstile_.due(); }
  // Calls Link::grant_turn() for those that may go on.
  void step(Context& context);

 private:
  order::Turnstile turnstile_;
};

}  // namespace holdfast::server
