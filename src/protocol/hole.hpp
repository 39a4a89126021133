// A long run of input that the socket lacks: what lay behind a hole when the last socket died, what
// met a table that was being moved, or a burst that the path dropped.
//
// Without SACK, fast recovery sends one segment of it again for each round trip (RFC 6582). After a
// time-out the sender goes back to the hole in slow start, which is far quicker. So the filter lets
// the peer time out. See journal/long-holes.md.
#pragma once

#include "protocol/numbers.hpp"

namespace holdfast::protocol {

// Three duplicate ACKs start a fast retransmit (RFC 5681 section 3.2).
constexpr u8 kDuplicateThreshold = 3;

// A time-out and its slow start cost about as much as four round trips.
HOLDFAST_INLINE constexpr bool is_long_run(const Session& s, Offset bytes) {
  return bytes > 4 * max<Offset>(s.facts.agreed.peer_mss, 536);
}

HOLDFAST_INLINE constexpr bool has_long_hole(const Session& s) {
  return is_long_run(s, s.hole.end - s.in.socket_rcv_nxt);
}

// A long hole draws two duplicate ACKs, since F-RTO needs one to see that a time-out was real (RFC
// 5682 section 2.1). A peer that is short of room may need any of them as a window update.
HOLDFAST_INLINE constexpr bool withholds_duplicate(const Session& s) {
  return s.hole.signals + s.duplicates >= kDuplicateThreshold - 1 && has_long_hole(s) &&
         is_long_run(s, s.in.offered - s.in.last_ack_sent);
}

// A third duplicate ACK starts a fast retransmit, which a zero window blocks. lwIP's time-out then
// queues the rest of its flight ahead of that segment, and it sends neither for minutes. That does
// no harm if we have a copy of the segment.
HOLDFAST_INLINE constexpr bool would_jam(const Session& s) {
  const Offset oldest = s.in.committed;
  const bool has_oldest = s.copy.begin <= oldest && s.copy.end >= max(oldest + 1, s.hole.head);
  return s.kin == Kin::unknown && s.window >= Window::zero &&
         s.hole.signals >= kDuplicateThreshold - 1 && !has_oldest;
}

// Follows what the peer makes of a segment that is about to acknowledge `ack`.
HOLDFAST_INLINE void note_signal(Session& s, const Segment& segment, Offset ack) {
  u32 signals = s.hole.signals;
  if (ack > s.in.last_ack_sent) {
    // A fast recovery that has begun goes on. A commit sends the duplicates that waited for it.
    if (signals < kDuplicateThreshold) signals = ack == s.in.socket_rcv_nxt ? s.duplicates : 0;
    if (ack >= s.hole.end) s.hole.timed_out = false;
  } else if (segment.span() == 0) {
    ++signals;
  }
  s.hole.signals = ack >= s.in.received ? 0 : min<u8>(signals, kDuplicateThreshold);
}

// After so long without an ACK that moves, the peer has timed out, whether or not we saw that. It
// may have no retry to spare, and its next time-out may be far off.
HOLDFAST_INLINE void note_wait(Session& s, Millis now) {
  constexpr Millis kTimeoutMs = 1000;
  if (s.in.received > s.in.last_ack_sent && now - s.in.waiting_since >= kTimeoutMs) {
    s.hole.timed_out = true;
  }
}

// The peer has been told of a hole, and its timer is running for the first time.
HOLDFAST_INLINE constexpr bool is_yet_to_time_out(const Session& s) {
  return s.hole.signals != 0 && !s.hole.timed_out && !s.facts.agreed.sack &&
         s.window < Window::zero;
}

// In fast recovery, each ACK that moves starts the peer's timer again, so the ACK has to wait.
// REQUIRES: the session does not yet count the input [start, stop).
HOLDFAST_INLINE void watch_hole(Session& s, Offset start, Offset stop, Millis now) {
  if (is_long_run(s, start - s.in.received)) s.hole.end = start;
  note_wait(s, now);
  merge_paths();
  if (start > s.in.last_ack_sent) return;
  // Only a time-out sends a segment that has arrived, or one for which we have not asked.
  const bool is_asked = s.hole.signals == kDuplicateThreshold;
  const Offset whole = max(in_order_end(s), s.hole.head);
  raise(s.hole.head, stop);
  if (start < s.in.last_ack_sent || stop <= (is_asked ? whole : s.in.received)) {
    s.hole.timed_out = true;
  }
  merge_paths();
  s.hole.keeps_ack =
      is_asked && is_yet_to_time_out(s) && s.phase == Phase::live && has_long_hole(s);
}

}  // namespace holdfast::protocol
