#include "client/stream_order.hpp"

#include <poll.h>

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
  if (ask_again_at_) its->stream_turns().forget(name_.id);
}

std::shared_ptr<Shim> StreamOrder::shim() const {
  return fork_guard_.forked() ? nullptr : shim_.lock();
}

void StreamOrder::attach(StreamCore& core) {
  if (!core.ticket().is_protected() || core.ticket().outbound()) return;
  shim_ = core.record().impl().shim();
  name_ = WaitingInput::Name::of(core.ticket());
  has_turn_ = core.now().input > 0;
  declared_.reset();
}

bool StreamOrder::may_read(StreamCore& core) {
  const auto its = has_turn_ ? nullptr : shim();
  if (!its) return true;
  if (core.session() == nullptr) {
    if (std::exchange(ask_again_at_, std::nullopt)) its->stream_turns().forget(name_.id);
    return true;
  }
  const int socket = core.session()->fd_for_polling();
  if (!ask_again_at_ && core.session()->carried_input().empty()) {
    pollfd polled{.fd = socket, .events = POLLIN};
    if (poll(&polled, 1, 0) == 0) return false;
    if (unread_bytes(socket) == 0) return true;  // The read gives the input's end, or an error.
  }
  ask_again_at_ = its->stream_turns().ask(name_, socket);
  has_turn_ = !ask_again_at_;
  return has_turn_;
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
