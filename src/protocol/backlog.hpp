// A backlog is input that we have kept in the peer's own buffer, by a late ACK, a shut window or a
// dropped segment. It is older than it looks, so deadlines and later connections wait until the
// peer's TCP has shown that none is left. See journal/peers-backlog.md.
#pragma once

#include "protocol/clock.hpp"
#include "protocol/copy.hpp"
#include "protocol/queue.hpp"
#include "protocol/window.hpp"

namespace holdfast::protocol {

// The shortest retransmission timeout, after which a sender keeps even a small write back.
constexpr Millis kLateAckMs = 200;
// Nothing waits any longer for a peer that has been asked for this long and shows nothing,
constexpr Millis kSilentBacklogMs = 3000;
// or for one that has had room for this long.
constexpr Millis kLongestBacklogMs = 30'000;
// A peer that is always ahead of us is still no further ahead than its send buffer.
constexpr Offset kUpstreamsBuffer = Offset{8} << 20;
constexpr Offset kTerminalsBuffer = Offset{4} << 20;
constexpr Millis kLongestTripMs = 1000;  // From a probe to its answer.
constexpr Millis kClockTickMs = 20;      // The filter's clock can be this far behind another.
// A prompt ACK only adds its wait to each round trip, and a send buffer drains in a few of those.
constexpr Millis kMostRounds = 32;
constexpr u32 kLongestWrite = 16'384;  // More than this between two PSH flags is bulk.
// So many signs that are no proof by themselves end a backlog.
constexpr u8 kSignsOfEnd = 2;
// A shorter stall may keep back too little of a steady flow for its flights to shrink afterwards.
constexpr Millis kShortStallMs = 1500;

// The end of the input that can be read without a retransmission.
HOLDFAST_INLINE Offset gapless_end(const Session& s) {
  const Offset in_order = in_order_end(s);
  return covers(s.copy, in_order) ? s.copy.end : in_order;
}

HOLDFAST_INLINE bool has_backlog(const Session& s, Millis now) {
  return s.backlog.since != 0 && now - s.backlog.freed_at < kLongestBacklogMs &&
         now - s.backlog.asked_at < kSilentBacklogMs;
}

// Any ACK that waits for a sync can stop an upstream, by Nagle's rule or its congestion window.
HOLDFAST_INLINE bool is_ack_late(const Session& s, Millis now) {
  return s.in.received > s.in.last_ack_sent &&
         (s.facts.agreed.outbound || now - s.in.waiting_since >= kLateAckMs);
}

// How far behind plain TCP the input can be for the ACK that now waits, or kNever if it is stalled.
HOLDFAST_INLINE Millis lag_of_ack(const Session& s, Millis now) {
  const Millis wait = now - s.in.waiting_since;
  return wait >= kLateAckMs ? kNever : kMostRounds * (wait + 2);
}

// The segment that has ended a backlog is the last of it. That is copied outside the session's
// lock, if at all, so for a moment it has arrived and nothing else shows it.
HOLDFAST_INLINE bool is_landing(const Backlog& b, Offset end, Millis now) {
  return b.signs >= kSignsOfEnd && end < b.sent && now - b.freed_at < kSilentBacklogMs;
}

// The peer may still have input that it wrote at this time or later. Zero if it has none.
HOLDFAST_INLINE Millis hidden_since(const Session& s, Millis now) {
  if (s.phase == Phase::ended || s.phase == Phase::unprotected) return 0;
  const Offset end = gapless_end(s);
  if (end >= s.in.fin) return 0;
  if (is_landing(s.backlog, end, now)) return s.backlog.began_at;
  merge_paths();
  const bool awaits_us = end > s.in.committed || is_held(s);  // And not a segment that was lost.
  const Millis waited_since = awaits_us && is_ack_late(s, now) ? s.in.waiting_since : 0;
  merge_paths();
  if (!has_backlog(s, now)) return waited_since;
  return max(s.backlog.since, (waited_since != 0 ? waited_since : now) - s.backlog.lag);
}

// The time for a backlog has run out while the peer ignored our probes, or was still sending.
HOLDFAST_INLINE bool is_given_up(const Session& s, Millis now) {
  const Backlog& b = s.backlog;
  if (b.since == 0 || has_backlog(s, now) || b.next_ask_at == kNever || b.lag != kNever)
    return false;
  return b.asked_at != kNever || b.input_at - b.freed_at >= kLongestBacklogMs - kSilentBacklogMs;
}

HOLDFAST_INLINE bool is_date_kept(const Session& s, Millis now) {
  return s.in.committed < s.backlog.unheard_end || now < s.backlog.doubted_until;
}

// The date of such a backlog, until the peer has run dry and its input is committed. Or zero.
HOLDFAST_INLINE Millis unheard_since(const Session& s, Millis now) {
  const Backlog& b = s.backlog;
  if (s.phase == Phase::ended || s.in.committed >= s.in.fin) return 0;
  // Its address would otherwise be marked for as long as it stays idle.
  if (b.awaits_writer && !s.facts.agreed.outbound && now - b.input_at >= kLongestBacklogMs)
    return 0;
  merge_paths();
  if (is_date_kept(s, now)) return b.unheard_since;
  return is_given_up(s, now) ? b.since : 0;
}

// A sender leaves unused any room for less than a segment, and here no more is coming.
HOLDFAST_INLINE Offset least_room(const Session& s) {
  return keeps_edge(s) ? s.facts.agreed.peer_mss : 1;
}

namespace backlog {

HOLDFAST_INLINE void end(Session& s, Offset stop, Millis now) {
  s.backlog.since = 0;
  s.backlog.sent = stop;
  s.backlog.freed_at = now;
  s.backlog.usual_bytes = s.backlog.mean_bytes;
}

HOLDFAST_INLINE void forget_flights(Backlog& b) {
  b.flight_from = b.longest_flight = 0;
  b.has_slack = b.had_slack = b.is_crowded = false;
}

HOLDFAST_INLINE void give_up(Session& s, Millis now) {
  Backlog& b = s.backlog;
  if (!is_date_kept(s, now)) b.unheard_since = b.since;
  b.unheard_end = kNever;
}

// A flight of several short writes is proof only from a sender that has been seen to merge them
// while it had more. Any other upstream is no longer waited for, but what passes it is marked,
// until it falls silent or a backlog from such a stall must have drained.
HOLDFAST_INLINE void doubt_short_writes(Session& s, Millis now) {
  Backlog& b = s.backlog;
  if (!s.facts.agreed.outbound || !b.is_crowded || 2 * b.write_bytes < b.merged_bytes) return;
  if (!is_date_kept(s, now)) b.unheard_since = b.since;
  merge_paths();
  const Millis stall = b.freed_at - max(b.since, s.born_at);
  raise(b.doubted_until, now + min(kMostRounds * stall, kLongestBacklogMs));
}

HOLDFAST_INLINE void expire(Session& s, Millis now) {
  Backlog& b = s.backlog;
  if (b.since == 0 || has_backlog(s, now)) return;
  if (is_given_up(s, now)) give_up(s, now);
  end(s, s.in.received, now);
  merge_paths();
}

HOLDFAST_INLINE void begin(Session& s, Millis since, Millis now, Millis lag = kNever) {
  Backlog& b = s.backlog;
  expire(s, now);
  if (b.since != 0) {
    if (b.lag == kNever) return;
    if (lag != kNever) {
      b.lag = max(b.lag - (b.lag >> 6), lag);  // One slow sync is forgotten in time.
      return;
    }
    since = min(since, max(b.since, since - b.lag));  // A stall takes over from prompt ACKs.
    b.usual_bytes = b.mean_bytes;
  }
  merge_paths();
  b.lag = lag;
  b.since = max<Millis>(since, 1);
  if (b.began_at == 0) b.began_at = b.since;
  b.freed_at = b.marked_at = now;
  b.sent = b.mark = s.in.received;
  b.asked_at = kNever;
  b.next_ask_at = 0;
  b.signs = b.asks = 0;
  b.merged_bytes = 0;
  b.has_grown = false;
  forget_flights(b);
  b.was_told = true;
}

HOLDFAST_INLINE void count_input(Session& s, Millis now) {
  Backlog& b = s.backlog;
  if (s.in.received - b.mark < (s.facts.agreed.outbound ? kUpstreamsBuffer : kTerminalsBuffer)) {
    return;
  }
  b.since = b.marked_at;
  b.mark = s.in.received;
  b.marked_at = now;
}

// A sender that has more keeps its congestion window full. That grows after a stall, and shrinks
// only at a loss. Its flight is all that it sent before it had a later segment of ours than the ACK
// at `flight_from`.
HOLDFAST_INLINE void weigh_flight(Session& s, const Segment& segment, Offset start, Millis now) {
  Backlog& b = s.backlog;
  if (b.flight_from == 0 || segment.tsecr - b.flight_tsval <= 0) return;
  const u32 flight = static_cast<u32>(min<Offset>(start - b.flight_from, kUpstreamsBuffer));
  const u32 write = b.mean_bytes + (b.mean_bytes >> 1);
  const u32 margin = flight >> (3 + ((static_cast<u64>(now - b.freed_at) >> 12) & 7));
  const bool is_first = b.longest_flight == 0;
  if (!is_first && flight > b.longest_flight + margin + write) b.has_grown = true;
  merge_paths();
  // A steady sender's flights are all alike, but so are those of a backlog that fills its window.
  const bool is_steady =
      !is_first && !b.has_grown && b.freed_at - max(b.since, s.born_at) < kShortStallMs;
  merge_paths();
  const bool has_slack = flight <= write || flight + margin + write < b.longest_flight || is_steady;
  b.has_slack = has_slack && b.had_slack;
  b.had_slack = has_slack;
  b.is_crowded = flight > write;
  b.longest_flight = max(b.longest_flight, flight);
  b.flight_from = 0;
}

// Whether that input left its sender's buffer empty. One that has more sends no short segment while
// it has room (RFC 9293 section 3.8.6.2.1). But Linux sends the end of each packet buffer as it is,
// so all since the last PSH must not look like several writes. That test eases with time, since the
// peer may only have become busier. And a backlog can consist of short segments, as with MSG_EOR,
// so after a stall they count only while the flights have slack, if timestamps can show that.
HOLDFAST_INLINE void weigh_input(Session& s, const Segment& segment, Offset start, Millis now) {
  constexpr u32 kSmallestMss = 1200;  // Of a path that can carry IPv6.
  constexpr u32 kOptionBytes = 40;
  Backlog& b = s.backlog;
  const u32 limit =
      min<u32>(s.facts.agreed.peer_mss - (s.facts.agreed.peer_mss >> 3), kSmallestMss);
  const u32 usual = b.usual_bytes != 0 ? b.usual_bytes : limit >> 2;
  const u64 doublings = 1 + ((static_cast<u64>(now - b.freed_at) >> 12) & 7);
  const u32 length = b.write_bytes;
  const bool needs_slack = b.lag == kNever && segment.has_timestamps;
  const u16 merged = min(b.write_bytes, b.mean_bytes);
  if (merged > 2 * usual) raise(b.merged_bytes, merged);
  merge_paths();
  if (needs_slack) weigh_flight(s, segment, start, now);
  merge_paths();
  if (length > usual << doublings || length == kLongestWrite ||
      start + segment.length + limit > s.in.offered) {
    b.signs = 0;
    return;
  }
  merge_paths();
  if (!segment.has(kPsh) || (needs_slack && !b.has_slack)) return;
  const u32 full = b.full_bytes;
  const bool is_short = length < limit || (length <= usual + (usual >> 3) &&
                                           length + kOptionBytes < s.facts.agreed.peer_mss);
  if (full != 0 ? length % full != 0 : is_short) ++b.signs;
}

// A sender that has room and nothing in flight keeps nothing back. An answer to a probe does not
// prove that the ACK and the window ahead of that probe have arrived. Without an echo, it may even
// answer a probe from before that ACK.
//
// A long backlog may have filled the send buffer and blocked its writer. Linux then ends it with a
// full segment, and that peer counts as silent. Any other upstream is unheard until it goes on.
HOLDFAST_INLINE void weigh_silence(Session& s, bool acks_more, bool is_stale, Millis now) {
  Backlog& b = s.backlog;
  if (s.in.received != s.in.last_ack_sent || s.in.offered - s.in.received < least_room(s)) return;
  const bool may_be_blocked = b.lag == kNever && s.in.received - b.mark > kLongestWrite;
  const bool is_first = s.facts.agreed.outbound && b.unheard_end != kNever;
  if (may_be_blocked && (b.ends_full || is_first)) b.awaits_writer = true;
  merge_paths();
  if (may_be_blocked && b.ends_full) return;
  merge_paths();
  const bool answers = !acks_more && (b.asks != 0 || (is_waking(s) && s.repeats != 0));
  // The ACK of a reply will do, since Linux answers only one probe in half a second.
  const bool confirms = answers || acks_more;
  if (b.was_told && (s.window == Window::open || (confirms && s.out.acked >= s.updates.floor))) {
    b.signs = kSignsOfEnd;
  } else if (answers && (b.was_told || (!is_stale && now >= b.old_answers_until))) {
    ++b.signs;
  }
}

}  // namespace backlog

// Call it before the commit point moves.
HOLDFAST_INLINE void note_late_ack(Session& s, Millis now) {
  if (is_ack_late(s, now)) backlog::begin(s, s.in.waiting_since, now, lag_of_ack(s, now));
  s.backlog.told_from = s.out.sent;
  merge_paths();
}

// The filter may have dropped what the peer has sent since then. Its retransmission would look like
// new input, so nothing counts until the peer has shown its SND.NXT.
HOLDFAST_INLINE void note_dropped_input(Session& s, Millis since, Millis now) {
  backlog::begin(s, since, now);
  raise(s.backlog.freed_at, now);
  s.backlog.sent = s.backlog.asked_at = kNever;
  s.backlog.next_ask_at = s.backlog.signs = 0;
}

// A NAT that has forgotten an idle flow would answer a probe with a RST. So its peer is not asked,
// and gets the same time to send again by itself.
HOLDFAST_INLINE void leave_unasked(Session& s, Millis now) {
  s.backlog.asked_at = now;
  s.backlog.next_ask_at = kNever;
}

// While the table is frozen, the daemon has to hear of such a peer's input.
HOLDFAST_INLINE bool may_be_left_unasked(const Session& s, Millis now) {
  return s.backlog.next_ask_at == kNever || now - s.in.waiting_since >= kLongestBacklogMs / 2;
}

// The table has stood frozen since then.
HOLDFAST_INLINE void note_move(Session& s, Millis frozen_at, Millis now) {
  const bool has_rested = s.backlog.next_ask_at == kNever && s.in.waiting_since <= s.born_at;
  const bool is_idle =
      (has_rested || now - max(s.in.waiting_since, s.born_at) >= kLongestBacklogMs) &&
      (!has_backlog(s, now) || s.backlog.next_ask_at == kNever);
  note_dropped_input(s, is_ack_late(s, now) ? s.in.waiting_since : frozen_at, now);
  if (is_idle) leave_unasked(s, now);
}

// For a segment to the peer that offers room up to `edge`, before Input::last_ack_sent moves.
HOLDFAST_INLINE void note_room(Session& s, Offset seq, Offset ack, Offset edge, Millis now) {
  Backlog& b = s.backlog;
  const Seq last_tsval = b.last_tsval;
  b.last_tsval = s.clock.last;
  backlog::expire(s, now);
  if (is_zero(s.window) ||
      ((s.facts.agreed.outbound || keeps_edge(s)) && edge - s.in.received < least_room(s))) {
    backlog::begin(s, s.in.received > s.in.last_ack_sent ? s.in.waiting_since : now, now);
    b.freed_at = b.asked_at = b.told_from = kNever;
  } else if (b.since != 0 && (b.freed_at == kNever || ack > s.in.last_ack_sent)) {
    b.freed_at = min(b.freed_at, now);
    if (seq > b.told_from || b.told_from == kNever) b.told_from = s.out.sent_bound;
    // An echo of this very segment will do, unless an earlier one had the same TSval.
    b.told_tsval = s.clock.last == last_tsval ? s.clock.last : s.clock.last - 1;
    if (b.flight_from == 0 || b.flight_tsval == s.clock.last) {
      b.flight_from = ack;
      b.flight_tsval = s.clock.last;
    }
    b.old_answers_until = b.probed_at + kLongestTripMs;
    b.was_told = false;
    b.asked_at = kNever;
    b.next_ask_at = b.asks = 0;
  }
}

// The peer had sent all below `sent` at that time, and the input is whole only up to `whole`. The
// retransmission of the rest is going to look like new input.
HOLDFAST_INLINE void date_hole(Session& s, Offset sent, Millis time, Offset whole) {
  if (sent <= whole || s.hole.shown_end > whole) return;
  s.hole.shown_end = sent;
  s.hole.shown_at = time;
}

// For an acceptable segment from the peer, before Input::received grows.
HOLDFAST_INLINE void hear_of_backlog(Session& s, const Segment& segment, Offset start, Offset ack,
                                     bool acks_more, const World& world) {
  constexpr u32 kLeastFull = 256;
  Backlog& b = s.backlog;
  if (world.piece_bytes != 0 && segment.length > world.piece_bytes) {
    b.full_bytes = world.piece_bytes;
  } else if (!segment.has(kPsh) && segment.length >= max<u32>(kLeastFull, b.full_bytes)) {
    b.full_bytes = static_cast<u16>(segment.length);
  }
  merge_paths();
  if (segment.length != 0) {
    const u32 length = min<u32>((b.was_pushed ? 0 : b.write_bytes) + segment.length, kLongestWrite);
    b.write_bytes = static_cast<u16>(length);
    b.was_pushed = segment.has(kPsh);
    const u32 mean = b.mean_bytes == 0 ? length : (7 * b.mean_bytes + length) >> 3;
    // A stall may come before any backlog has ended.
    if (b.was_pushed && b.mean_bytes == 0 && length > kLeastFull) b.usual_bytes = b.write_bytes;
    if (b.was_pushed) b.mean_bytes = static_cast<u16>(mean);
  }
  merge_paths();
  backlog::expire(s, world.now);
  merge_paths();
  if (segment.length != 0) {
    b.input_at = world.now;
    b.awaits_writer = false;
    b.ends_full = b.full_bytes != 0 && segment.length % b.full_bytes == 0;
  }
  merge_paths();
  // A peer that was unheard has yet to run dry. One whose FIN lies beyond a hole may dial again
  // before it has filled that.
  if ((b.unheard_end == kNever && !b.awaits_writer) ||
      (segment.has(kFin) && start > gapless_end(s))) {
    const bool was_told = b.was_told;
    backlog::begin(s, world.now, world.now);
    if (b.unheard_end == kNever) b.was_told = was_told;  // It may still lack our ACK.
  }
  merge_paths();
  if (b.since == 0 || b.freed_at == kNever) return;
  backlog::count_input(s, world.now);
  merge_paths();
  if (ack > b.told_from || (segment.has_timestamps && segment.tsecr - b.told_tsval > 0)) {
    b.was_told = true;
  }
  merge_paths();
  const bool empty = segment.span() == 0;
  if (empty && start >= s.in.received && (b.sent == kNever || start > b.sent)) b.sent = start;
  merge_paths();
  if (!empty || start > gapless_end(s)) {  // It is there, and has more.
    b.asked_at = kNever;
    if (b.next_ask_at == kNever) b.next_ask_at = 0;
  }
  merge_paths();
  if (start != s.in.received || start < b.sent || start > gapless_end(s)) {
    if (!empty) backlog::forget_flights(b);
    return;
  }
  merge_paths();
  if (segment.span() == 0) {
    const bool is_stale = segment.has_timestamps && segment.tsecr - b.told_tsval < 0;
    backlog::weigh_silence(s, acks_more, is_stale, world.now);
  } else {
    backlog::weigh_input(s, segment, start, world.now);
  }
  merge_paths();
  if (b.signs < kSignsOfEnd) return;
  if (b.awaits_writer) backlog::give_up(s, world.now);
  merge_paths();
  if (empty) {
    b.doubted_until = 0;
  } else {
    backlog::doubt_short_writes(s, world.now);
  }
  merge_paths();
  backlog::end(s, start + segment.length, world.now);
  if (!b.awaits_writer) b.unheard_end = min(b.unheard_end, b.sent);
}

// Our zero window has answered an idle peer's keep-alive, and no owner is there to reopen it. The
// peer can show nothing, so it counts as silent unless it goes on probing.
HOLDFAST_INLINE bool is_shut_while_idle(const Session& s) {
  return s.phase == Phase::held && is_zero(s.window) && s.in.received <= s.in.committed &&
         !s.may_hide_input;
}

// Whether the answer to a probe could show anything now.
HOLDFAST_INLINE bool is_worth_asking(const Session& s, Millis now) {
  const Backlog& b = s.backlog;
  if (is_shut_while_idle(s)) return has_backlog(s, now) && b.asked_at == kNever;
  merge_paths();
  return has_backlog(s, now) && b.freed_at != kNever && !is_zero(s.window) &&
         now >= b.next_ask_at && (b.sent == kNever || gapless_end(s) <= s.in.committed);
}

// Returns whether a probe is to leave. Linux answers only one in half a second, so none is spent
// while the ACK for our output is going to say as much, or while our own ACK still lacks a byte.
HOLDFAST_INLINE bool note_asked(Session& s, Millis now) {
  constexpr Millis kFirstGap = 12;
  constexpr u8 kDoublings = 4;
  Backlog& b = s.backlog;
  b.asked_at = min(b.asked_at, now);
  if (is_zero(s.window)) return false;
  const bool is_overdue = now - b.asked_at >= kLateAckMs;
  const bool needs_empty_segment = b.sent == kNever && is_overdue;
  if ((has_output_on_its_way(s) && !needs_empty_segment) || (s.keeps_last_byte && !is_overdue)) {
    b.next_ask_at = now + kFirstGap;
    return false;
  }
  b.asks = min<u8>(b.asks + 1, kDoublings);
  b.next_ask_at = now + (kFirstGap << b.asks);
  if (s.clock.last == b.told_tsval) s.clock.last = s.clock.last + 1;  // So that its echo tells.
  return true;
}

}  // namespace holdfast::protocol
