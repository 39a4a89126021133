// The model endpoint's calls, timers and sending.
#include <ranges>
#include <utility>

#include "tcp.hpp"

namespace holdfast::simulation {
namespace {

constexpr Bytes kMaxField = 0xffff;
constexpr Time kMaxBackoff = 60 * kSecond;
constexpr Time kRefusalRetry = 500;
constexpr int kFinRepeats = 10;
constexpr Time kTimeWait = 60 * kSecond;

}  // namespace

Tcp::Tcp(Scheduler& scheduler, const Stack& stack, std::uint32_t isn)
    : scheduler_(&scheduler),
      stack_(stack),
      isn_(isn),
      clock_base_(scheduler.dice().near_wrap() - static_cast<std::uint32_t>(now() / stack.tick)) {}

std::uint32_t Tcp::clock() const {
  return clock_base_ + static_cast<std::uint32_t>(now() / stack_.tick);
}
std::uint32_t Tcp::send_seq(Bytes at) const { return isn_ + static_cast<std::uint32_t>(at + 1); }
std::uint32_t Tcp::receive_seq(Bytes at) const {
  return their_isn_ + static_cast<std::uint32_t>(at + 1);
}
Bytes Tcp::send_offset(std::uint32_t seq) const { return una_ + ahead(seq, send_seq(una_)); }
Bytes Tcp::receive_offset(std::uint32_t seq) const {
  return expected_ + ahead(seq, expected_seq());
}

void Tcp::connect() {
  state_ = State::syn_sent;
  send_syn();
}

void Tcp::set_origin(Bytes origin, int author) {
  origin_ = origin;
  author_ = author;
}

void Tcp::write(Bytes count) {
  written_ += count;
  push();
}

void Tcp::end_output() {
  ending_ = true;
  push();
}

std::deque<Run> Tcp::read() {
  const bool freed = std::exchange(unread_, 0) != 0;
  const Bytes most = std::min(stack_.buffer, kMaxField << scale());
  if (freed && state_ == State::open && !input_ended() && window() * 2 <= most) send_empty();
  return std::exchange(readable_, {});
}

void Tcp::abort() {
  if (is_gone()) return;
  if (state_ == State::open) emit(std::min(high_, una_ + room_)).rst = true;
  finish(Failure::aborted);
}

void Tcp::leap(Bytes count) {
  written_ += count;
  send_data(next_, count, false);
  next_ = high_;
}

void Tcp::finish(Failure failure) {
  failure_ = failure;
  const bool lingers = failure == Failure::none && ack_timer_ != kForever;
  if (lingers) send_empty();
  state_ = failure == Failure::none ? State::time_wait : State::closed;
  send_timer_ = ack_timer_ = kForever;
  idle_timer_ = state_ == State::time_wait ? now() + kTimeWait : kForever;
}

std::uint16_t Tcp::offer_window() {
  const int scale = this->scale();
  Bytes space = stack_.buffer - unread_;
  if (space < std::min(stack_.mss, stack_.buffer / 2)) space = 0;
  const Bytes promised = (window() + (Bytes{1} << scale) - 1) >> scale;
  const Bytes field = std::min(std::max(space >> scale, promised), kMaxField);
  edge_ = std::max(edge_, expected_ + (field << scale));
  return static_cast<std::uint16_t>(field);
}

Packet& Tcp::emit(Bytes at) {
  Packet& packet = outbox_.emplace_back();
  packet.seq = send_seq(at);
  packet.ack = expected_seq();
  if (stack_.timestamps) packet.stamps = Stamps{clock(), recent_};
  if (at >= 0 || is_connected()) packet.window = offer_window();
  for (const auto& [start, run] : std::views::reverse(out_of_order_)) {
    if (!stack_.sack || packet.sack_count == 3) break;
    packet.sacks.at(packet.sack_count++) = {receive_seq(start), receive_seq(start + run.length)};
  }
  last_ack_sent_ = expected_;
  ack_timer_ = kForever;
  return packet;
}

void Tcp::send_syn() {
  Packet& packet = emit(-1);
  packet.syn = true;
  if (state_ == State::syn_sent) packet.ack.reset();
  edge_ = std::min(stack_.buffer, kMaxField);
  packet.window = static_cast<std::uint16_t>(edge_);
  packet.mss = static_cast<std::uint16_t>(stack_.mss);
  if (stack_.scale >= 0) packet.scale = stack_.scale;
  packet.permits_sack = stack_.sack;
  packet.scale_is_last = is_linux();
  send_timer_ = now() + std::min(kSecond << backoff_, kMaxBackoff);
}

// Behind a window that has shrunk, stacks use a SEQ that the other end can still accept.
void Tcp::send_empty() {
  if (is_linux()) {
    emit(std::min(high_, una_ + room_));
  } else {
    emit(probing_ ? una_ : high_);
  }
}

void Tcp::send_data(Bytes at, Bytes length, bool fin) {
  Packet& packet = emit(at);
  packet.data = {origin_ + at, length, author_};
  packet.fin = fin;
  sent_at_ = now();
  packet.push = length != 0 && at + length == written_;
  high_ = std::max(high_, at + packet.span());
}

void Tcp::note_refusal() {
  refused_ = true;
  backoff_ = std::max(backoff_ - 1, 0);
  int& tries = room_ == 0 ? unanswered_ : strikes_;
  tries = std::max(tries - 1, 0);
  send_timer_ = now() + kRefusalRetry;
}

void Tcp::take_back(const Packet& packet) {
  next_ = high_ = packet.data.origin - origin_;
  if (una_ == high_) send_timer_ = now() + kRefusalRetry;
}

void Tcp::resend_head() {
  refused_ = false;
  const Bytes most = room_ == 0 ? stack_.mss : std::min(stack_.mss, room_);
  const Bytes length = std::min((is_linux() ? std::min(high_, written_) : written_) - una_, most);
  const bool fin = high_ > written_ && una_ + length == written_;
  if (resent_ <= una_) resent_at_ = clock();
  resent_ = una_ + length;
  send_data(una_, length, fin);
  if (is_linux() && length < most)
    outbox_.back().push = true;  // It ends a write, and keeps its PSH.
  next_ = std::max(next_, una_ + length + (fin ? 1 : 0));
}

void Tcp::push() {
  if (state_ != State::open) return;
  while (next_ <= written_) {
    const Bytes usable = std::max<Bytes>(una_ + std::min(room_, cwnd_) - next_, 0);
    const Bytes length = std::min({written_ - next_, stack_.mss * stack_.burst, usable});
    const bool fin = ending_ && next_ + length == written_ && (!is_linux() || length < usable);
    const bool waits = stack_.nagle && length < stack_.mss && next_ == high_ && una_ < high_;
    if (!fin && (length == 0 || waits)) break;
    send_data(next_, length, fin);
    next_ += length + (fin ? 1 : 0);
  }
  arm_timer();
}

void Tcp::arm_timer() {
  const bool in_flight = una_ < high_;
  const bool blocked = room_ == 0 && una_ < written_ + (ending_ && is_linux() ? 1 : 0);
  const bool probing = blocked && (!is_linux() || !in_flight);
  if (probing != probing_) {
    probing_ = probing;
    send_timer_ = kForever;
    backoff_ = strikes_ = 0;
    next_ = probing ? una_ : next_;
  }
  const bool is_mute =
      stack_.probe == Probe::none || (stack_.probe == Probe::if_in_flight && !in_flight);
  if (probing ? is_mute : !in_flight) {
    send_timer_ = kForever;
  } else if (send_timer_ == kForever && counts_fins()) {
    send_timer_ = now() + kSecond;
  } else if (send_timer_ == kForever) {
    const Time first = probing ? stack_.first_probe : stack_.rto;
    send_timer_ = now() + std::min(first << std::min(backoff_, 16), kMaxBackoff);
  }
}

bool Tcp::strikes_out() {
  if (counts_fins()) return ++fins_ > kFinRepeats;
  if (is_connected() && room_ == 0) return ++unanswered_ > stack_.retries;
  if (stack_.retry_time == 0 || !is_connected()) return ++strikes_ > stack_.retries;
  return ++strikes_ > 1 && now() - recovering_since_ >= stack_.retry_time;
}

void Tcp::on_retransmit_timer() {
  if (strikes_out()) return finish(Failure::timed_out);
  if (!is_connected()) return send_syn();
  recovering_since_ = std::min(recovering_since_, now());
  timed_out_up_to_ = high_;
  next_ = una_;
  cwnd_ = stack_.mss;
  recover_ = duplicates_ = 0;
  resend_head();
}

void Tcp::on_probe_timer() {
  if (stack_.probe == Probe::empty_at_una) {
    emit(una_);
    return;
  }
  if (++unanswered_ > stack_.retries) return finish(Failure::timed_out);
  if (stack_.probe == Probe::old_and_empty) {
    emit(una_ - 1);
  } else {
    send_data(una_, 1, false);
  }
}

void Tcp::restart_idle_timer() {
  if (stack_.keep_alive != 0) idle_timer_ = now() + stack_.keep_alive;
}

void Tcp::send_keep_alive() {
  emit(una_ - 1).data = {Run::kGarbage, stack_.keep_alive_garbage ? 1 : 0};
}

void Tcp::on_keep_alive_timer() {
  if (state_ == State::time_wait) {
    state_ = State::closed;
    return;
  }
  restart_idle_timer();
  // A sender that waits for room has its own timer, or else stays silent.
  if (send_timer_ != kForever || probing_) return;
  if (++unanswered_ > stack_.keep_alive_retries) return finish(Failure::timed_out);
  send_keep_alive();
}

Time Tcp::next_timer() const { return std::min({send_timer_, ack_timer_, idle_timer_}); }

void Tcp::run_timers() {
  if (send_timer_ <= now()) {
    send_timer_ = kForever;
    if (!probing_ && state_ == State::open && una_ == high_) return push();  // See take_back().
    ++backoff_;
    probing_ ? on_probe_timer() : on_retransmit_timer();
    if (state_ == State::open) arm_timer();
  }
  if (ack_timer_ <= now()) send_empty();
  if (idle_timer_ <= now()) {
    idle_timer_ = kForever;
    on_keep_alive_timer();
  }
}

}  // namespace holdfast::simulation
