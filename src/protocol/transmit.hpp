// What the peer is told. Every ACK number that reaches the wire is written in this file.
#pragma once

#include "protocol/backlog.hpp"
#include "protocol/echo.hpp"
#include "protocol/timer.hpp"

namespace holdfast::protocol {

// What a session without a socket can take, and what any socket is sure to.
constexpr Offset kSmallWindow = 0xffff;
// A peer with less room than this hears of more at once, without waiting for the next commit.
constexpr Offset kTightWindow = Offset{16} << 10;

// The ACK number for the socket's own segments. Behind a zero window, a peer with nothing in flight
// would begin to probe, so a queued session's ACK waits for the reopening.
HOLDFAST_INLINE Offset due_ack(const Session& s) {
  return s.filled_hole || is_queued(s) ? s.in.last_ack_sent : ack_point(s);
}

// Writes the numbers and the window of a segment that starts at `seq`.
// REQUIRES: last_ack_sent <= ack <= committed.
HOLDFAST_INLINE void acknowledge(Session& s, Segment& segment, Offset seq, Offset ack, Millis now,
                                 bool pulse = false) {
  choose_echo(s, segment, ack, now);
  merge_paths();
  segment.seq = output_seq(s, seq);
  segment.ack = input_seq(s, ack);
  segment.window = advertised_window(s, ack, pulse);
  // Bytes beyond a hole cannot have been committed, so no block may name them.
  segment.sack_count = 0;
  note_update(s, seq, seq + segment.span(), segment.window);
  const Offset edge = ack + (Offset{segment.window} << s.facts.agreed.local_scale);
  if ((pulse || !is_zero(s.window)) && !keeps_edge(s)) s.in.offered = edge;
  raise(s.in.promised, edge);
  merge_paths();
  note_signal(s, segment, ack);
  merge_paths();
  note_room(s, segment.span() != 0 ? seq : s.out.sent, ack, edge, now);
  merge_paths();
  s.in.last_ack_sent = ack;
  if (is_zero(s.window) && s.zero_since == 0) s.zero_since = now;
  merge_paths();
  if (is_zero(s.window)) s.zero_at = now;
  s.ack_requested = false;
  merge_paths();
  // A NAT takes a SEQ past our output for unacknowledged data, and would soon forget the flow.
  if (seq > s.out.sent && s.phase == Phase::live) on(s, TimerEvent::guard);
  merge_paths();
}

HOLDFAST_INLINE void start_empty(Session& s, Segment& segment, Millis now) {
  segment = {};
  segment.flags = kAck;
  segment.has_timestamps = s.facts.agreed.timestamps;
  segment.tsval = next_tsval(s.clock, read_clock(s.clock, now));
  segment.tsecr = s.clock.echo;
}

HOLDFAST_INLINE void make_ack_at(Session& s, Segment& segment, Offset seq, Offset ack, Millis now,
                                 bool pulse = false) {
  start_empty(s, segment, now);
  acknowledge(s, segment, seq, ack, now, pulse);
}

HOLDFAST_INLINE void make_ack(Session& s, Segment& segment, Offset ack, Millis now) {
  make_ack_at(s, segment, update_seq(s), ack, now);
}

// An empty segment before SND.UNA. The peer takes nothing from it, and answers with its SND.NXT,
// RCV.NXT and TS.Recent (RFC 9293 section 3.8.4).
HOLDFAST_INLINE void make_probe(Session& s, Segment& segment, Millis now, bool pulse = false) {
  start_empty(s, segment, now);
  segment.seq = output_seq(s, s.out.acked - 1);
  segment.ack = input_seq(s, s.in.last_ack_sent);
  segment.window = advertised_window(s, s.in.last_ack_sent, pulse);
  if (s.asked_at == 0) s.asked_at = now;
  s.backlog.probed_at = now;
}

// A probe whose answer is to say nothing about any window.
HOLDFAST_INLINE void make_idle_probe(Session& s, Segment& segment, Millis now) {
  const Millis asked_at = s.asked_at;
  make_probe(s, segment, now);
  s.asked_at = asked_at;
}

// It acknowledges nothing, and a connected peer answers it with an ACK (RFC 5961 section 4). A peer
// in SYN-SENT takes it for a simultaneous open, so it has the options that this peer last agreed.
// It always offers scaling, since Linux would scale its window even if it did not.
HOLDFAST_INLINE void make_bare_syn(const Session& s, Segment& segment, Millis now) {
  const Agreed& agreed = s.facts.agreed;
  segment = {};
  segment.seq = output_seq(s, s.out.sent);
  segment.flags = kSyn;
  segment.window = kSmallWindow;
  segment.has_timestamps = agreed.timestamps;
  segment.tsval = read_clock(s.clock, now);
  segment.has_scale = true;
  segment.scale = agreed.local_scale;
  segment.permits_sack = agreed.sack;
}

// It has no ACK flag, so it acknowledges nothing. Only the exact number works (RFC 5961 section 3).
HOLDFAST_INLINE void make_reset(Segment& segment, Seq expected) {
  segment = {};
  segment.seq = expected;
  segment.flags = kRst;
}

// Opens a zero window for a moment, with a probe in between. A peer that waits for room sends at
// once, and Linux shows its real SND.NXT, which a zero window hides. Left open, the window would
// end a peer that has used up its retries, at its next timeout.
HOLDFAST_INLINE void pulse_window(Session& s, Made& made, Millis now) {
  // The zero window needs a higher SEQ, which must still lie in the peer's window.
  const Offset seq = max(min(update_seq(s), s.out.edge - 2), s.out.acked);
  make_ack_at(s, made.add(), seq, ack_point(s), now, true);
  make_probe(s, made.add(), now, true);
  shut_window(s, s.window == Window::zero_retrying || is_commit_due(s));
  make_ack(s, made.add(), ack_point(s), now);
}

// The next segment for the peer carries the room, and the timer repeats it.
HOLDFAST_INLINE void reopen_window(Session& s) {
  on(s, WindowEvent::reopen);
  if (is_served(s)) on(s, TimerEvent::wake);  // Otherwise the end of the splice does.
}

// RFC 9293 section 3.10.7.4 lets a peer put aside a segment beyond its RCV.NXT, with its ACK and
// window. So while our SEQ is ahead of the output, the ACK goes out from both places.
HOLDFAST_INLINE void send_ack(Session& s, Made& made, Millis now) {
  if (is_seq_ahead(s)) make_ack_at(s, made.add(), plain_seq(s), ack_point(s), now);
  make_ack(s, made.add(), ack_point(s), now);
}

// Tells the peer the commit point. A zero window is reopened first, because lwIP fails an assertion
// if all its input is acknowledged while it still probes the window. That reopening acknowledges
// one byte if there are more, or if the peer does not probe. Should it arrive alone, a peer that
// has used up its retries would otherwise give up at its next timeout. It must also come from past
// any SEQ of a lost table's.
HOLDFAST_INLINE void announce(Session& s, Made& made, Millis now) {
  if (is_zero(s.window)) {
    reopen_window(s);
    if (s.in.committed > s.in.last_ack_sent) {
      if (may_be_behind_wl1(s)) pass_lost_wl1(s);
      const Offset most = ignores_zero_window(s) ? ack_point(s) : s.in.committed - 1;
      Segment& first = made.add();
      make_ack(s, first, min(s.in.last_ack_sent + 1, most), now);
      // With no room for new data, F-RTO gives up (RFC 5682 step 2b), and the sender goes on to
      // repeat what we lack. Otherwise the next ACKs would tell it that nothing was lost.
      const u16 sent = window_field(s.in.received - s.in.last_ack_sent, s.facts.agreed.local_scale);
      if (has_long_hole(s) && sent != 0) first.window = min(first.window, sent);
      merge_paths();
    }
  }
  send_ack(s, made, now);
}

// Resets the peer at each place where it is likely to be.
HOLDFAST_INLINE void announce_reset(const Session& s, Made& made) {
  make_reset(made.add(), output_seq(s, s.out.acked));
  if (s.out.sent > s.out.acked) make_reset(made.add(), output_seq(s, s.out.sent));
}

}  // namespace holdfast::protocol
