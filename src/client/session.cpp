#include "holdfast/session.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <stdexcept>

#include "base/check.hpp"
#include "client/failure.hpp"
#include "client/session_impl.hpp"
#include "client/socket_options.hpp"
#include "control/convert.hpp"

namespace holdfast {

using client::throw_if;
using protocol::kInputEnded;
using protocol::kPaused;
using protocol::kShutDown;
using protocol::Op;
using protocol::Reason;

Session::Impl::Impl(Start start, std::shared_ptr<client::Shim> shim)
    : ticket_(start.ticket),
      shim_(std::move(shim)),
      carried_(std::move(start.carried)),
      read_(start.input),
      written_(static_cast<std::uint64_t>(start.splice.output_start)),
      read_ended_((start.flags & kInputEnded) != 0) {
  const client::TicketContents contents = client::decode(ticket_);
  state_.fd = start.socket.get();
  state_.flow = contents.flow;
  state_.facts = contents.facts;
  if (ticket_.header_size() != 0) state_.terminal = control::terminal_at(ticket_.peer());
  state_.splice = start.splice;
  state_.record = std::move(start.record);
  state_.sent_bound = start.sent_bound;
  state_.is_protected = contents.is_protected;
  state_.sent_syn = start.spliced || contents.facts.agreed.outbound;
  state_.committed = start.input;
  state_.flags = start.flags;
  state_.record.keep_seq_bands(start.seq_bands);
  if (shim_) shim_->remember(state_, start.shim_rounds);
  start.socket.release();
}

Session::Impl::~Impl() {
  if (let_go_) return;
  // No later call can return this error, and the peer would wait for the hold time unexplained.
  if (fd_shown_ && state_.is_protected && !fork_guard_.forked()) state_.name_hang_up();
  // A socket that has had both FINs, or has timed out, sends no RST to say that it has gone.
  const bool may_be_closed = (state_.flags & kShutDown) != 0 || failure_ == ETIMEDOUT;
  if (may_be_closed && state_.is_protected && !fork_guard_.forked()) tell_filter(Op::let_go);
  let_go(Errc::gone, state_.is_protected);
}

// A protected socket's RST never reaches the peer. It tells the filter that the socket is gone.
void Session::Impl::let_go(std::error_code why, bool reset) {
  // In a child the lock may belong to a thread that was not copied, and the socket is the parent's.
  const bool forked = fork_guard_.forked();
  if (shim_ && !forked) {
    // The filter keeps the entry while the socket lingers, so that its last segments pass.
    if (!state_.is_protected) tell_filter(Op::close);
    shim_->forget(state_);
  }
  if (state_.owns_fd()) {
    if (reset && !forked) client::disconnect(state_.fd);
    ::close(state_.fd);
  }
  state_.fd = -1;
  consume_carried(carried_.size() - carried_used_);
  let_go_ = why;
}

void Session::Impl::tell_filter(Op op) noexcept {
  try {
    static_cast<void>(shim_->end(op, state_));
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it goes with the owner.
  }
}

std::error_code Session::Impl::unusable() const {
  return fork_guard_.forked() ? Errc::forked : let_go_;
}

std::error_code Session::Impl::explain(std::error_code error) const {
  const bool hung_up = error && !session_ended(error) && !(state_.owns_fd() && own_counts());
  return hung_up ? Errc::socket_closed : error;
}

std::optional<client::TcpCounts> Session::Impl::own_counts() const {
  const auto counts = on_socket(client::tcp_counts);
  return counts && state_.has_stray_fin(*counts) ? std::nullopt : counts;
}

bool Session::Impl::allows(const control::Progress& reach) const {
  return record().allows(reach, shim_ && shim_->without_versions());
}

std::error_code Session::Impl::why_unconfirmed() const {
  const std::error_code loss = record().loss();
  return loss ? loss : Errc::unconfirmed;
}

std::error_code Session::Impl::update() {
  return state_.is_protected ? explain(shim_->update(state_)) : std::error_code();
}

void Session::Impl::consume_carried(std::size_t count) {
  read_ += count;
  carried_used_ += count;
  if (carried_used_ < carried_.size()) return;
  if (!carried_.empty()) explicit_bzero(carried_.data(), carried_.size());
  carried_ = std::vector<std::byte>();
  carried_used_ = 0;
}

// A socket that was reset reports that once, and then reads as if its input had ended in order.
// An application that believed it would commit the end of a stream that a successor can continue.
ssize_t Session::Impl::at_end() {
  const auto counts = own_counts();
  if (!counts) return -EBADF;
  if (read_ended_) return 0;
  if (!counts->fin_received && !counts->closed) return -EBADF;  // After shutdown(SHUT_RD).
  if (failure_ != 0) return -failure_;
  if (state_.broke(*counts)) return -ECONNRESET;
  read_ended_ = true;
  return 0;
}

ssize_t Session::Impl::failed(int cause) {
  if (cause == ECONNRESET || cause == ECONNABORTED || cause == ETIMEDOUT) failure_ = cause;
  return -cause;
}

Session::Session(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Session::Session(Session&&) noexcept = default;
Session& Session::operator=(Session&&) noexcept = default;
Session::~Session() = default;

int Session::fd() const {
  impl_->fd_shown_.store(true, std::memory_order_relaxed);
  return impl_->state_.fd;
}

int Session::fd_for_polling() const { return impl_->state_.fd; }
const Ticket& Session::ticket() const { return impl_->ticket_; }
VersionRecord Session::record() const { return impl_->state_.record; }

void Session::take_header(const ProxyHeader& header) {
  Impl& self = *impl_;
  throw_if(self.unusable(), "take a PROXY header");
  if (!ticket().awaits_header() || header.fault != nullptr) {
    throw std::invalid_argument("the session awaits no PROXY header, or that one is not sound");
  }
  self.ticket_ = client::with_header(ticket(), header);
  if (self.shim_) self.shim_->name(self.state_, control::terminal_at(ticket().peer()));
}

void Session::set_option(int level, int name, int value) {
  Impl& self = *impl_;
  throw_if(self.unusable(), "set a socket option");
  const int family = ticket().local().family();
  if (!client::is_kept_option(family, level, name)) {
    throw std::system_error(make_error_code(std::errc::no_protocol_option),
                            "that socket option cannot be kept across a resume");
  }
  if (!self.may_use_fd()) throw_if(Errc::socket_closed, "set a socket option");
  check(setsockopt(self.state_.fd, level, name, &value, sizeof value), "set a socket option");
  self.record().set_options(client::read_options(self.state_.fd, family));
}

std::uint64_t Session::output_start() const {
  return static_cast<std::uint64_t>(impl_->state_.splice.output_start);
}

std::span<const std::byte> Session::carried_input() const {
  return std::span(impl_->carried_).subspan(impl_->carried_used_);
}

void Session::drop_carried_input() { impl_->consume_carried(carried_input().size()); }

ssize_t Session::read(std::span<std::byte> buffer) {
  Impl& self = *impl_;
  if (self.fork_guard_.forked()) return -EPERM;
  if (buffer.empty()) return 0;
  if (const auto carried = carried_input(); !carried.empty()) {
    const std::size_t count = std::min(buffer.size(), carried.size());
    std::copy_n(carried.begin(), count, buffer.begin());
    self.consume_carried(count);
    // Go on to the socket, so that a short read means no more than it does for read(2).
    const ssize_t more = count < buffer.size() ? read(buffer.subspan(count)) : 0;
    return static_cast<ssize_t>(count) + std::max<ssize_t>(more, 0);
  }
  // With no filter to hold the window, only a full socket does.
  if (!self.state_.is_protected && self.has_flag(kPaused)) return -EAGAIN;
  const ssize_t count = self.on_socket([&](int fd) {
    const ssize_t result = recv(fd, buffer.data(), buffer.size(), MSG_DONTWAIT);
    return result < 0 ? self.failed(errno) : result;
  });
  if (count > 0) self.read_ += static_cast<std::uint64_t>(count);
  return count != 0 ? count : self.at_end();
}

ssize_t Session::write(std::span<const std::byte> bytes) {
  Impl& self = *impl_;
  if (self.fork_guard_.forked()) return -EPERM;
  if (self.shut_down_) return -EPIPE;
  if (!self.allows({.output_end = self.written_ + bytes.size()})) {
    return self.why_unconfirmed() == Errc::unconfirmed ? -EPERM : -ECONNRESET;
  }
  const ssize_t sent = self.on_socket([&](int fd) {
    const ssize_t result = send(fd, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    return result < 0 ? self.failed(errno) : result;
  });
  if (sent < 0) return sent;
  self.written_ += static_cast<std::uint64_t>(sent);
  self.record().follow({.output_end = self.written_});
  return sent;
}

Acknowledged Session::acknowledged() {
  Impl& self = *impl_;
  throw_if(self.unusable(), "ask what is acknowledged");
  const auto counts = self.own_counts();
  if (!counts) throw std::system_error(Errc::socket_closed, "ask what is acknowledged");
  const bool ended = self.state_.fin_acked(*counts);
  self.acknowledged_ = std::max(self.acknowledged_, self.state_.acked(*counts) - (ended ? 1 : 0));
  return {.offset = self.acknowledged_, .ended = ended};
}

void Session::pause_input(bool paused) {
  Impl& self = *impl_;
  throw_if(self.unusable(), "pause input");
  const bool was_paused = self.has_flag(kPaused);
  self.state_.flags =
      static_cast<std::uint16_t>((self.state_.flags & ~kPaused) | (paused ? kPaused : 0));
  throw_if(self.update(), "pause input");
  if (!self.state_.is_protected && was_paused && !paused && self.may_use_fd()) {
    client::signal_input(self.state_.fd);
  }
}

void Session::end_output() {
  Impl& self = *impl_;
  throw_if(self.unusable(), "end the output");
  if (self.shut_down_) return;
  const auto output = self.own_counts() ? self.state_.output() : std::nullopt;
  if (!output) throw std::system_error(Errc::socket_closed, "end the output");
  if (self.state_.broke(output->counts)) throw_if(end_reason(), "end the output");
  const control::Progress reach{.output_end = output->written, .output_ended = true};
  if (!self.allows(reach)) throw_if(self.why_unconfirmed(), "end the output");
  self.record().follow(reach);
  self.state_.output_end = output->written;
  self.state_.flags |= kShutDown;
  if (self.state_.is_protected) {
    throw_if(self.explain(self.shim_->shut_down(self.state_)), "end the output");
  } else if (shutdown(self.state_.fd, SHUT_WR) < 0) {
    throw_if(end_reason(), "end the output");
  }
  self.shut_down_ = true;
}

void Session::close() {
  Impl& self = *impl_;
  if (self.unusable() == Errc::finished) return;
  if (!acknowledged().ended) throw std::system_error(Errc::unfinished, "close");
  if (self.state_.is_protected) {
    const auto error = self.shim_->end(Op::close, self.state_);
    if (!session_ended(error)) throw_if(self.explain(error), "close");
    self.record().end(Reason::finished);
  }
  self.let_go(Errc::finished, self.state_.is_protected);
}

void Session::abort(ResetCause cause) noexcept {
  Impl& self = *impl_;
  if (self.unusable()) return;
  try {
    // A Session that has lost its socket may have been replaced by one that resumed it.
    if (self.state_.is_protected &&
        (self.state_.owns_fd() || self.shim_->is_held(self.state_.call()))) {
      self.shim_->link().pump();  // An owner that was fenced leaves the record to its successor.
      if (!self.shim_->refusal()) self.record().end(Reason::aborted);
      static_cast<void>(self.shim_->end(Op::abort, self.state_, cause));
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The session is held instead, and reset when the hold time ends.
  }
  self.let_go(Errc::aborted, true);
}

std::error_code Session::end_reason() const {
  Impl& self = *impl_;
  if (const auto error = self.unusable()) return error;
  if (self.state_.is_protected) {
    if (const auto refused = self.shim_->refusal()) return refused;
    protocol::Call call = self.state_.call();
    self.shim_->calls().call_one(Op::inspect, call);
    self.state_.is_cut_off =
        call.status == protocol::Status::unknown_caller || has_flag(call, protocol::kRefilled);
    if (const auto error = self.shim_->conclude(self.state_, call)) return self.explain(error);
  }
  const auto counts = self.state_.owns_fd() ? self.own_counts() : std::nullopt;
  if (!counts) return Errc::socket_closed;
  if (self.failure_ == 0 && !self.state_.broke(*counts)) return {};
  return self.state_.is_protected ? Errc::try_again : Errc::reset_by_peer;
}

}  // namespace holdfast
