#include "client/stream_core.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "client/session_impl.hpp"
#include "control/version_rule.hpp"

namespace holdfast::client {
namespace {

std::error_code error_of_result(ssize_t result) {
  return {static_cast<int>(-result), std::generic_category()};
}

// The kernel reports giving up on a silent peer as one of these.
bool is_time_out(std::error_code cause) {
  return cause == std::errc::timed_out || cause == std::errc::host_unreachable ||
         cause == std::errc::network_unreachable;
}

}  // namespace

StreamCore::StreamCore(const Ticket& ticket, Contents contents, Observer* observer)
    : input_(contents.input),
      output_(contents.output),
      tls_(contents.tls.state.empty()
               ? nullptr
               : std::make_unique<tls::Channel>(contents.tls, input_, output_)),
      consumed_(tls_ ? tls_->loaded_offset() : input_.begin()),
      input_ended_(contents.input_ended),
      output_ended_(contents.output_ended),
      // A row that has kept only its first ticket is past the header all the same.
      awaits_header_(ticket.awaits_header() && input_.begin() == 0 && !input_ended_),
      written_(output_.begin()),
      durable_{contents.version, now()},
      observer_(observer),
      ticket_(ticket) {}

bool StreamCore::is_version(std::uint64_t version) { return control::incarnation_of(version) != 0; }

template <typename Step>
void StreamCore::with_socket(Step step) {
  try {
    if (session_) step();
  } catch (const std::system_error& failure) {
    socket_failed(failure.code());
  }
}

void StreamCore::open(Session session, const Tls* tls, bool keeps_until_accepted) {
  record_ = session.record();
  record_.promise_versions();
  attach(std::move(session), request());
  if (tls == nullptr) return;
  tls_ = std::make_unique<tls::Channel>(tls->config(), ticket_.peer(), input_, output_);
  if (!keeps_until_accepted) tls_->forgo_proof();
  receive_records();
}

Position StreamCore::position() const {
  const Cut& cut = durable_.cut;
  return {.input = cut.input,
          .output_begin = output_.begin(),
          .output_end = cut.output,
          .input_ended = cut.input_ended,
          .output_ended = cut.output_ended,
          .version = durable_.version};
}

ResumeRequest StreamCore::request(bool input_paused) const {
  return {
      .ticket = ticket_, .position = position(), .input_paused = input_paused, .record = record_};
}

void StreamCore::judged(Judged verdict) {
  // The peer then has all of the output, although the last acknowledgment may not have been saved.
  if (verdict.error == Errc::finished) drop_output_before(written_ = output_.end());
  if (verdict.error) return fail(verdict.error);
  record_ = std::move(verdict.record);
  phase_ = Phase::held;
  error_ = {};
  if (!tls_failure().empty()) abort(handshaking() ? Errc::tls_unfinished : Errc::tls_failed);
}

void StreamCore::resumed(const ResumeRequest& request, Resumed result) {
  end_early();
  if (!result.session) return fail(result.error);
  attach(std::move(*result.session), request);
}

void StreamCore::attach(Session session, const ResumeRequest& request) {
  const Position& position = request.position;
  session_.emplace(std::move(session));
  phase_ = Phase::open;
  error_ = {};
  read_ = position.input;
  committed_ = {position.input, position.input_ended};
  input_paused_ = request.input_paused;
  reading_ = session_->carried_input().empty() ? Reading::drained : Reading::carried;
  if (position.input_ended) reading_ = Reading::at_end;
  writing_ = Writing::ready;
  const std::uint64_t start = session_->output_start();
  if (start < output_.begin() || start > durable_.cut.output) return abort(Errc::output_missing);
  written_ = start;
  drop_output_before(written_);
}

void StreamCore::drop_output_before(std::uint64_t offset) {
  output_.drop_before(observer_ != nullptr ? observer_->may_drop(offset) : offset);
}

void StreamCore::socket_failed(std::error_code cause) {
  if (!session_) return;
  const std::error_code reason = session_->end_reason();
  for (const std::error_code each : {reason, cause}) {
    if (session_ended(each) || each == Errc::fenced || each == Errc::forked) return fail(each);
  }
  // The peer cannot have answered a socket that a table loss has cut off.
  const bool is_cut_off = Session::Impl::of(*session_).state().is_cut_off;
  if (is_time_out(cause) && !is_cut_off) return fail(Errc::timed_out);
  if (!ticket_.is_protected()) return fail(Errc::aborted);
  // The trouble is with this socket. The session itself is sound, and can be resumed.
  fail(reason ? reason : Errc::try_again);
}

void StreamCore::fail(std::error_code why) {
  if (session_ended(why)) return abort(why);
  if (!is(Phase::ended)) stop(admitted() ? Phase::held : Phase::loaded, why);
}

void StreamCore::abort(std::error_code reason, std::optional<ResetCause> cause) {
  if (is(Phase::ended)) return;
  if (tls_) reason = tls_verdict(reason);
  stop(Phase::ended, reason, cause.value_or(cause_of(reason)));
}

// Neither the filter nor the record knows of TLS, so this follows from the saved state, and a
// successor comes to the same verdict unless an alert was still in the socket.
std::error_code StreamCore::tls_verdict(std::error_code reason) {
  if (reset_at() || (reason == Errc::reset_by_peer && finds_refusal())) return Errc::tls_failed;
  // A peer that has closed its socket answers our close_notify with a RST.
  if (reason == Errc::reset_by_peer && (input_ended_ || tls_->has_close_notify()) &&
      stored_input().empty() && tls_->only_close_notify_from(last_acknowledged())) {
    reason = Errc::finished;
  }
  const bool truncated = reason == Errc::finished && input_ended_ && !tls_->has_close_notify();
  return truncated ? Errc::tls_truncated : reason;
}

// A server that refuses us closes its socket with our data unread, so a RST follows its alert.
bool StreamCore::finds_refusal() {
  if (!session_ || read_ != input_.end() || !may_be_refused(output_.begin())) return false;
  std::string last(std::size_t{64} << 10, 0);
  last.resize(std::max<ssize_t>(session_->read(std::as_writable_bytes(std::span(last))), 0));
  tls_->take_last_records(last);
  return !tls_failure().empty();
}

std::uint64_t StreamCore::last_acknowledged() {
  try {
    if (session_) {
      drop_output_before(std::min(session_->acknowledged().offset, written_));
    } else if (observer_ != nullptr && written_ > output_.begin()) {
      drop_output_before(std::clamp(observer_->ask_acknowledged(), output_.begin(), written_));
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the last answer stands.
  }
  return output_.begin();
}

void StreamCore::stop(Phase phase, std::error_code why, ResetCause cause) {
  end_early();
  if (phase == Phase::ended && !session_) last_acknowledged();
  phase_ = phase;
  error_ = why;
  reading_ = Reading::drained;
  writing_ = Writing::ready;
  if (session_) {
    const int fd = session_->fd_for_polling();
    if (observer_ != nullptr && fd >= 0) observer_->on_closing(fd);
    if (is(Phase::ended)) session_->abort(cause);
    session_.reset();
    if (observer_ != nullptr) observer_->on_closed();
  }
}

void StreamCore::roll_back(const Cut& cut) {
  consumed_ = std::max<std::uint64_t>(cut.consumed, tls_ ? 0 : ticket_.header_size());
  tls_ ? tls_->roll_back(cut.sent) : output_.truncate(cut.output);
  output_ended_ = tls_ ? tls_->sealed_close_notify() : cut.output_ended;
}

void StreamCore::end_output() {
  if (tls_) return tls_->end_output();
  output_ended_ = true;
}

// A session that fails is only reset. An alert would have to be saved first, or a successor could
// use its nonce again.
std::uint64_t StreamCore::seal() {
  if (tls_ && !is(Phase::ended)) {
    if (!tls_->seal() && !reset_at()) abort(Errc::tls_failed);
    output_ended_ = tls_->sealed_close_notify();
  }
  return unsealed() > 0 ? kNowhere : output_.end();
}

void StreamCore::take_input() {
  if (awaits_header_) return take_header();
  if (tls_) receive_records();
}

void StreamCore::receive_records() {
  const bool failed = !tls_->receive() || (input_ended_ && handshaking());
  if (!failed && input_ended_) tls_->note_fin();
  if (failed && !reset_at()) abort(Errc::tls_failed);
}

void StreamCore::reset_if_due() {
  const auto due = reset_at();
  if (session_ && due && *due <= std::chrono::steady_clock::now()) abort(Errc::tls_failed);
}

void StreamCore::confirm(const Saved& saved) {
  const Cut& cut = saved.cut;
  const Position position{.input = cut.input,
                          .output_begin = output_.begin(),
                          .output_end = cut.output,
                          .input_ended = cut.input_ended,
                          .output_ended = cut.output_ended,
                          .version = saved.version};
  const auto in_clear = [&](const Cut& of) -> Position {
    return {of.consumed, 0, of.sent, of.input_ended || tls_->has_close_notify(), of.output_ended};
  };
  const std::error_code refusal =
      tls_ ? record_.confirm(position, in_clear(durable_.cut), in_clear(cut))
           : record_.confirm(position);
  if (refusal) fail(refusal);
  if (refusal && !is(Phase::ended)) return;
  durable_ = saved;
  if (tls_) tls_->confirm(cut.output);
}

void StreamCore::note_events(std::uint32_t events) {
  if (!session_) return;
  if (reading_ > Reading::at_end) {
    if ((events & EPOLLIN) != 0) reading_ = std::max(reading_, Reading::until_short);
    // A read stops short of an urgent byte, even one that is in line.
    if ((events & (EPOLLPRI | EPOLLRDHUP | EPOLLHUP)) != 0) reading_ = Reading::until_blocked;
  }
  if ((events & EPOLLOUT) != 0 && writing_ == Writing::blocked) writing_ = Writing::ready;
  if ((events & EPOLLERR) != 0) {
    int error = 0;
    socklen_t length = sizeof error;
    getsockopt(session_->fd_for_polling(), SOL_SOCKET, SO_ERROR, &error, &length);
    if (error != 0) socket_failed({error, std::generic_category()});
  }
  // A socket that the shim disconnects after both FINs has no error, and no read is left to fail.
  if ((events & EPOLLHUP) == 0 || reading_ > Reading::at_end) return;
  with_socket([&] {
    const std::error_code reason = session_->end_reason();
    if (session_ended(reason) && reason != Errc::finished) fail(reason);
  });
}

ssize_t StreamCore::read_socket(std::span<char>& buffer) {
  if (awaits_header_) buffer = buffer.first(measure_header(buffer));
  if (const std::size_t carried = session_->carried_input().size();
      reading_ == Reading::carried && carried <= buffer.size()) {
    buffer = buffer.first(carried);
    reading_ = Reading::drained;
  }
  return session_->read(std::as_writable_bytes(buffer));
}

bool StreamCore::read(std::span<char> buffer) {
  if (!readable()) return false;
  const ssize_t count = early_ ? read_fed(buffer) : read_socket(buffer);
  if (count == 0) {
    reading_ = Reading::at_end;
    if (std::exchange(input_ended_, true)) return false;
    take_input();
    return true;
  }
  if (count < 0) {
    reading_ = Reading::drained;
    if (count != -EAGAIN) socket_failed(error_of_result(count));
    return false;
  }
  std::string_view bytes(buffer.data(), static_cast<std::size_t>(count));
  if (reading_ == Reading::until_short && bytes.size() < buffer.size()) reading_ = Reading::drained;
  // A socket that replaces a broken one repeats what that had delivered and was not yet durable.
  const std::uint64_t repeated = std::min<std::uint64_t>(input_.end() - read_, bytes.size());
  read_ += bytes.size();
  bytes.remove_prefix(repeated);
  if (input_.empty() && !tls_ && !awaits_header_) {
    fresh_ = bytes;
  } else {
    input_.append(bytes);
  }
  take_input();
  return !bytes.empty();
}

void StreamCore::keep_input() {
  if (consumed_ > input_.end()) input_.drop_before(consumed_);
  if (!fresh_.empty()) input_.append(std::exchange(fresh_, {}));
}

void StreamCore::refuse_input() {
  keep_input();
  input_.truncate(consumed_);
  reading_ = Reading::refused;
}

void StreamCore::pause_input(bool paused) {
  if (paused != input_paused_) with_socket([&] { session_->pause_input(input_paused_ = paused); });
}

// What is durable, as far as this socket has delivered it. Nothing if that has been committed.
std::optional<Commit> StreamCore::take_due_commit() {
  const Cut& cut = durable_.cut;
  const Reach reach{std::min(read_, cut.input), cut.input_ended && reading_ == Reading::at_end};
  if (!session_ || reset_at() || std::exchange(committed_, reach) == reach) return std::nullopt;
  const bool reply_follows = writable() > 0 && writing_ == Writing::ready;
  return Commit{&*session_, reach.first, {reach.second, reply_follows}};
}

void StreamCore::commit() {
  if (const auto due = take_due_commit()) {
    with_socket([&] { session_->commit(due->offset, due->options); });
  }
}

StreamCore::Wrote StreamCore::write() {
  if (!wants_write()) return Wrote::nothing;
  const std::string_view due = due_output();
  if (!due.empty()) {
    const ssize_t count = session_->write(std::as_bytes(std::span(due)));
    if (count < 0 && count != -EAGAIN) {
      socket_failed(error_of_result(count));
      return Wrote::nothing;
    }
    written_ += static_cast<std::uint64_t>(std::max<ssize_t>(count, 0));
    if (writable() > 0) {
      writing_ = Writing::blocked;
      return Wrote::part;
    }
  }
  if (fin_is_due()) {
    writing_ = Writing::fin_sent;
    with_socket([&] { session_->end_output(); });
  }
  return due.empty() ? Wrote::nothing : Wrote::all;
}

void StreamCore::trim() {
  if (!awaits_acknowledgment()) return;
  with_socket([&] {
    const Acknowledged acknowledged = session_->acknowledged();
    drop_output_before(std::min(acknowledged.offset, written_));
    if (acknowledged.ended) writing_ = Writing::fin_acknowledged;
  });
}

void StreamCore::close_if_finished() {
  if (!fin_sent() || committed_ != Reach{input_.end(), input_ended_}) return;
  trim();
  if (writing_ != Writing::fin_acknowledged) return;
  if (refuses_input()) return abort(Errc::message_too_long);
  with_socket([&] {
    if (observer_ != nullptr) observer_->on_closing(session_->fd_for_polling());
    session_->close();
    abort(Errc::finished);
  });
}

}  // namespace holdfast::client
