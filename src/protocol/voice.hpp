// What the peer is told. Every ACK number that reaches the wire is chosen in this file.
#pragma once

#include "protocol/clock.hpp"
#include "protocol/numbers.hpp"

namespace holdfast::protocol {

// What a session without a socket offers, and what any socket is sure to take.
constexpr Offset kSmallWindow = 0xffff;
// A peer with less room than this hears of more at once, without waiting for the next commit.
constexpr Offset kTightWindow = Offset{16} << 10;
// Three duplicate ACKs start a fast retransmit (RFC 5681 section 3.2).
constexpr u8 kDuplicateThreshold = 3;
// A peer that has missed a reopening may wait for many seconds, so one answer is not enough.
constexpr u8 kDoubts = 3;

// The SEQ of an empty segment: the end of our output, as long as that is in the peer's window.
HOLDFAST_INLINE Offset empty_position(const Session& s) {
  return max(max(min(s.out.sent, s.out.edge), min(s.out.lead, s.out.edge - 1)), s.out.acked);
}

// The peer has room for output that it has yet to acknowledge, so a socket will send that again.
HOLDFAST_INLINE bool has_output_on_its_way(const Session& s) {
  return min(s.out.sent, s.out.edge) > s.out.acked;
}

HOLDFAST_INLINE u16 window_from(const Session& s, Offset ack) {
  if (s.closed) return 0;
  const Offset edge = s.paused && !s.provisional ? min(s.in.edge, s.in.offered) : s.in.edge;
  return window_field(edge - ack, s.facts.agreed.local_scale);
}

// The ACK number for the socket's own segments.
HOLDFAST_INLINE Offset due_ack(const Session& s) {
  return s.mending ? s.in.released : s.in.committed;
}

// Writes the ACK number and the window. REQUIRES: released <= ack <= committed.
HOLDFAST_INLINE void acknowledge(Session& s, Segment& segment, Offset ack, Millis now) {
  if (const i64 age = echo_age(s.clock, now); age != 0 && (ack > s.in.released || s.waking)) {
    segment.tsecr = s.clock.echo + age;
  }
  segment.ack = input_seq(s, ack);
  segment.window = window_from(s, ack);
  // Bytes beyond a hole cannot have been committed, so no block may name them.
  segment.sack_count = 0;
  const Offset edge = ack + (Offset{segment.window} << s.facts.agreed.local_scale);
  // The room that proof needs is offered even while paused, and what comes into it must be taken.
  if (!s.closed && (!s.paused || s.provisional)) s.in.offered = edge;
  raise(s.in.promised, edge);
  s.in.released = ack;
  s.answer_due = false;
}

HOLDFAST_INLINE void start_empty(Session& s, Segment& segment, Offset position, Millis now) {
  segment = {};
  segment.seq = output_seq(s, position);
  segment.flags = kAck;
  segment.has_timestamps = s.facts.agreed.timestamps;
  segment.tsval = next_tsval(s.clock, read_clock(s.clock, now));
  segment.tsecr = s.clock.echo;
}

HOLDFAST_INLINE void make_ack(Session& s, Segment& segment, Offset ack, Millis now) {
  start_empty(s, segment, empty_position(s), now);
  acknowledge(s, segment, ack, now);
}

// An old, empty segment. The peer takes nothing from it, and answers with its own position.
HOLDFAST_INLINE void make_probe(Session& s, Segment& segment, Millis now) {
  start_empty(s, segment, s.out.acked - 1, now);
  segment.ack = input_seq(s, s.in.released);
  segment.window = window_from(s, s.in.released);
}

// It has no ACK flag, so it acknowledges nothing. Only the exact number works (RFC 5961 section 3).
HOLDFAST_INLINE void make_reset(Segment& segment, Seq expected) {
  segment = {};
  segment.seq = expected;
  segment.flags = kRst;
}

// Shuts the window. Most stacks take a smaller window only from a segment whose SEQ or ACK is new,
// and the ACK cannot move. So for a peer that is counting retries, the SEQ of our empty segments
// moves one past the end of the output. They stay there until real output passes them, because
// the same stacks would ignore a reopening with a lower SEQ.
HOLDFAST_INLINE void close_window(Session& s, bool peer_is_retrying) {
  s.closed = true;
  // The peer's window may have kept the lead short of the output's end, and so of a SEQ it has had.
  if (s.out.lead <= s.out.sent) s.firm = false;
  if (peer_is_retrying && !s.firm) {
    s.out.lead = empty_position(s) + 1;
    s.firm = true;
  }
}

// The next segment for the peer carries the room.
HOLDFAST_INLINE void open_window(Session& s) { s.closed = s.firm = false; }

// Opens a shut window for a moment, with a probe in between. A peer that waits for room sends at
// once, and Linux tells of input in flight, which a shut window hides. Left open, the window would
// end a peer that has used up its retries, at its next timeout.
HOLDFAST_INLINE void glimpse(Session& s, Made& made, Millis now) {
  open_window(s);
  make_ack(s, made.add(), s.in.committed, now);
  make_probe(s, made.add(), now);
  close_window(s, s.in_flight);
  make_ack(s, made.add(), s.in.committed, now);
}

// Asks the daemon to repeat our last word until the peer shows that it has heard.
HOLDFAST_INLINE void start_waking(Session& s) {
  s.waking = true;
  s.aside = false;
  s.wakes = s.doubts = 0;
  s.asked_at = 0;
}

// Tells the peer the commit point. A closed window is reopened first, at the old ACK number: one
// segment that does both can crash lwIP.
HOLDFAST_INLINE void announce(Session& s, Made& made, Millis now) {
  if (s.closed) {
    open_window(s);
    s.in_flight = false;
    // Without a new ACK, the peer may ignore this until its first word has set the lead.
    if (s.in.committed > s.in.released) s.unheard = false;
    start_waking(s);
    s.doubts = kDoubts;
    if (s.in.committed > s.in.released) make_ack(s, made.add(), s.in.released, now);
  }
  make_ack(s, made.add(), s.in.committed, now);
}

// Resets the peer at each place where it is likely to be.
HOLDFAST_INLINE void announce_reset(const Session& s, Made& made) {
  make_reset(made.add(), output_seq(s, s.out.acked));
  if (s.out.sent > s.out.acked) make_reset(made.add(), output_seq(s, s.out.sent));
}

}  // namespace holdfast::protocol
