// Requests, replies and sign-ons.
#include "backend/relay.hpp"

#include <utility>

namespace holdfast::front {
namespace {

// A terminal's state is empty, or else has its bonds in two bytes, and then its sign-ons.
std::string state_of(const Standing& standing) {
  return std::string{static_cast<char>(standing.bonds >> 8), static_cast<char>(standing.bonds)} +
         standing.sign_ons;
}

Standing standing_in(std::string_view state) {
  if (state.size() < 2) return {};
  const auto byte = [&](std::size_t at) { return static_cast<unsigned char>(state[at]); };
  return {std::string(state.substr(2)), static_cast<Bonds>(byte(0) << 8 | byte(1))};
}

}  // namespace

Relay::Terminal& Relay::add(Id id, const Framing& framing) {
  return terminals_.try_emplace(id, Terminal{.id = id, .framing = &framing}).first->second;
}

void Relay::open(Id id, const Framing& framing) {
  Terminal& terminal = add(id, framing);
  terminal.request = Request();
  ++requests_;
  want_link(terminal);
  if (settings_.dialect.greeting == 0) finish(terminal, {});
}

void Relay::resume(Id id, const Framing& framing, std::string_view state) {
  Terminal& terminal = add(id, framing);
  terminal.standing = standing_in(state);
  want_link(terminal);
}

void Relay::request(Id id, const Frame& message, bool in_doubt) {
  Terminal& terminal = terminals_.at(id);
  const Dialect::Sort sort = settings_.dialect.sort_of(message.body, terminal.standing.bonds);
  terminal.request = {.message = message,
                      .wants_reply = sort.wants_reply,
                      .binds = sort.binds,
                      .is_sign_on = sort.signs_on || sort.binds};
  ++requests_;
  if (in_doubt) doubt(terminal);
  if (!terminal.request) return;
  if (terminal.stage == Stage::dismissed) return dismiss(terminal);
  if (terminal.stage == Stage::linked) to_send_.push_back(id);
  if (terminal.stage != Stage::unlinked) return;
  set_timer(terminal, kNever);
  want_link(terminal);
}

bool Relay::pass_answer(Id id, const Frame& message) {
  Terminal& terminal = terminals_.at(id);
  const std::optional<Request>& open = terminal.request;
  if (terminal.pushes == 0 || !open || !open->is_sent || !open->wants_reply) return false;
  const Dialect& dialect = settings_.dialect;
  Standing after = terminal.standing;
  if (dialect.sort_of(message.body, after.bonds).wants_reply ||
      dialect.update(after, message, {}, *terminal.framing)) {
    return false;
  }
  --terminal.pushes;
  terminal.is_unconfirmed = true;
  world_.write(terminal.link, message.message);
  return true;
}

void Relay::leave(Id id) {
  Terminal* const terminal = find(id);
  if (terminal == nullptr) return;
  if (terminal->link != 0) {
    terminal->is_unconfirmed ? world_.let_go(terminal->link) : world_.close(terminal->link);
  }
  unlink(*terminal, Stage::unlinked);
  terminals_.erase(id);
}

void Relay::let_go_of_unconfirmed() {
  for (const auto& [id, terminal] : terminals_) {
    if (terminal.link != 0 && terminal.is_unconfirmed) world_.let_go(terminal.link);
  }
}

void Relay::finish(Terminal& terminal, Outcome outcome) {
  if (terminal.request->is_sent) {
    --in_flight_;
    set_timer(terminal, kNever);
  }
  // Each new link repeats a sign-on anyway, and it may have a password in it.
  const bool was_repeated = terminal.request->doubts > 0 && !terminal.request->is_sign_on;
  if (outcome.kept == Kept::no && was_repeated) outcome.kept = Kept::repeated;
  terminal.request.reset();
  --requests_;
  world_.finish(terminal.id, outcome);
}

// A server may have had the request, and its reply will never come.
void Relay::doubt(Terminal& terminal) {
  Request& request = *terminal.request;
  if (std::exchange(request.is_sent, false)) --in_flight_;
  ++request.doubts;
  if ((settings_.repeats || request.is_sign_on) && request.doubts < settings_.limits.tries) return;
  const Dialect& dialect = settings_.dialect;
  // What follows the start of a transaction must not run without it.
  finish(terminal, {.output = request.wants_reply ? dialect.fallback_reply : std::string_view(),
                    .kept = Kept::doubtful,
                    .hangs_up = request.binds});
}

void Relay::send(Terminal& terminal, Time now) {
  // A late reply would pass for this request's, and a dead server's link can only put it in doubt.
  const bool is_outlived =
      terminal.life != 0 && life_ != terminal.life && life(now) != terminal.life;
  if (terminal.owes_reply || is_outlived) return redial(terminal);
  terminal.request->is_sent = true;
  terminal.is_unconfirmed = !terminal.request->wants_reply;
  if (terminal.is_unconfirmed && terminal.pushes > 0) --terminal.pushes;
  ++in_flight_;
  set_timer(terminal, now + settings_.limits.timeout);
  world_.send_request(terminal.id, terminal.link, !terminal.request->wants_reply);
}

void Relay::sign_on_next(Terminal& terminal, Time now) {
  while (const Frame next = terminal.framing->find(
             std::string_view(terminal.standing.sign_ons).substr(terminal.replayed))) {
    terminal.replayed += next.message.size();
    world_.write(terminal.link, next.message);
    if (settings_.dialect.sort_of(next.body).wants_reply) return;
  }
  set_stage(terminal, Stage::linked);
  if (!terminal.request) return;
  if (!terminal.request->message) {
    const std::string greeting = std::exchange(terminal.greeting, {});
    return finish(terminal, {.output = greeting});
  }
  // Those that have been through two deaths would otherwise all meet again.
  const unsigned doubts = terminal.request->doubts;
  doubts < 2 ? to_send_.push_back(terminal.id) : set_timer(terminal, now + pauses_.after(doubts));
}

// The terminal has heard all of this from an earlier link, unless it still waits for its greeting.
void Relay::hear_while_signing_on(Terminal& terminal, const Frame& message, Time now) {
  if (terminal.greetings_left > 0) {
    if (terminal.request && !terminal.request->message) terminal.greeting += message.message;
    if (--terminal.greetings_left > 0) return;
  } else if (terminal.is_refused || settings_.dialect.refusals.match(message.body)) {
    terminal.is_refused = true;  // Its requests would run as someone else, or in another place.
    return set_timer(terminal, now);
  }
  sign_on_next(terminal, now);
}

void Relay::heard(Link link, std::span<const Frame> messages, Time now) {
  Terminal& terminal = terminals_.at(owners_.at(link));
  if (terminal.life == 0) terminal.life = life(now);  // A pidfile may follow the listener.
  std::string output;
  std::string_view reply;
  bool is_answered = false;
  for (const Frame& message : messages) {
    const bool is_push = terminal.greetings_left == 0 && settings_.dialect.is_push(message.body);
    if (!is_push && terminal.stage == Stage::signing_on) {
      hear_while_signing_on(terminal, message, now);
      continue;
    }
    output += message.message;
    is_push ? void(++terminal.pushes) : void(reply = message.body);
    is_answered = is_answered || !is_push;
  }
  if (is_answered) terminal.owes_reply = false;
  const std::optional<Request>& request = terminal.request;
  if (!is_answered || !request || !request->is_sent || !request->wants_reply) {
    if (!output.empty()) world_.push(terminal.id, {.output = output});
    return;
  }
  terminal.short_links = 0;
  settle(terminal, output, reply);
}

void Relay::flushed(Link link) {
  Terminal& terminal = terminals_.at(owners_.at(link));
  const std::optional<Request>& request = terminal.request;
  if (request && request->is_sent && !request->wants_reply) settle(terminal, {}, {});
}

void Relay::settle(Terminal& terminal, std::string_view output, std::string_view reply) {
  const Frame& message = terminal.request->message;
  if (!settings_.dialect.update(terminal.standing, message, reply, *terminal.framing)) {
    return finish(terminal, {.output = output});
  }
  const std::string state = state_of(terminal.standing);
  finish(terminal, {.output = output, .state = state});
}

}  // namespace holdfast::front
