// A model TCP endpoint, written from RFC 9293 and the habits of real stacks. It plays both the
// local kernel's socket and the peer.
#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "packet.hpp"
#include "stack.hpp"

namespace holdfast::simulation {

class Tcp {
 public:
  enum class State : std::uint8_t { listen, syn_sent, syn_received, open, time_wait, closed };
  enum class Failure : std::uint8_t { none, reset, timed_out, aborted };

  Tcp(Scheduler& scheduler, const Stack& stack, std::uint32_t isn);

  void connect();
  // The first byte written has this place in the application's stream.
  void set_origin(Bytes origin, int author);
  void write(Bytes count);
  void end_output();
  std::deque<Run> read();
  void abort();

  void receive(const Packet& packet);
  [[nodiscard]] Time next_timer() const;
  void run_timers();
  std::vector<Packet> take_sent() { return std::exchange(outbox_, {}); }
  // A retransmission was dropped on this host. Linux tries again at the next ACK, or in 500 ms.
  void note_refusal();
  // The same for new data, which stays in the send queue with all that was sent after it.
  void take_back(const Packet& packet);

  // Sends `count` bytes as one segment, whatever the windows. The other end must expect it.
  void leap(Bytes count);
  void expect_leap(Bytes count) { edge_ += count; }
  void send_keep_alive();

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Failure failure() const { return failure_; }
  [[nodiscard]] bool is_connected() const { return una_ >= 0; }
  [[nodiscard]] bool is_gone() const { return state_ >= State::time_wait; }
  // These count from the socket's own start, and count a FIN.
  [[nodiscard]] Bytes acknowledged() const { return std::max<Bytes>(una_, 0); }
  [[nodiscard]] Bytes sent() const { return high_; }
  [[nodiscard]] Time sent_at() const { return sent_at_; }
  [[nodiscard]] Bytes received() const { return expected_; }
  [[nodiscard]] Bytes written() const { return written_; }
  [[nodiscard]] Bytes window() const { return std::max<Bytes>(edge_ - expected_, 0); }
  [[nodiscard]] bool input_ended() const { return expected_ > fin_at_; }
  [[nodiscard]] bool output_ended() const { return ending_; }
  [[nodiscard]] bool output_finished() const { return una_ > written_; }
  [[nodiscard]] Bytes room() const { return room_; }  // SND.WND.
  // Its FIN is all that is unacknowledged.
  [[nodiscard]] bool awaits_fin_ack() const { return una_ == written_ && high_ > written_; }
  // It gives up when either count passes its limit.
  [[nodiscard]] int strikes() const { return strikes_; }
  [[nodiscard]] int unanswered() const { return unanswered_; }
  [[nodiscard]] std::uint32_t clock() const;
  [[nodiscard]] std::uint32_t expected_seq() const { return receive_seq(expected_); }
  [[nodiscard]] Bytes send_offset(std::uint32_t seq) const;
  [[nodiscard]] Bytes receive_offset(std::uint32_t seq) const;

 private:
  [[nodiscard]] bool is_linux() const { return stack_.family == Family::linux_like; }
  [[nodiscard]] int scale() const { return std::max(stack_.scale, 0); }
  [[nodiscard]] bool counts_fins() const {
    return stack_.fin_rule == FinRule::ten_times && awaits_fin_ack();
  }
  [[nodiscard]] Time now() const { return scheduler_->now(); }
  [[nodiscard]] std::uint32_t send_seq(Bytes at) const;
  [[nodiscard]] std::uint32_t receive_seq(Bytes at) const;
  void finish(Failure failure);

  // tcp_output.cpp
  Packet& emit(Bytes at);
  std::uint16_t offer_window();
  void send_syn();
  void send_empty();
  void send_data(Bytes at, Bytes length, bool fin);
  void resend_head();
  void push();
  void arm_timer();
  void restart_idle_timer();
  bool strikes_out();
  void on_retransmit_timer();
  void on_probe_timer();
  void on_keep_alive_timer();

  // tcp_input.cpp
  void take_syn(const Packet& packet);
  bool shake_hands(const Packet& packet);
  void challenge(const Packet& packet);
  bool admit(const Packet& packet, Bytes start);
  [[nodiscard]] bool takes_window(Bytes start, Bytes ack, Bytes room) const;
  void take_window(const Packet& packet, Bytes start, Bytes ack);
  void take_ack(const Packet& packet, Bytes start, Bytes ack);
  void take_data(const Packet& packet, Bytes start);
  void assemble();

  Scheduler* scheduler_;
  Stack stack_;  // Narrowed to what the handshake agreed.
  State state_ = State::listen;
  Failure failure_ = Failure::none;
  std::vector<Packet> outbox_;

  std::uint32_t isn_;
  Bytes origin_ = 0;
  int author_ = 0;
  Bytes una_ = -1;
  Bytes next_ = 0;
  Bytes high_ = 0;
  Bytes written_ = 0;
  bool ending_ = false;
  Bytes room_ = 0;  // The other end's window, from una_.
  Bytes max_room_ = 0;
  Bytes room_seq_ = -1;  // SND.WL1 and SND.WL2.
  Bytes room_ack_ = -1;
  int their_scale_ = 0;
  Bytes cwnd_ = 0;
  Bytes recover_ = 0;
  int duplicates_ = 0;

  std::uint32_t their_isn_ = 0;
  Bytes expected_ = 0;
  Bytes last_ack_sent_ = 0;
  Bytes edge_ = 0;
  Bytes fin_at_ = INT64_MAX / 2;
  Bytes unread_ = 0;
  std::deque<Run> readable_;
  std::map<Bytes, Run> out_of_order_;

  std::uint32_t clock_base_;
  std::uint32_t recent_ = 0;

  Bytes resent_ = 0;             // The end of what it has sent again.
  std::uint32_t resent_at_ = 0;  // Its clock at the first of those that are unacknowledged.

  Bytes timed_out_up_to_ = 0;  // What it had sent at its last time-out.
  Time recovering_since_ = kForever;

  bool probing_ = false;
  bool refused_ = false;
  int backoff_ = 0;
  int strikes_ = 0;     // Retransmissions since an ACK advanced.
  int unanswered_ = 0;  // Probes and keep-alives since anything was heard.
  int fins_ = 0;        // Repeats of a lone FIN.
  Time send_timer_ = kForever;
  Time ack_timer_ = kForever;
  Time idle_timer_ = kForever;
  Time sent_at_ = 0;
  Time challenged_at_ = 0;
};

}  // namespace holdfast::simulation
