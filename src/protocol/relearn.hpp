// After a table loss, the peer's own segments tell where it is. The version record and the store
// give our end's offsets, but only bounds for the peer's RCV.NXT, and nothing of its window, its
// TS.Recent, its SND.WL1 or its input in flight.
#pragma once

#include "protocol/incoming.hpp"
#include "protocol/phase.hpp"

namespace holdfast::protocol {

// The oldest input that has waited this long for a commit gets a zero window when the peer repeats
// it. That is at its first timeout, since Linux may give up at its second. A copy that comes sooner
// is the path's.
constexpr Millis kStallMs = 100;
// No stack that we know of gives up within this long of its first try.
constexpr Millis kLongRetryMs = 2000;

// The end of the output that the peer has, in order or not. A block beyond any window says nothing
// of that: some firewalls shift sequence numbers and leave the blocks as they were.
HOLDFAST_INLINE Offset highest_reported(const Session& s, const Segment& segment, Offset ack) {
  const Offset limit = ack + largest_peer_window(s);
  for (u32 i = 0; i < kMaxSackBlocks && i < segment.sack_count; ++i) {
    const Offset right = output_offset(s, segment.sacks[i].right);
    if (right <= limit) raise(ack, right);
  }
  return ack;
}

// The record of a session without versions need not cover its output. And an ACK from 2^31 bytes
// before the record's end would seem to lie after it.
HOLDFAST_INLINE bool is_output_bounded(const Session& s) {
  return !is_refilled(s) || (s.has_versions && s.out.sent_bound < INT32_MAX);
}

// Our output can never reach this ACK, since it only moves on with ACKs that we accept.
HOLDFAST_INLINE bool is_out_of_reach(const Session& s, Offset ack) {
  return is_output_bounded(s) && ack > s.out.sent_bound + kSmallWindow;
}

// Whether a segment with an unacceptable ACK draws a RST at that number, which leaves the session
// alone. The record may be that of a session which had just closed, and the lost table alone saw
// the peer connect again from the same port. Such a segment fits neither stream. Or the peer has
// far more output than the store, or else the segment is forged and the RST does no harm.
HOLDFAST_INLINE bool is_owed_reset(const Session& s, const Segment& segment, const Incoming& in) {
  constexpr Offset kOldestDuplicate = Offset{1} << 28;
  if (s.tables_lost == 0 || !is_output_bounded(s) || segment.partial) return false;
  const bool foreign_seq = max(s.in.committed - in.start, in.start - s.in.received) > kSmallWindow;
  if (is_out_of_reach(s, in.ack)) return foreign_seq || (is_unheard(s.window) && !is_refilled(s));
  return foreign_seq && in.ack < max<Offset>(s.out.acked - kOldestDuplicate, 0);
}

// Takes the peer's RCV.NXT, window and clock. Our ACK may have been lost with the table, so a
// segment counts even if it lies a whole window from the commit point. Returns `pass` if the
// segment is to be handled as any other.
HOLDFAST_INLINE Verdict locate_peer(Session& s, Segment& segment, Offset start, Offset ack,
                                    const World& world) {
  const Offset distance = max(s.in.committed - start, start - s.in.received);
  if (ack < 0 || is_out_of_reach(s, ack) || distance > largest_local_window(s)) {
    return Verdict::pass;
  }
  if (segment.partial) {
    // Its checksum is unknown, so it only shows where to answer, until a whole segment has come.
    if (s.out.highest_ack < 0 && ack <= s.out.sent_bound) {
      s.out.acked = s.out.sent = s.out.edge = ack;
    }
    return Verdict::pass;
  }
  if (const Offset highest = highest_reported(s, segment, ack); highest > s.out.sent_bound) {
    if (distance > kSmallWindow) return is_refilled(s) ? Verdict::out_of_window : Verdict::pass;
    if (!is_refilled(s)) {
      end(s, Reason::output_missing, world);
      make_reset(segment, segment.ack);
      return Verdict::answer;
    }
    s.out.sent_bound = highest;
    bound_lost_wl1(s);
  }
  if (s.out.highest_ack < 0) s.out.acked = s.out.sent = ack;
  if (ack < s.out.acked) return Verdict::pass;
  s.out.acked = ack;
  s.out.edge = ack + peer_window(s, segment);
  raise(s.out.sent, ack);
  raise(s.out.highest_ack, ack);
  hear_tsval(s.clock, segment, world.now);
  // The peer drops a segment whose TSval is below the one that it echoes (RFC 7323 section 5.3).
  const i64 behind = segment.tsecr - read_clock(s.clock, world.now);
  if (segment.has_timestamps && segment.tsecr.raw != 0 && behind > 0) {
    s.clock.offset += static_cast<u32>(behind);
    s.splice.ts_shift += static_cast<u32>(behind);
  }
  return Verdict::pass;
}

// Finds out whether the peer has input in flight. A keep-alive or a window probe says that it has
// none. An empty segment at RCV.NXT says so only if it is the `answer` to a probe of ours, which
// comes with an open window.
HOLDFAST_INLINE void hear_of_input(Session& s, const Segment& segment, Offset start, bool answer) {
  const bool empty = segment.span() == 0;
  const Offset rcv_nxt = in_order_end(s);
  if (empty ? start > rcv_nxt : start + segment.span() > s.in.committed) {
    if (!empty && !is_zero(s.window)) return on(s, WindowEvent::peer_idle);
    on(s, WindowEvent::peer_retrying);
    pass_lost_wl1(s);
    shut_window(s, true);
    if (s.phase == Phase::live) on(s, TimerEvent::wake);
  } else if (start == s.in.last_ack_sent - 1 ? !segment.has(kPsh | kFin)
                                             : empty && answer && start >= s.in.last_ack_sent) {
    on(s, WindowEvent::peer_idle);
  }
}

// Raises our SEQ past what a lost table may have used. Unless that is likely to be needed, a peer
// that only acknowledges is left alone, and its NAT with it. Returns whether the segment is a
// window probe that no socket would answer: uC/TCP-IP's is a duplicate ACK.
HOLDFAST_INLINE bool pass_lost_wl1_if_needed(Session& s, const Segment& segment, Offset start,
                                             Offset ack, Millis now) {
  const Offset edge = ack + peer_window(s, segment);
  const bool empty = segment.span() == 0;
  const bool probes = empty && start == s.in.last_ack_sent && ack == s.out.acked &&
                      ack == s.out.sent && edge == s.out.edge && s.asked_at == 0 &&
                      now - s.changed_at >= kLongRetryMs;
  const bool only_acknowledges = empty && start >= s.in.last_ack_sent && !probes;
  if (only_acknowledges && !is_likely_behind_wl1(s)) return false;
  // A probe lies outside our window, so nothing else takes the room that it shows for our SEQ.
  if (ack == s.out.acked) raise(s.out.edge, edge);
  const Offset floor = s.updates.floor;
  pass_lost_wl1(s);
  const bool retries = start <= s.in.committed && s.in.committed < start + segment.span();
  const bool obeys_zero = is_zero(s.window) && has_probe_byte(segment);
  if (retries && !obeys_zero && advertised_window(s, s.in.last_ack_sent) == 0) {
    pass_lost_wl1_at_once(s);
  }
  if (s.updates.floor == floor) return false;
  if (only_acknowledges && s.may_hide_input) {
    // It has ignored any pulse so far, so this segment shows nothing of its input.
    on(s, WindowEvent::doubt);
    if (s.phase == Phase::live && !is_queued(s)) on(s, TimerEvent::wake);
  } else if (s.phase == Phase::live && is_open_and_heard(s.window)) {
    reopen_window(s);
  }
  return probes;
}

// For as long as the peer's input in flight or its SND.WL1 is unknown.
HOLDFAST_INLINE void relearn(Session& s, const Segment& segment, Incoming& in, const World& world) {
  if (may_be_behind_wl1(s)) {
    in.owes_window = pass_lost_wl1_if_needed(s, segment, in.start, in.ack, world.now);
  }
  merge_paths();
  // A peer that has ignored our pulse shows its input only once output has passed its SND.WL1.
  if (!is_unheard(s.window) && (segment.span() != 0 || in.start <= s.in.received)) return;
  hear_of_input(s, segment, in.start, s.asked_at != 0 && !in.acks_more && s.phase == Phase::live);
  merge_paths();
  if (s.window == Window::zero && s.phase == Phase::live && !is_commit_due(s)) {
    reopen_window(s);
    in.owes_window = true;
  }
}

}  // namespace holdfast::protocol
