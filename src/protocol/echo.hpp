// The TSecr of segments for the peer and for our socket.
//
// Linux undoes a time-out if an ACK echoes a TSval from before its retransmission. Without SACK,
// that can leave its count of retransmitted segments wrong for good. It then keeps the time of that
// retransmission, and judges every later time-out by it, so that a short stall ends the connection.
// The ACK that does the harm leaves before the time-out, so no sign of trouble can warn of it.
// Such a peer therefore gets a TSecr of zero, which it takes for none, unless the ACK answers a
// retransmission. Only there does it need an echo, to end its back-off. See journal/echo.md.
#pragma once

#include "protocol/clock.hpp"
#include "protocol/window.hpp"

namespace holdfast::protocol {

// REQUIRES: the session does not yet count the input [start, stop).
HOLDFAST_INLINE void note_repeat(Session& s, Offset start, Offset stop) {
  if (start < s.in.received) raise(s.in.repeated, stop);
}

// The filter drops that segment while its table is being moved, so the next copy is a repeat.
HOLDFAST_INLINE void expect_repeat(Session& s, const Segment& segment) {
  const Offset stop = input_offset(s, segment.seq) + segment.span();
  if (segment.span() != 0 && stop <= s.in.promised) raise(s.in.repeated, stop);
}

HOLDFAST_INLINE constexpr bool is_harmed_by_echo(const Session& s) {
  return !s.facts.agreed.sack && s.kin != Kin::other;
}

// Sets the TSecr of a segment that is to acknowledge `ack`.
HOLDFAST_INLINE void choose_echo(const Session& s, Segment& segment, Offset ack, Millis now) {
  const bool moves = ack > s.in.last_ack_sent;
  const i64 age = moves || is_waking(s) ? echo_age(s.clock, now) : 0;
  if (age == 0 && !is_harmed_by_echo(s)) return;
  segment.tsecr = s.clock.echo + age;
  if (age != 0) return;
  merge_paths();
  // The path may lose the first ACK for a retransmission, so its repeats have the echo too.
  const bool answers_repeat = s.in.last_ack_sent < s.in.repeated || ack == s.in.repeated ||
                              (!moves && s.window == Window::reopened);
  if (!answers_repeat) segment.tsecr = {0};
}

// Our socket is Linux too, but its retransmissions are in plain sight. An ACK that covers them all
// leaves none to miscount. The next ACK may pass before the socket has acted on this one, so the
// segment that follows this one counts as sent again.
HOLDFAST_INLINE Seq echo_for_socket(Session& s, Seq echo, Offset ack) {
  constexpr Offset kTimestampsBytes = 12;
  const bool could_harm = !s.facts.agreed.sack && ack < min(s.splice.resent, s.splice.sent);
  raise(s.splice.resent, ack + max<Offset>(s.facts.agreed.peer_mss, 536) - kTimestampsBytes);
  return could_harm || echo.raw == 0 ? Seq{0} : echo - Offset{s.splice.ts_shift};
}

}  // namespace holdfast::protocol
