#pragma once

#include <cstddef>
#include <deque>
#include <vector>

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
  [[nodiscard]] Time due() const {
    return std::min({turnstile_.due(), first().until, first_of(in_doubt_).until});
  }
  // Calls Line::grant_turn() for those that may go on, and Line::go_ahead() at the limit.
  // Returns as Turnstile::step() does.
  bool step(Exchange& exchange);
  // The one that has waited longest, as of the last step.
  [[nodiscard]] Waiter first() const { return first_of(waiters_); }

  // Later connections wait until a peer whose ACK was late has shown that it has nothing left. One
  // that answers each reply with a request never shows that, so a probe has to go between the ACK
  // and the reply. Call ask() after the commits.
  void ask_before_reply(const WaitingInput::Name& session) { to_ask_.push_back(session); }
  void ask(Owner& owner);

 private:
  static Waiter first_of(const std::deque<Waiter>& all) {
    return all.empty() ? Waiter() : all.front();
  }
  [[nodiscard]] bool fill_the_worker(const Exchange& exchange) const;
  void drop_the_gone(const Exchange& exchange);

  order::Turnstile turnstile_;
  std::deque<Waiter> waiters_;
  std::deque<Waiter> in_doubt_;  // They have gone ahead of a peer that could not be heard.
  std::vector<WaitingInput::Name> to_ask_;
  std::size_t added_ = 0;
  Time moved_at_;  // When the first of the waiters last got its turn.
};

}  // namespace holdfast::host
