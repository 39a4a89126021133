#include "client/stream_order.hpp"

#include <poll.h>

#include <algorithm>
#include <array>

#include "client/session_impl.hpp"
#include "client/tcp_socket.hpp"
#include "client/version_record_impl.hpp"
#include "client/waiting_input.hpp"

namespace holdfast::client {

// The messages of a session that has ended go with its Stream. Any other's are a successor's.
// NOLINTNEXTLINE(bugprone-exception-escape): only for want of memory.
StreamOrder::~StreamOrder() {
  const auto its = shim();
  if (!its) return;
  declared_ && declared_->ended ? declare({.ended = true})
                                : its->owed_input().leave_to_store(name_.id);
  if (turn_ != Turn::granted) its->stream_turns().forget(name_);
}

std::shared_ptr<Shim> StreamOrder::shim() const {
  return fork_guard_.forked() ? nullptr : shim_.lock();
}

void StreamOrder::attach(StreamCore& core) {
  if (!core.ticket().is_protected() || core.ticket().outbound()) return;
  shim_ = core.record().impl().shim();
  name_ = WaitingInput::Name::of(core.ticket());
  declared_.reset();
  if (turn_ != Turn::awaited || !core.has_had_input()) return;
  // A row does not say whether it went ahead, so it may have if any connection has.
  turn_ = overtaken_before(shim().get()) == order::Time::min() ? Turn::granted : Turn::ahead;
}

bool StreamOrder::may_read(StreamCore& core) {
  const auto its = turn_ == Turn::awaited && !core.awaits_header() ? shim() : nullptr;
  if (!its) return true;
  if (core.session() == nullptr) {
    if (std::exchange(ask_again_at_, std::nullopt)) its->stream_turns().forget(name_);
    return true;
  }
  const int socket = core.session()->fd_for_polling();
  if (!ask_again_at_ && core.session()->carried_input().empty()) {
    pollfd polled{.fd = socket, .events = POLLIN};
    if (poll(&polled, 1, 0) == 0) return false;
    if (unread_bytes(socket) == 0) return true;  // The read gives the input's end, or an error.
  }
  const order::Time now = order::Time::clock::now();
  if (!ask_again_at_) waits_since_ = now;
  const StreamTurns::Answer answer = its->stream_turns().ask(name_, socket);
  ask_again_at_ = answer.ask_again_at;
  if (answer.is_in_doubt) {
    go_ahead(*its);
  } else if (!ask_again_at_) {
    turn_ = Turn::granted;
  } else if (limit_.count() > 0) {
    ask_again_at_ = std::min(*ask_again_at_, waits_since_ + limit_);
    if (now >= waits_since_ + limit_) go_ahead(*its);
  }
  return turn_ != Turn::awaited;
}

void StreamOrder::go_ahead(Shim& shim) {
  const auto own = look_at_input(&shim, name_);
  ahead_at_ = own && own->session.id == name_.id ? own->opened_at : waits_since_;
  note_overtaking(&shim, ahead_at_);
  turn_ = Turn::ahead;
  ask_again_at_.reset();
  static_cast<void>(is_ahead());  // From now on its socket wants no event for its turn.
}

bool StreamOrder::may_overtake(const StreamCore& core, order::Time arrived) {
  return is_ahead() || (!core.ticket().outbound() && is_in_doubt(core, arrived));
}

bool StreamOrder::is_in_doubt(const StreamCore& core, order::Time arrived) const {
  if (!core.ticket().is_protected() || !core.admitted()) return true;
  if (core.input().empty()) arrived = order::Time::clock::now();
  return !fork_guard_.forked() && arrived < doubt_until(core.record().impl().shim().get());
}

void StreamOrder::note_restart(const StreamCore& core) {
  note_hold_up(core.record().impl().shim().get(), order::Time::clock::now());
}

void StreamOrder::note_confirmed(const StreamCore& core) {
  if (unconfirmed_since_ == order::kNever) return;
  const order::Time now = order::Time::clock::now();
  if (now - unconfirmed_since_ > order::kAway) note_hold_up(core.record().impl().shim().get(), now);
  unconfirmed_since_ = core.now().input > core.durable().cut.input ? now : order::kNever;
}

bool StreamOrder::is_ahead() {
  const auto its = turn_ == Turn::ahead ? shim() : nullptr;
  if (!its) return turn_ == Turn::ahead;
  const StreamTurns::Answer answer = its->stream_turns().ask(name_, -1);
  if (!answer.ask_again_at && !answer.is_in_doubt) turn_ = Turn::granted;
  return turn_ == Turn::ahead;
}

// A row whose session had ended when it was loaded is never attached.
bool StreamOrder::is_overtaken(const StreamCore& core, order::Time arrived) const {
  if (core.input().empty()) return false;
  if (is_in_doubt(core, arrived)) return true;
  if (core.ticket().outbound() || fork_guard_.forked()) return false;
  const auto its = core.record().impl().shim();
  const order::Time before = overtaken_before(its.get());
  if (before == order::Time::min() || before == ahead_at_) return false;
  if (arrived <= before) return true;
  // Input that has waited in the peer's own buffer is older than its arrival.
  const auto own = look_at_input(its.get(), WaitingInput::Name::of(core.ticket()));
  return own && own->backlog_since <= before;
}

void StreamOrder::declare(const WaitingInput::Debt& debt) {
  const auto its = declared_ == debt ? nullptr : shim();
  if (!its) return;
  declare_input(its.get(), std::array{std::pair(name_, debt)});
  declared_ = debt;
}

void StreamOrder::let_others_on() {
  if (const auto its = shim()) its->stream_turns().note_progress();
}

}  // namespace holdfast::client
