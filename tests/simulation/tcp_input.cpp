// What the model endpoint does with an arriving segment.
#include "tcp.hpp"

namespace holdfast::simulation {
namespace {

constexpr Time kChallengeGap = 500;  // Linux's tcp_invalid_ratelimit.
constexpr Bytes kInitialSegments = 10;

}  // namespace

void Tcp::take_syn(const Packet& packet) {
  their_isn_ = packet.seq;
  if (!packet.scale) stack_.scale = -1;
  their_scale_ = stack_.scale >= 0 ? packet.scale.value_or(0) : 0;
  stack_.sack = stack_.sack && packet.permits_sack;
  stack_.timestamps = stack_.timestamps && packet.stamps;
  if (packet.stamps) recent_ = packet.stamps->value;
  stack_.mss = std::min<Bytes>(stack_.mss, packet.mss);
  cwnd_ = kInitialSegments * stack_.mss;
  room_ = max_room_ = packet.window;
}

// Returns whether the segment goes on to the ordinary rules.
bool Tcp::shake_hands(const Packet& packet) {
  const bool acks_syn = state_ != State::listen && packet.ack == send_seq(0);
  if (packet.rst) {
    if (state_ == State::syn_sent ? acks_syn : packet.seq == expected_seq()) finish(Failure::reset);
    return false;
  }
  if (packet.ack && !acks_syn) {
    outbox_.push_back(refusal(packet));
    return false;
  }
  if (packet.syn && !packet.ack) {
    take_syn(packet);
    state_ = State::syn_received;
    send_syn();
    return false;
  }
  if (!acks_syn || packet.syn != (state_ == State::syn_sent)) return false;
  state_ = State::open;
  una_ = backoff_ = strikes_ = 0;
  send_timer_ = kForever;
  restart_idle_timer();
  if (!packet.syn) return true;
  take_syn(packet);
  send_empty();
  push();
  return false;
}

void Tcp::challenge(const Packet& packet) {
  if (is_linux() && (packet.span() == 0 || packet.syn)) {
    if (now() - challenged_at_ < kChallengeGap) return;
    challenged_at_ = now();
  }
  const bool is_keep_alive = receive_offset(packet.seq) == expected_ - 1;
  const bool is_answered =
      stack_.answers == Answers::all || (stack_.answers == Answers::keep_alives && is_keep_alive);
  if (packet.span() == 0 && !packet.rst && !is_answered) return;
  send_empty();
}

// The checks of RFC 7323 section 5.3, RFC 9293 section 3.10.7.4 and RFC 5961.
bool Tcp::admit(const Packet& packet, Bytes start) {
  const bool too_new = start > std::max(edge_, expected_);
  const bool too_old = start + packet.span() < (is_linux() ? last_ack_sent_ : expected_);
  if (packet.rst) {
    if (start == expected_) {
      finish(state_ == State::time_wait ? Failure::none : Failure::reset);
      if (state_ == State::time_wait) idle_timer_ = now();
    } else if (!too_new && !too_old) {
      challenge(packet);
    }
    return false;
  }
  if (stack_.timestamps && !packet.stamps && !is_linux()) return false;
  // Linux takes a remembered TSval of zero for none.
  const bool stale = stack_.timestamps && packet.stamps && (recent_ != 0 || !is_linux()) &&
                     ahead(packet.stamps->value, recent_) < 0;
  if (stale && is_linux() && too_old && packet.span() == 0) return false;
  // BSD trims an old segment and goes on to its ACK field. RFC 9293 wants some new byte in it.
  const bool has_nothing_new = packet.span() != 0 && start + packet.span() <= expected_;
  const bool is_literal = stack_.window_rule == WindowRule::in_sequence;
  const bool drops_old = is_linux() || is_literal || stack_.answers != Answers::all;
  if (stale || too_new || packet.syn || (too_old && drops_old) || (has_nothing_new && is_literal)) {
    challenge(packet);
    return false;
  }
  if (!packet.ack) return false;
  const Bytes ack = send_offset(*packet.ack);
  if (ack > high_ || ack < una_ - std::max<Bytes>(max_room_, 0xffff)) {
    challenge(packet);
    return false;
  }
  if (too_old) ack_timer_ = now();
  if (packet.stamps && !too_old && start <= last_ack_sent_) recent_ = packet.stamps->value;
  return true;
}

bool Tcp::takes_window(Bytes start, Bytes ack, Bytes room) const {
  switch (stack_.window_rule) {
    case WindowRule::any_new_ack:
      return ack > una_ || start > room_seq_ || (start == room_seq_ && (room > room_ || room == 0));
    case WindowRule::by_wl1:
      return start > room_seq_ || (start == room_seq_ && (ack > room_ack_ || room > room_));
    case WindowRule::in_sequence:
      return start >= room_seq_;
    case WindowRule::any_acceptable:
      return start >= expected_;
    case WindowRule::any:
      break;
  }
  return true;
}

void Tcp::take_window(const Packet& packet, Bytes start, Bytes ack) {
  const Bytes room = Bytes{packet.window} << their_scale_;
  if (!takes_window(start, ack, room)) {
    room_ = std::max<Bytes>(room_ - (ack - una_), 0);
    return;
  }
  room_ = room;
  max_room_ = std::max(max_room_, room);
  room_seq_ = start;
  room_ack_ = ack;
}

void Tcp::take_ack(const Packet& packet, Bytes start, Bytes ack) {
  const Bytes room_before = room_;
  take_window(packet, start, ack);
  if (std::exchange(refused_, false) && ack == una_ && una_ < high_) resend_head();
  if (ack == una_) {
    const bool needs_blocks = is_linux() && stack_.sack;
    const bool is_duplicate =
        needs_blocks ? packet.sack_count != 0 : packet.span() == 0 && room_ == room_before;
    if (is_duplicate && una_ < high_ && room_ != 0 && ++duplicates_ == 3 && una_ >= recover_) {
      recover_ = high_;
      resend_head();
    }
    return;
  }
  const std::uint32_t echo = packet.stamps.value_or(Stamps{}).echo;
  const bool undoes = stack_.undoes_by_echo && echo != 0 && ahead(echo, resent_at_) < 0;
  const Bytes at_risk = stack_.acks_queue ? std::min(resent_, timed_out_up_to_) : resent_;
  if (undoes && !stack_.sack && ack < at_risk) {
    throw Violation("timestamps: an echo undoes a time-out with a retransmission in flight");
  }
  cwnd_ += std::min(ack - una_, 2 * stack_.mss);
  una_ = ack;
  next_ = std::max(next_, una_);
  duplicates_ = backoff_ = strikes_ = 0;
  if (una_ >= timed_out_up_to_) recovering_since_ = kForever;
  send_timer_ = kForever;
  if (una_ < recover_ && room_ != 0) resend_head();
}

void Tcp::assemble() {
  while (!out_of_order_.empty() && out_of_order_.begin()->first <= expected_) {
    const auto [start, whole] = *out_of_order_.begin();
    out_of_order_.erase(out_of_order_.begin());
    const Run run = whole.without_first(expected_ - start);
    if (run.length <= 0) continue;
    readable_.push_back(run);
    expected_ += run.length;
    unread_ += run.length;
  }
  if (expected_ == fin_at_) ++expected_;
}

void Tcp::take_data(const Packet& packet, Bytes start) {
  const bool in_order = start == expected_ && out_of_order_.empty();
  Run run = packet.data;
  run.length = std::min({run.length, edge_ - start, fin_at_ - start});
  const bool whole = run.length == packet.data.length || start + packet.data.length == expected_;
  if (run.length > 0 && run.length > out_of_order_[start].length) out_of_order_[start] = run;
  if (packet.fin && whole && start + packet.data.length >= expected_) {
    fin_at_ = std::min(fin_at_, start + packet.data.length);
  }
  assemble();
  const bool may_wait = in_order && whole && !packet.fin && !input_ended() &&
                        expected_ - last_ack_sent_ < 2 * stack_.mss;
  ack_timer_ = std::min(ack_timer_, now() + (may_wait ? stack_.ack_delay : 0));
}

void Tcp::receive(const Packet& packet) {
  if (state_ == State::closed) {
    if (!packet.rst) outbox_.push_back(refusal(packet));
    return;
  }
  if (!is_connected() && !shake_hands(packet)) return;
  const Bytes start = receive_offset(packet.seq);
  if (stack_.postpones_retries && send_timer_ != kForever) {
    send_timer_ = kForever;
    arm_timer();
  }
  if (!admit(packet, start)) return;
  if (state_ == State::time_wait) {
    if (packet.span() != 0 || ack_timer_ != kForever) send_empty();
    return;
  }
  unanswered_ = 0;
  restart_idle_timer();
  // Every ACK starts Linux's persist timer again. Keep-alives are left out, which would hang plain
  // TCP after one lost window update.
  if (is_linux() && probing_ && start >= expected_) send_timer_ = kForever;
  if (stack_.fin_rule == FinRule::on_every_ack && awaits_fin_ack() &&
      packet.ack == send_seq(una_)) {
    resend_head();
  }
  const bool closes_last = input_ended();
  const bool is_early = stack_.window_rule == WindowRule::in_sequence && start > expected_;
  const Bytes ack = send_offset(packet.ack.value_or(0));
  if (ack >= una_ && !is_early) take_ack(packet, start, ack);
  if (packet.span() != 0) take_data(packet, start);
  if (input_ended() && output_finished()) {
    finish(Failure::none);
    if (closes_last) idle_timer_ = now();  // There is no TIME_WAIT for this end.
    return;
  }
  push();
  if (ack_timer_ <= now()) send_empty();
}

}  // namespace holdfast::simulation
