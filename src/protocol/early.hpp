// Early replies. Until a held session has its new socket, its owner can read the input copy, commit
// it, and have the filter send a short reply. This is a head start, and no second TCP: the filter
// sends nothing twice, the phase ends within a bound, and any doubt is left to a socket. See
// journal/early-replies.md.
#pragma once

#include "protocol/serve.hpp"
#include "protocol/witness.hpp"

namespace holdfast::protocol {

// The most output that may be unacknowledged (RFC 3390).
constexpr Offset kEarlyFlight = 4380;
// More uncommitted input than this is a backlog, which a socket takes better.
constexpr Offset kEarlyInput = 8192;
// The room that the peer is given past each commit, unless it had more.
constexpr Offset kEarlyWindow = 2 * kFirstWindowBytes;
// The phase lasts no longer than this, or than a quarter of the hold time.
constexpr Millis kLongestEarlyMs = 5000;

namespace early {

// Nothing about the peer is unknown, and neither end is closing.
HOLDFAST_INLINE bool is_plain(const Session& s) {
  return s.tables_lost == 0 && !s.facts.agreed.outbound && s.in.fin == kNever &&
         s.out.fin == kNever && !is_pulsed(s.window) && !is_unheard(s.window) &&
         s.reset_checks == 0 && s.in.fragment_bound == 0;
}

// Only a socket can send output again. Under the pacer, an open window would release a backlog that
// delays the other first replies. The bound counts from the first owner that took the session, so a
// series of them cannot keep it from its socket.
HOLDFAST_INLINE bool may_begin(const Session& s, const World& world) {
  return s.phase == Phase::held && is_plain(s) && s.out.acked == s.out.sent_bound &&
         world.credit == Credit::unlimited && world.abandoned == Abandoned::serve &&
         (s.early.until == 0 || world.now < s.early.until);
}

HOLDFAST_INLINE bool is_callers(const Session& s, const World& world) {
  return s.phase == Phase::early && s.owner == world.cookie && is_plain(s);
}

// The end of the input that the copy has from `input` on.
HOLDFAST_INLINE Offset copied_end(const Session& s, Offset input) {
  return covers(s.copy, input) ? s.copy.end : input;
}

// The copy has all that has arrived from `input` on, or is about to, and that is not much.
HOLDFAST_INLINE bool is_short_and_whole(const Session& s, Offset input) {
  return input >= s.in.committed && input <= s.in.received &&
         (copied_end(s, input) == s.in.received || s.copy.busy != 0) &&
         s.in.received - s.in.committed <= kEarlyInput;
}

HOLDFAST_INLINE Offset segment_bytes(const Session& s) {
  constexpr Offset kTimestampsBytes = 12;
  const Agreed& agreed = s.facts.agreed;
  const Offset mss = agreed.peer_mss != 0 ? agreed.peer_mss : 536;  // RFC 9293 section 3.7.1.
  return min<Offset>(max<Offset>(mss - (agreed.timestamps ? kTimestampsBytes : 0), 1), kFetchBytes);
}

HOLDFAST_INLINE Status vouch(Session& s, const World& world, Made& made) {
  if (!may_begin(s, world)) return Status::held;
  merge_paths();
  witness::send_first(s, world, made);
  return Status::ok;
}

HOLDFAST_INLINE bool is_vouched_for(const Session& s, const World& world) {
  return witness::has_passed(s, world) && world.now - s.early.asked_at < witness::kLifeMs;
}

// As arm(), which is left to reset a session whose position does not fit. It sends nothing, so that
// the owner can put the SEQ bands on record before the stored input is acknowledged.
HOLDFAST_INLINE void take(Session& s, const Call& call, const Errand& stored, const World& world) {
  if (!may_begin(s, world) || !is_vouched_for(s, world)) return;
  merge_paths();
  if (!is_position(call, stored) || objection(s, call, stored) != Reason::none) return;
  merge_paths();
  if (stored.output_begin > s.out.acked || !is_short_and_whole(s, call.input)) return;
  merge_paths();
  note_late_ack(s, world.now);
  merge_paths();
  set_committed(s, call.input);
  merge_paths();
  s.in.socket_rcv_nxt = call.input;
  s.splice.sent = s.out.sent;
  s.paused = false;
  s.duplicates = 0;
  if (s.early.until == 0) s.early.until = world.now + min(kLongestEarlyMs, world.hold_ms >> 2);
  raise(s.deadline, s.early.until);
  s.owner = world.cookie;
  merge_paths();
  on(s, PhaseEvent::take, world);
}

HOLDFAST_INLINE Status peek(Session& s, const Call& call, Errand& errand, const World& world) {
  if (has_flag(call, kFresh)) take(s, call, errand, world);
  merge_paths();
  if (!is_callers(s, world) || !is_short_and_whole(s, call.input)) return Status::held;
  const Offset end = min(copied_end(s, call.input), call.input + kFetchBytes);
  merge_paths();
  if (end > s.in.socket_rcv_nxt && !witness::has_passed(s, world)) {
    return witness::may_yet_pass(s, world) ? Status::pending : Status::held;
  }
  errand.length = static_cast<u16>(end - call.input);
  raise(s.in.socket_rcv_nxt, end);
  s.early.has_rung = false;
  return end < s.in.received ? Status::unfinished : Status::ok;
}

HOLDFAST_INLINE bool may_send(const Session& s, Offset start, Offset stop) {
  return start == s.out.sent && stop - start <= segment_bytes(s) && stop <= s.out.edge &&
         stop - s.out.acked <= kEarlyFlight;
}

HOLDFAST_INLINE void send(Session& s, Offset stop, Segment& segment, Millis now) {
  const Offset start = s.out.sent;
  s.out.sent = s.splice.sent = stop;
  raise(s.out.sent_bound, stop);
  start_empty(s, segment, now);
  segment.flags = kAck | kPsh;
  segment.length = static_cast<u32>(stop - start);
  acknowledge(s, segment, start, due_ack(s), now);
}

HOLDFAST_INLINE Status reply(Session& s, Call& call, const Errand& errand, const World& world,
                             Made& made) {
  if (!is_callers(s, world)) return Status::held;
  if (call.input < s.in.committed || call.input > s.in.socket_rcv_nxt) return Status::held;
  merge_paths();
  const bool sends = errand.output_end > s.out.sent;  // Otherwise it is a repeat, or only a commit.
  if (sends && !may_send(s, errand.output_begin, errand.output_end)) return Status::held;
  merge_paths();
  raise(s.in.edge, call.input + kEarlyWindow);
  const bool is_first = has_flag(call, kFresh);
  call.flags = sends ? kReplyFollows : 0;
  if (call.input > s.in.committed) {
    // The peer may have backed off, or be short of room, so the timer repeats this ACK.
    if (is_first && !is_zero(s.window)) reopen_window(s);
    merge_paths();
    call::update(s, call, world, made);
  } else if (is_first) {
    wake_peer(s, world, made);
  }
  merge_paths();
  if (errand.output_end > s.out.sent) send(s, errand.output_end, made.output, world.now);
  return Status::ok;
}

HOLDFAST_INLINE Status admit(Session& s, const Claimant& who, const Call& call, const World& world,
                             Made& made) {
  made.count = made.repeats = 0;
  made.prompts = false;
  made.output.length = 0;
  if (call.id != s.facts.id) return Status::not_found;
  if (who.service != s.service || who.store_id != s.store_id) return Status::not_yours;
  notice_lost_owner(s, world);
  return Status::ok;
}

}  // namespace early

// Serves Op::vouch, Op::peek or Op::reply. Afterwards, send `made` and free release_chunks().
HOLDFAST_INLINE void serve_early(Session& s, Op op, const Claimant& who, Call& call, Errand& errand,
                                 const World& world, Made& made) {
  call.status = early::admit(s, who, call, world, made);
  merge_paths();
  if (call.status != Status::ok) return;
  if (op == Op::vouch) {
    call.status = early::vouch(s, world, made);
    return;
  }
  call.status = op == Op::peek ? early::peek(s, call, errand, world)
                               : early::reply(s, call, errand, world, made);
  merge_paths();
  errand.acked = min(s.out.acked, s.out.highest_ack);  // After a table loss, that is all we know.
  errand.segment_bytes = static_cast<u16>(early::segment_bytes(s));
  merge_paths();
  errand.seq_bands = outgrows_seq_band(s) ? last_seq_band(s) : 0;
}

}  // namespace holdfast::protocol
