#include "host/line.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "host/session_format.hpp"
#include "host/stored_session.hpp"

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

// Every byte that the kernel holds is also held here and in the store.
constexpr int kUnsentInKernel = 256 << 10;
// With the slack in Wire::due(), it is the 40 ms of Linux.
constexpr auto kAckDelay = 30ms;
// Of an upstream that has been closed. It is longer than the outages that a session must survive.
constexpr auto kLongestSilence = 30s;
// Anyone who can connect can cause one.
constexpr auto kBetweenTlsComplaints = 1s;
// Once TLS has taken this long in a turn, hellos wait for the next one, and then all records do.
constexpr auto kTimeForHellos = 20ms;
constexpr auto kTimeForRecords = 200ms;
// It is apart from the state, so that 0.4.0 can continue the session and keep the section
// unchanged.
constexpr std::uint32_t kCertificateSection = store::kTlsSection + 1;
constexpr std::uint32_t kVerdictSection = store::kTlsSection + 2;

std::string_view section_of(const store::SavedSession& saved, std::uint32_t tag) {
  const auto found = saved.extras.find(tag);
  return found != saved.extras.end() ? std::string_view(found->second) : std::string_view();
}

tls::Verdict verdict_of(const store::SavedSession& saved) {
  const std::string_view section = section_of(saved, kVerdictSection);
  return section.empty() ? tls::Verdict::none_due : static_cast<tls::Verdict>(section.front());
}

}  // namespace

Line::Line(Exchange& exchange, store::SavedSession& saved, const Ticket& ticket)
    : exchange_(exchange),
      saved_(saved),
      core_(ticket,
            {.input = saved.input,
             .output = saved.output,
             .input_ended = saved.has(store::kInputEnded),
             .output_ended = saved.has(store::kOutputEnded),
             .version = saved.version,
             .tls = {.state = section_of(saved, store::kTlsSection),
                     .certificate = section_of(saved, kCertificateSection),
                     .verdict = verdict_of(saved)}},
            this),
      loaded_output_end_(saved.output.end()),
      is_upstream_(ticket.outbound()),
      is_protected_(ticket.is_protected()),
      is_established_(!core_.handshaking()),
      input_is_over_(saved.has(store::kEndDelivered | store::kDiscardsInput)) {
  if (!is_upstream_ && is_protected_ && !core_.has_had_input()) turn_ = Turn::unasked;
  if (saved.has(store::kWentAhead)) turn_ = Turn::ahead;
  if (saved.has(store::kCameLate)) late_until_ = exchange_.now;
  exchange_.lines[id()] = this;
  ++Capacity::sessions;
}

Line::~Line() {
  exchange_.read_buffer.forget(core_);
  unlist();
  if (core_.session() != nullptr) --Capacity::sockets;
}

Line::Phase Line::phase() const {
  constexpr auto same = [](Phase ours, Core::Phase its) { return ours == static_cast<Phase>(its); };
  static_assert(same(Phase::loaded, Core::Phase::loaded) && same(Phase::held, Core::Phase::held) &&
                same(Phase::open, Core::Phase::open) && same(Phase::ended, Core::Phase::ended));
  return static_cast<Phase>(core_.phase());
}

int Line::socket() { return core_.session() != nullptr ? core_.session()->fd_for_polling() : -1; }

void Line::open(Session session, const Tls* tls) {
  ++Capacity::sockets;
  opened_at_ = exchange_.polled_at;
  core_.open(std::move(session), tls, true);
  is_established_ = !core_.handshaking();
  watch_socket();
}

void Line::judged(Judged verdict) {
  peer_waited_ = verdict.waiting || !saved_.input.empty();
  filter_has_input_ = verdict.unanswered;
  core_.judged(std::move(verdict));
  if (!saved_.input.empty() || is_upstream_) {
    filter_has_input_ = ask_filter().arrived > saved_.input.end();
  } else if (carries_messages(saved_)) {
    ask_filter();  // Their steps may be given out before a socket can show the peer's FIN.
  }
  // The filter may have forgotten one that has ended, so its stored input keeps the mark.
  if (turn_ == Turn::ahead && !has_ended()) line_up();
  if (was_admitted() && has_ended()) abandon(exchange_.owner, saved_);
  tell_engine();
}

void Line::resumed(const ResumeRequest& request, Resumed result) {
  if (result.session) ++Capacity::sockets;
  core_.resumed(request, std::move(result));
  tell_engine();
  if (phase() != Phase::open) return;
  filter_has_input_ = false;
  resumed_at_ = Clock::now();
  exchange_.prober.note_resumed(id(), resumed_at_);
  loaded_output_end_ = 0;
  listed_ &= ~kPutOff;
  watch_socket();
}

void Line::watch_socket() {
  const int fd = socket();
  if (fd < 0) return;
  const auto set = [&](const SocketOption& option) {
    setsockopt(fd, option.level, option.name, &option.value, sizeof option.value);
  };
  set({IPPROTO_TCP, TCP_NODELAY, 1});
  set({IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentInKernel});
  set({SOL_SOCKET, SO_KEEPALIVE, 1});  // Nothing else ends the session of a peer that has vanished.
  std::ranges::for_each(exchange_.options.socket_options, set);
  exchange_.poller.add(fd, EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  ask_for_turn();
  tell_engine();
  if (is_established()) return;
  const Time deadline = exchange_.now + exchange_.options.tls_handshake_timeout;
  exchange_.agenda.handshakes.emplace_back(deadline, id());
}

void Line::end_handshake() {
  abort(core_.awaits_header() ? Errc::timed_out : Errc::tls_unfinished, {});
}

// The peer is the terminal from now on.
void Line::take_header() {
  const Address terminal = ticket().peer();
  saved_.origin.peer_ip = terminal.ip;
  saved_.origin.peer_port = terminal.port;
  std::ranges::copy(ticket().bytes(), saved_.origin.ticket.begin());
  saved_.origin_changed = true;
  if (exchange_.admits && !exchange_.admits(terminal)) return abort(Errc::aborted, {});
  ask_for_turn();
  tell_engine();
}

void Line::on_closing(int fd) {
  exchange_.poller.remove(fd);
  if (keeper_ == nullptr) return;
  try {
    may_drop(core_.session()->acknowledged().offset);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the last answer stands.
  }
}

void Line::on_closed() {
  --Capacity::sockets;
  if (phase() == Phase::held) exchange_.agenda.detached.push_back(id());
  tell_engine();
}

void Line::abort(std::error_code reason, std::optional<ResetCause> cause) {
  if (phase() == Phase::loaded || phase() == Phase::held) abandon(exchange_.owner, saved_);
  core_.abort(reason, cause);
  tell_engine();
}

void Line::forget() {
  core_.awaits_header() ? log_missing_header() : log_tls_failure();
  declare({.ended = true});
  unlist();
}

void Line::unlist() { Capacity::sessions -= exchange_.lines.erase(id()); }

void Line::log_missing_header() {
  const char* const fault = error() == Errc::timed_out ? "it did not come" : core_.header_fault();
  if (fault == nullptr || exchange_.now < exchange_.next_tls_complaint) return;
  exchange_.next_tls_complaint = exchange_.now + kBetweenTlsComplaints;
  exchange_.log("resetting {}: a balancer must send a PROXY header, but {}", peer().to_string(),
                fault);
}

void Line::log_tls_failure() {
  const bool has_failed = error() == Errc::tls_failed || error() == Errc::tls_unfinished;
  if (!has_failed && core_.certificate_verdict() == tls::Verdict::none_due) return;
  // A balancer's health check connects and says nothing.
  const bool silent = !is_upstream_ && !core_.has_had_input();
  if (silent || exchange_.now < exchange_.next_tls_complaint) return;
  exchange_.next_tls_complaint = exchange_.now + kBetweenTlsComplaints;
  if (!has_failed) {
    return exchange_.log(
        "{} may have refused our certificate, so all that was sent to it counts as unacknowledged. "
        "If it never sends data, or runs Mbed TLS, see the TLS option assume_acceptance",
        peer().to_string());
  }
  exchange_.log(
      "resetting {}: TLS failed: {}", peer().to_string(),
      core_.tls_failure().empty() ? "the handshake was not completed" : core_.tls_failure());
}

void Line::on_events(std::uint32_t events) {
  if (std::exchange(was_polled_, true) && !core_.readable()) {
    arrivals_.note_empty(exchange_.polled_at);
  }
  core_.note_events(events);
  if ((events & EPOLLRDHUP) != 0) note_fin();
  ask_for_turn();
  tell_engine();
}

bool Line::enlist(Listed list) { return (std::exchange(listed_, listed_ | list) & list) == 0; }

void Line::tell_engine() {
  if (enlist(kNews)) exchange_.agenda.news.push_back(id());
}

// Whatever these change is part of the same news.
void Line::prepare_news() {
  if (has_ended()) note_fin();
  flush();
  expect_lookup();
  listed_ &= ~kNews;
}

void Line::review() {
  listed_ &= ~kReviews;
  core_.reset_if_due();
  review_wait_for_fin();
  trim();
  end_if_closed_in_vain();
  flush();
}

// Its upstream is not dialled again until it has ended. One that is slow or restarting still
// answers our retransmissions and probes, if only with a zero window.
void Line::end_if_closed_in_vain() {
  if (!is_upstream_ || !standing_.set_aside || !core_.awaits_acknowledgment()) return;
  closed_at_ = std::min(closed_at_, exchange_.now);
  if (exchange_.now < closed_at_ + kLongestSilence) return;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  const bool is_unanswered = info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
  if (!is_unanswered || 1ms * info.tcpi_last_ack_recv < kLongestSilence) return;
  exchange_.log("resetting {}: it has answered nothing since it was closed", peer().to_string());
  abort(Errc::timed_out, {});
}

void Line::stop_putting_off() {
  listed_ &= ~kPutOff;
  if (readable()) tell_engine();
}

void Line::give_time() {
  listed_ &= ~kOutOfTime;
  tell_engine();
}

// A hello or a KeyUpdate costs far more than its size shows, so the clock has to limit a turn.
bool Line::read_records(std::span<char> buffer) {
  if (exchange_.tls_time >= (awaits_hello() ? kTimeForHellos : kTimeForRecords)) {
    if (enlist(kOutOfTime))
      awaits_hello() ? put_hello_off() : exchange_.agenda.out_of_time.push_back(id());
    return false;
  }
  if (std::exchange(hello_waits_, false)) {
    // Its terminal has closed meanwhile, and can never finish.
    if (peer_closed()) {
      abort(Errc::tls_unfinished, {});
      return false;
    }
    list_debt();  // The batch with our flight, which the request has to follow, declares that.
  }
  const Time began = Clock::now();
  const bool has_read = core_.read(buffer);
  exchange_.tls_time += Clock::now() - began;
  if (has_read) core_.drop_input_before(consumed());  // Records with no data are never consumed.
  return has_read;
}

// It has no request in it, so it holds no later connection back.
void Line::put_hello_off() {
  if (!std::exchange(hello_waits_, true)) {
    if (is_protected_) opened_at_ = ask_filter().opened_at;
    list_debt();
  }
  exchange_.hellos.put_off(id(), opened_at_);
}

void Line::save() {
  exchange_.read_buffer.take_back();
  if (encrypts()) save_tls();
  const client::Cut cut = core_.now();
  const std::uint64_t new_input = cut.input - std::exchange(saved_input_end_, cut.input);
  exchange_.rounds.note_session(exchange_.now - std::exchange(saved_at_, exchange_.now),
                                new_input + core_.unwritten());
  if (cut.input_ended) saved_.flags |= store::kInputEnded;
  if (cut.output_ended) saved_.flags |= store::kOutputEnded;
  saved_.flags &= ~(store::kWentAhead | store::kCameLate);
  if (turn_ == Turn::ahead) saved_.flags |= store::kWentAhead;
  if (standing_.owed_since != kNever && standing_.owed_since <= overtaken_before())
    saved_.flags |= store::kCameLate;
  if (!was_admitted()) return;
  saved_.version = core_.next_version();
  exchange_.agenda.saving.push_back({id(), {saved_.version, cut}, standing_.input_is_over});
}

void Line::save_tls() {
  output_end();
  core_.drop_input_before(consumed());
  core_.save_tls(saved_.extras[store::kTlsSection]);
  if (const std::string& certificate = core_.certificate_to_save(); !certificate.empty()) {
    saved_.extras.try_emplace(kCertificateSection, certificate);
  }
  if (const tls::Verdict verdict = core_.certificate_verdict(); verdict != tls::Verdict::none_due) {
    saved_.extras[kVerdictSection] = static_cast<char>(verdict);
  } else {
    saved_.extras.erase(kVerdictSection);
  }
  saved_.extras_changed = true;
}

void Line::confirm(const Saving& saved, client::Release& release) {
  if (has_ended()) return;
  input_is_over_ = saved.input_is_over;
  const bool acks_first =
      first_read_ == FirstRead::late && saved.streams.cut.input == core_.read_end();
  if (acks_first) {
    first_read_ = FirstRead::over;
    exchange_.newcomers.ask_before_reply(name());
  }
  // A bare ACK costs a call and a packet, where a reply carries it for nothing. Only a crowd of
  // occasional terminals waits, and as in RFC 1122 never for a second segment.
  const bool may_delay = standing_.awaits_reply && exchange_.rounds.ends() != kAtOnce &&
                         !acks_first && (listed_ & kAcks) == 0;
  if (!may_delay) {
    release.add(core_, saved.streams, acks_first);
  } else if (release.add_or_delay_ack(core_, saved.streams) && enlist(kAcks)) {
    exchange_.agenda.acks.emplace_back(exchange_.now + kAckDelay, id());
  }
  if (has_ended()) tell_engine();
}

void Line::end_ack_delay(client::Release& release) {
  listed_ &= ~kAcks;
  if (!has_ended() && core_.has_due_commit()) release.add_ack(core_);
}

}  // namespace holdfast::host
