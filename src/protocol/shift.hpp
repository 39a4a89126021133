// A protected socket sees the peer's sequence numbers 2^30 lower than they are on the wire. No
// window is that large (RFC 7323 section 2.3), so the socket's own ACK lies before the peer's
// SND.UNA, and acknowledges nothing if it goes round the filter. See journal/shifted-numbers.md.
//
// The rest of the protocol uses the wire's numbers. They are converted only at the ends of
// from_peer() and from_socket(), and in send_prompt().
#pragma once

#include "protocol/numbers.hpp"

namespace holdfast::protocol {

constexpr Offset kPeerShift = Offset{1} << 30;
static_assert((kMaxWindowField << kMaxScale) + 1 <= kPeerShift, "a full window and a FIN");

// The wire's number minus the socket's.
HOLDFAST_INLINE constexpr Offset peer_shift(bool shifted) { return Offset{shifted} * kPeerShift; }
HOLDFAST_INLINE constexpr Offset peer_shift(const Session& s) { return peer_shift(s.shifted); }

// Whether the socket that sent this ACK is shifted. REQUIRES: all of its input is committed.
HOLDFAST_INLINE bool is_shifted_ack(const Session& s, Seq ack) {
  return input_offset(s, ack) < s.in.committed - kPeerShift / 2;
}

// Call it whenever the phase or Session::shifted has changed.
HOLDFAST_INLINE void note_use_of_shift(Session& s) {
  s.splice.shift_in_use = s.shifted && (has_socket(s) || s.phase == Phase::armed) ? 1 : 0;
}

HOLDFAST_INLINE void settle_isn(Session& s, bool was_shifted) {
  s.facts.table_id = first_table(s.facts);
  s.facts.peer_isn = s.facts.peer_isn + peer_shift(was_shifted);
  s.shifted = s.shifted || was_shifted;
  note_use_of_shift(s);
}

// Settles the doubt about Facts::peer_isn, if this segment of the peer's fits either reading.
// Returns whether it has found the socket to be shifted.
HOLDFAST_INLINE bool learn_shift(Session& s, const Segment& segment) {
  // The entry does not follow an unprotected socket's output.
  const Offset ack = output_offset(s, segment.ack);
  const bool is_peers = segment.has(kAck) && ack >= 0 && ack <= s.out.sent_bound + kMaxWindowField;
  const Offset slack = is_peers ? kPeerShift / 4 : 0;
  const Offset lead = input_offset(s, segment.seq) - s.in.committed;
  const bool shifted = lead > kPeerShift / 2;
  const Offset miss = lead - peer_shift(shifted);
  if (max(miss, -miss) > slack) return false;
  settle_isn(s, shifted);
  return shifted;
}

// The ticket keeps the doubt, so it returns with each table loss. A socket that is known to be
// shifted then settles it too. `ack` is that socket's, in the wire's numbers.
HOLDFAST_INLINE void learn_isn_from_socket(Session& s, Seq ack) {
  settle_isn(s, input_offset(s, ack) - s.in.socket_rcv_nxt > kPeerShift / 2);
}

}  // namespace holdfast::protocol
