#include "terminals/session.hpp"

#include <isa-l/crc.h>
#include <linux/sockios.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <cmath>
#include <system_error>

#include "application/messages.hpp"
#include "terminals/socket.hpp"

namespace drill {
namespace {

// One read and one write a turn keep a bulk flow from starving its neighbours.
std::array<std::uint8_t, 256 << 10> read_buffer;
constexpr std::size_t kPiecesPerWrite = 128;
constexpr double kSlowReadSeconds = 0.01;
constexpr double kLongestGapSeconds = 1e8;

}  // namespace

Session::Session(const Setting& setting, std::uint32_t host, double rate, Random random)
    : setting_(setting), host_(host), rate_(rate), random_(random) {}

void Session::connect() {
  const auto number = static_cast<std::uint32_t>(setting_.tally().connections++);
  flow_ = setting_.flows.open(setting_.class_index, number);
  source_ = setting_.source(flow_);
  socket_ = start_connecting(setting_.gateways.at(host_), source_, setting_.traffic.tcp);
  state_ = State::connecting;
  connect_began_ = now();
  if (first_try_ == 0 && setting_.board.start != 0) first_try_ = connect_began_;
  readable_ = writable_ = false;
  hung_up_at_ = 0;
  requests_.rewind();
  inbox_ = {};
  tls_.reset();
  asked_ = static_cast<std::uint32_t>(requests_.size());
  written_before_connect_ = written_;
}

Nanos Session::gap() {
  const bool poisson = setting_.traffic.arrivals == Arrivals::poisson;
  const double seconds = poisson ? random_.exponential(1 / rate_) : 1 / rate_;
  return from_seconds(std::min(seconds, kLongestGapSeconds));
}

void Session::start(Nanos time) {
  if (rate_ == 0) return;
  const TrafficClass& traffic = setting_.traffic;
  const double phase = traffic.arrivals == Arrivals::even ? random_.unit() : 1;
  next_due_ =
      time + (traffic.opens_at_s != 0 ? from_seconds(traffic.opens_at_s)
                                      : static_cast<Nanos>(static_cast<double>(gap()) * phase));
}

// The requests that are due but not yet made, at their mean spacing and at most 1000 steps a
// second.
void Session::time_backlog() const {
  if (rate_ == 0 || std::isinf(rate_)) return;
  const double count = std::ceil(rate_ / 1000);
  const Nanos step = from_seconds(std::min(count / rate_, kLongestGapSeconds));
  for (Nanos due = next_due_; due < setting_.board.steady_until; due += step) {
    setting_.time_requests(due, kNever, static_cast<std::uint32_t>(count));
  }
}

void Session::finish(Nanos time) {
  time_backlog();
  finishing_ = true;
  next_due_ = time;
}

void Session::abandon() {
  for (const Request& request : requests_.all()) setting_.time_requests(request.due, kNever);
  if (state_ == State::finished) return;
  if (first_try_ != 0 && oldest_due() < now()) {
    setting_.time_first_reply(host_, std::max(first_try_, oldest_due()), now());
  }
  const bool established = state_ == State::open || state_ == State::closing;
  end(established ? Ending::hanging : Ending::unconnected,
      fmt::format("{} requests unanswered, {} bytes written, {} acknowledged, {} read{}; {}",
                  requests_.size(), written_, bytes_acknowledged(), read_,
                  state_ == State::closing ? ", FIN sent" : "", describe_tcp(fd())));
}

void Session::notice(std::uint32_t epoll_events) {
  if (hung_up_at_ == 0 && (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0)
    hung_up_at_ = now();
  readable_ |= (epoll_events & EPOLLIN) != 0 || hung_up_at_ != 0;
  writable_ |= (epoll_events & EPOLLOUT) != 0 || hung_up_at_ != 0;
}

// Each connection gets the whole patience, and each reply renews it.
Nanos Session::leaves_at() const {
  const double patience_s = setting_.traffic.patience_s;
  if (patience_s == 0 || (state_ != State::connecting && state_ != State::open)) return kNever;
  const Nanos due = requests_.empty() ? next_due_ : requests_.oldest().due;
  if (due == kNever) return kNever;
  return std::max({due, connect_began_, last_progress_}) + from_seconds(patience_s);
}

Nanos Session::advance(Nanos time) {
  const Nanos wake = work(time);
  if (time < leaves_at()) return std::min(wake, leaves_at());
  // A terminal that has something to read, if only an error, is not being kept waiting.
  if (!readable_) end(Ending::left, "its patience ran out");
  return wake;
}

Nanos Session::work(Nanos time) {
  if (state_ == State::connecting && writable_ && !tls_) connected();
  if (!socket_ || (state_ == State::connecting && !tls_)) return kNever;
  Nanos wake = read_some(time);
  if (tls_ && socket_) send_records();
  if (state_ == State::open) {
    wake = std::min(wake, make_requests(time));
    wake = std::min(wake, write_some(time));
  }
  if (state_ == State::open && requests_.empty() && has_asked_all() && !awaits_push()) {
    if (tls_) tls_->close_notify();
    if (tls_ && !send_records()) return wake;
    shutdown(fd(), SHUT_WR);
    state_ = State::closing;
  }
  return wake;
}

void Session::connected() {
  if (const int error = hung_up_at_ != 0 ? pending_error(fd()) : 0; error != 0) return fail(error);
  const TlsVersion version = setting_.scenario.gateway.tls;
  if (version == TlsVersion::none) return opened();
  tls_ = std::make_unique<TlsClient>(version);
}

void Session::opened() {
  state_ = State::open;
  const Nanos time = now();
  setting_.tally().connect.add(time - connect_began_);
  // A session cannot stall before it exists. One that replaces a lost session inherits its wait.
  if (!std::exchange(interrupted_, false)) last_progress_ = time;
  ++setting_.tally().open;
  ++setting_.tally().open_at.at(host_);
}

Nanos Session::read_some(Nanos time) {
  if (!readable_) return kNever;
  read_after_ = std::max(read_after_, setting_.pause_end(time));
  if (time < read_after_) return read_after_;
  const double pace = setting_.traffic.read_bytes_per_s;
  const std::size_t room =
      pace == 0
          ? read_buffer.size()
          : std::min(read_buffer.size(), static_cast<std::size_t>(pace * kSlowReadSeconds) + 1);
  const ssize_t got = recv(fd(), read_buffer.data(), room, 0);
  readable_ = got > 0 && (static_cast<std::size_t>(got) == room || hung_up_at_ != 0);
  if (got > 0) {
    if (pace != 0) read_after_ = time + from_seconds(static_cast<double>(got) / pace);
    const auto bytes = std::span(read_buffer).first(static_cast<std::size_t>(got));
    read_ += bytes.size();
    tls_ ? decrypt(bytes, now()) : check_replies(bytes, now());
  } else if (got == 0 && tls_ && !tls_->has_close_notify()) {
    end(Ending::early_eof, "the gateway sent a FIN without close_notify");
  } else if (got == 0) {
    end(state_ == State::closing ? Ending::closed : Ending::early_eof, "the gateway sent a FIN");
  } else if (errno != EAGAIN) {
    fail(errno);
  }
  return readable_ ? std::max(time, read_after_) : kNever;
}

void Session::check_replies(std::span<const std::uint8_t> bytes, Nanos time) {
  setting_.tally().bytes_out += std::ssize(bytes);
  if (setting_.traffic.bulk) last_progress_ = time;
  const Application application = setting_.application();
  const bool pushes = application.speaks_first || application.push_ms != 0;
  while (!bytes.empty()) {
    if (pushes && inbox_.checker.between_messages()) {
      inbox_.push.reset();
      if (bytes[0] >= kPushBit >> 24)
        inbox_.push = {kPushBit | inbox_.pushes, inbox_.crc, kPushBytes};
    }
    if (!inbox_.push && !requests_.oldest_is_written()) {
      return end(Ending::wrong_bytes, "a reply to no request");
    }
    const ReplyChecker::Step step =
        inbox_.checker.feed(bytes, inbox_.push ? *inbox_.push : expected_reply());
    if (!step.error.empty()) return end(Ending::wrong_bytes, step.error);
    if (pushes) inbox_.crc = crc32_gzip_refl(inbox_.crc, bytes.data(), step.used);
    if (step.complete && inbox_.push) {
      ++inbox_.pushes;
      ++setting_.tally().pushes;
    } else if (step.complete) {
      answered(time);
    }
    bytes = bytes.subspan(step.used);
  }
}

Expected Session::expected_reply() const {
  Expected reply = requests_.oldest().reply;
  if (setting_.scenario.relays() && source_) {
    reply.nonce = approval_code(
        setting_.scenario.seed,
        {.terminal = terminal_key(*source_), .number = reply.number, .input_crc = reply.crc});
  }
  return reply;
}

// A push after the last reply vouches for all output, and shows that the session's timer lives.
bool Session::awaits_push() const {
  return asked_last_ && setting_.application().push_ms != 0 && !inbox_.push;
}

void Session::answered(Nanos time) {
  const Request& request = requests_.oldest();
  ClassTally& tally = setting_.tally();
  ++replies_;
  ++tally.replies;
  tally.bytes_in += static_cast<std::int64_t>(request.length());
  if (request.last) ++tally.last_answers;
  setting_.time_requests(request.due, time);
  setting_.time_bystander(host_, request.due, time);
  if (const Nanos dialled = std::exchange(first_try_, 0); dialled != 0) {
    setting_.time_first_reply(host_, std::max(dialled, request.due), time);
  }
  last_progress_ = time;
  requests_.pop();
}

bool Session::has_asked_all() const {
  const std::uint32_t limit = setting_.traffic.requests_per_session;
  return asked_last_ || (limit != 0 && asked_ >= limit);
}

Nanos Session::make_requests(Nanos time) {
  const bool flat_out = std::isinf(rate_) && !finishing_;
  while (requests_.size() < setting_.traffic.pipeline && !has_asked_all()) {
    if (next_due_ > time) return next_due_;
    requests_.add(flat_out ? time : next_due_, finishing_, setting_.traffic, random_);
    ++asked_;
    asked_last_ = finishing_;
    next_due_ = finishing_ ? kNever : flat_out ? time : next_due_ + gap();
  }
  return kNever;
}

Nanos Session::write_some(Nanos time) {
  if (!writable_ || requests_.all_written()) return kNever;
  if (inbox_.pushes == 0 && setting_.application().speaks_first) return kNever;
  if (time < write_after_) return write_after_;
  std::array<iovec, kPiecesPerWrite> room;
  const std::span<iovec> pieces = requests_.gather(room, setting_.traffic.split);
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t sent =
      tls_ ? static_cast<ssize_t>(tls_->write(pieces)) : sendmsg(fd(), &message, MSG_NOSIGNAL);
  if (sent < 0) {
    writable_ = false;
    if (errno != EAGAIN) fail(errno);
    return kNever;
  }
  if (!tls_) written_ += static_cast<std::size_t>(sent);
  requests_.wrote(static_cast<std::size_t>(sent));
  write_after_ = requests_.inside_frame() ? time + from_millis(setting_.traffic.split_gap_ms) : 0;
  if (tls_ && !send_records()) return kNever;
  return requests_.all_written() ? kNever : std::max(time, write_after_);
}

void Session::fail(int error) {
  Ending how = Ending::failed;
  if (error == ECONNRESET && in_handshake()) {
    how = Ending::handshake_reset;
  } else if (error == ECONNRESET) {
    how = Ending::reset;
    setting_.tally().last_reset_at = now();
  } else if (error == EPIPE) {
    how = Ending::early_eof;  // Linux gives EPIPE for a RST that follows a FIN.
  } else if (state_ == State::connecting) {
    how = error == ECONNREFUSED ? Ending::refused : Ending::unconnected;
  } else if (error == ETIMEDOUT && setting_.traffic.tcp.is_impatient()) {
    how = Ending::gave_up;
  }
  end(how, std::generic_category().message(error));
}

Loss Session::as_loss(Ending how) const {
  return {.how = how,
          .flow = flow_,
          .opened = connect_began_,
          .time = hung_up_at_ != 0 ? hung_up_at_ : now(),
          .owed_since = requests_.empty() ? 0 : requests_.oldest().due,
          .last_progress = last_progress_,
          .host = host_};
}

void Session::end(Ending how, std::string_view detail) {
  ClassTally& tally = setting_.tally();
  const Nanos start = setting_.board.start;
  tally.endings.at(static_cast<std::size_t>(how))
      .add(fmt::format("{} {} at {:.3f} s: {}", setting_.traffic.name,
                       source_ ? source_->to_string() : "terminal",
                       start == 0 ? 0 : to_seconds(now() - start), detail));
  if (how == Ending::reset || how == Ending::gave_up || how == Ending::refused ||
      how == Ending::unconnected || how == Ending::handshake_reset) {
    setting_.board.losses.add(as_loss(how));
  } else if (how == Ending::left) {
    setting_.board.departures.add(
        as_loss(in_handshake() ? Ending::handshake_reset : Ending::reset));
  }
  last_ending_ = how;
  if (state_ == State::open || state_ == State::closing) {
    --tally.open;
    --tally.open_at.at(host_);
  }
  socket_.reset();
  readable_ = false;
  interrupted_ = how != Ending::closed;
  const bool has_more = !(asked_last_ && requests_.empty()) && !setting_.board.abandon;
  const bool again = has_more && (how == Ending::closed || how == Ending::handshake_reset ||
                                  how == Ending::left || setting_.reconnect);
  state_ = again ? State::unconnected : State::finished;
  if (again) return;
  ++tally.finished_at.at(host_);
  ++tally.finished;
  if (interrupted_) lost_at_ = now();
}

Nanos Session::oldest_due() const {
  if (state_ != State::open && !interrupted_) return kNever;
  return requests_.empty() ? next_due_ : requests_.oldest().due;
}

std::uint64_t Session::bytes_arrived() const { return read_ + queued_bytes(fd(), SIOCINQ); }

std::uint64_t Session::bytes_transmitted() const {
  return written_ - queued_bytes(fd(), SIOCOUTQNSD);
}

std::uint64_t Session::bytes_acknowledged() const {
  if (state_ != State::open && state_ != State::closing) return 0;
  const std::uint64_t acknowledged = written_ - std::min(written_, queued_bytes(fd(), SIOCOUTQ));
  return acknowledged > written_before_connect_ ? acknowledged : 0;
}

}  // namespace drill
