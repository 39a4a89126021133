// The settings and habits of one TCP implementation.
#pragma once

#include <optional>

#include "scheduler.hpp"

namespace holdfast::simulation {

// Where a stack has no habit of its own below, it behaves as its family does.
enum class Family : std::uint8_t {
  // Keeps retransmitting into a zero window, and answers at most two bad empty segments a second.
  linux_like,
  // Stops retransmitting at a zero window, and sends a FIN whatever the window.
  bsd_like,
};

// The segments from which it takes a window.
enum class WindowRule : std::uint8_t {
  any_new_ack,     // As Linux: also a zero window from a repeated SEQ.
  by_wl1,          // None from a SEQ below SND.WL1, and a smaller one only with a new SEQ or ACK.
  in_sequence,     // RFC 9293 to the letter: no window or ACK from a SEQ past RCV.NXT.
  any_acceptable,  // Every segment at or past RCV.NXT.
  any,
};

// What it sends into a zero window.
enum class Probe : std::uint8_t {
  old_and_empty,
  next_byte,
  empty_at_una,  // That is an acceptable segment, so it draws no answer.
  if_in_flight,  // The next byte, but only while earlier data is unacknowledged.
  none,
};

// The unacceptable empty segments that it answers.
enum class Answers : std::uint8_t { all, keep_alives, none };

// When it sends an unacknowledged FIN again.
enum class FinRule : std::uint8_t { as_data, on_every_ack, ten_times };

struct Stack {
  Family family = Family::linux_like;
  WindowRule window_rule = WindowRule::any_new_ack;
  Probe probe = Probe::old_and_empty;
  Answers answers = Answers::all;
  FinRule fin_rule = FinRule::as_data;
  bool postpones_retries = false;  // Every arrival starts its retransmission timer again.
  bool resets_after_gap = false;   // If its FIN is acknowledged by a SEQ past RCV.NXT.
  bool undoes_by_echo = false;     // And may then lose count of its retransmissions for good.
  bool acks_queue = false;         // Only what was in flight at a time-out counts for that.
  int scale = -1;                  // None.
  bool sack = false;
  bool timestamps = false;
  bool nagle = false;
  Bytes mss = 1460;
  Bytes burst = 1;  // Segments that offloading merges into one.
  Bytes buffer = 0xffff;
  Time rto = 200;
  Time first_probe = 200;
  Time ack_delay = 40;
  Time tick = 1;  // Of the timestamp clock.
  int retries = 15;
  // If not zero, it gives up by the clock as Linux does: at a second time-out in a row behind an
  // open window, if its recovery began this long ago. A partial ACK does not restart that clock.
  Time retry_time = 0;
  Time keep_alive = 0;  // None.
  int keep_alive_retries = 9;
  bool keep_alive_garbage = false;
};

// `round_trip` is the longest that the path can make it.
Stack draw_peer(Dice& dice, Time round_trip);
Stack draw_kernel(Dice& dice, Time round_trip);

}  // namespace holdfast::simulation
