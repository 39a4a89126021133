// Entries after the table was lost. Each starts as `refilled`, from a version record, a ticket or a
// socket. Then it is armed (resume.hpp), adopted or refused, or its hold runs out.
#pragma once

#include "protocol/copy.hpp"
#include "protocol/resume.hpp"
#include "protocol/search.hpp"
#include "protocol/waiting.hpp"

namespace holdfast::protocol {

// The operations that make an entry if the flow has none.
HOLDFAST_INLINE constexpr bool makes_entry(Op op) {
  return op == Op::refill || op == Op::adopt || op == Op::refuse;
}

// Whether such a call has what refill() needs. A session of this very table that has no entry has
// ended, unless its socket says otherwise.
HOLDFAST_INLINE Status may_refill(Op op, const Call& call, const Detail& detail, u64 table_id) {
  const bool was_lost = op == Op::adopt || first_table(detail.facts) != table_id;
  if (!was_lost || call.id == 0 || detail.facts.id != call.id) return Status::not_found;
  return is_position(call, detail) ? Status::ok : Status::out_of_range;
}

// The peer's RCV.NXT is taken to be the end of the output until it says otherwise, and it may have
// been told a zero window. REQUIRES: `s` is zero.
HOLDFAST_INLINE void refill(Session& s, u8 service, const Call& call, const Detail& detail,
                            const World& world) {
  s.facts = detail.facts;
  s.facts.agreed.local_scale = min(s.facts.agreed.local_scale, kMaxScale);
  s.facts.agreed.peer_scale = min(s.facts.agreed.peer_scale, kMaxScale);
  s.later_tables = tables_between(first_table(s.facts), world.table_id);
  const u32 bands = u32{s.later_tables} + detail.seq_bands;
  s.tables_lost = static_cast<u16>(min<u32>(bands, UINT16_MAX));
  const bool input_ended = has_flag(call, kInputEnded);
  s.in.fin = input_ended ? call.input : kNever;
  s.in.committed = call.input + (input_ended ? 1 : 0);
  s.in.last_ack_sent = s.in.received = s.in.socket_rcv_nxt = s.in.offered = s.in.committed;
  if (call.reason != Reason::none) s.in.last_ack_sent = -1;  // A refused store shows nothing.
  s.in.edge = s.in.promised = s.in.committed + kSmallWindow;
  const bool output_ended = has_flag(call, kOutputEnded);
  s.out.fin = output_ended ? detail.output_end : kNever;
  s.out.sent_bound = detail.output_end + (output_ended ? 1 : 0);
  s.out.acked = s.out.sent = s.out.edge = s.out.sent_bound;
  if (call.reason != Reason::none) plan_search(s, detail.output_begin);
  merge_paths();
  s.out.highest_ack = s.updates.open_seq = -1;
  bound_lost_wl1(s);
  s.clock.last = detail.ts_now;
  set_clock(s.clock, detail.ts_now, world.now);
  s.born_at = s.changed_at = s.held_at = s.in.waiting_since = world.now;
  s.deadline = world.now + world.hold_ms;
  s.splice.ifindex = call.ifindex;
  s.path.mark = detail.mark;
  s.path.hop_limit = detail.hop_limit;
  s.service = service;
  s.store_id = detail.store_id;
  s.phase = has_flag(call, kFresh) ? Phase::refilled_unsaved : Phase::refilled;
  s.has_versions = has_flag(call, kVersioned);
  s.window = Window::zero_unheard;
  s.zero_at = world.now - kReorderMs;  // The lost table may just have sent one.
  s.may_hide_input = true;
  presume_wait(s, call, detail, world);
  merge_paths();
  note_dropped_input(s, s.wait.began_at, world.now);
}

// The session had finished. Its peer may have missed the ACK for its FIN, and behind a zero window
// may never repeat that FIN. A few slow ACKs are enough, and leave the link to the recovery.
HOLDFAST_INLINE void refill_as_finished(Session& s, const World& world) {
  end(s, Reason::finished, world);
  on(s, TimerEvent::done);
}

// Takes input as if it had just arrived, but with no word of the peer's window or clock. If the job
// has a length, call finish_copy() afterwards.
HOLDFAST_INLINE Status deposit(Session& s, const Call& call, CopyJob& job, ChunkRange& freed,
                               Millis now) {
  job = {};
  if (call.id != s.facts.id) return Status::not_found;
  if (!is_refilled(s)) return Status::not_yours;
  if (!is_offset(call.input) || call.length > kFetchBytes || call.input + call.length > s.in.fin) {
    return Status::out_of_range;
  }
  job = plan_copy(s, call.input, call.length, freed);
  raise(s.in.received, call.input + call.length);
  raise(s.in.promised, s.in.received + kSmallWindow);
  s.in.waiting_since = now - kLongRetryMs;  // How long is not known.
  return Status::ok;
}

// Whether a socket of this session can have these counters.
HOLDFAST_INLINE bool is_socket(const Session& s, const Call& call, const Detail& socket) {
  if (!is_offset(socket.received)) return false;
  const Offset end = has_flag(call, kInputEnded) ? call.input : kNever;
  const Offset fin = s.in.committed > s.in.fin ? s.in.fin : end;
  const Offset data = socket.received - (has_flag(call, kFinReceived) ? 1 : 0);
  if (data < max(call.input, min(s.in.committed, fin))) return false;
  return (fin == kNever || (data == fin && end >= fin)) && is_offset(call.input) &&
         is_offset(socket.acked) && is_offset(socket.sent) && is_offset(socket.sent_bound) &&
         socket.acked <= socket.sent;
}

// Whether the peer of a socket that outlived the table is waiting for nothing. It is then sent
// nothing, since a NAT that has forgotten an idle flow would answer with a RST. Only the owner can
// know that the lost table was not repeating a reopening. REQUIRES: the entry is still refilled.
HOLDFAST_INLINE bool is_at_rest(const Session& s, const Call& call, const Detail& socket,
                                const World& world) {
  const bool was_answered = s.out.highest_ack >= 0 || s.zero_at >= s.born_at;
  const u16 unusual = kInputEnded | kFinReceived | kShutDown | kPaused;
  // A table that came and went unknown to the owner may have sent a zero window.
  const bool is_next = s.later_tables == socket.calm.tables + 1;
  return socket.calm.seconds * Millis{1000} >= world.hold_ms && is_next && !was_answered &&
         (call.flags & unusual) == 0 && socket.received == call.input &&
         s.in.received <= call.input && socket.acked >= max(socket.sent, socket.sent_bound) &&
         socket.peer_window != 0 && !is_isn_in_doubt(s.facts) && call.age_ms == 0;
}

// Such a peer has had the socket's window, and no zero since. So neither the adoption nor a later
// splice has anything to tell it.
HOLDFAST_INLINE void keep_at_rest(Session& s) {
  on(s, WindowEvent::reopen);
  on(s, WindowEvent::confirmed);
  s.in.offered = s.in.edge;
  s.zero_at = 0;
}

// Release 0.5.0 left such a session `reopened_unheard`, with no timer.
HOLDFAST_INLINE void convert_rest(Session& s) {
  if (s.phase == Phase::live && !was_resumed(s) && s.window == Window::reopened_unheard &&
      s.timer == Timer::none && !s.paused) {
    keep_at_rest(s);
  }
}

// Gives a refilled entry to the socket that outlived the table. Nothing has reached that socket
// since, so its own counters are exact. The entry keeps what it has told the peer meanwhile.
HOLDFAST_INLINE void adopt(Session& s, const Claimant& who, const Call& call, Detail& socket,
                           const World& world) {
  const Detail::Link& link = socket.splice;
  const bool at_rest = is_at_rest(s, call, socket, world);
  socket.calm.tables = s.later_tables;
  // The socket has missed any window that the peer has shown to the entry.
  const Offset shown = s.out.highest_ack >= 0 ? s.out.edge : 0;
  merge_paths();
  if (has_flag(call, kInputEnded)) s.in.fin = call.input;
  raise(s.in.committed, call.input + (has_flag(call, kInputEnded) ? 1 : 0));
  s.in.last_ack_sent = s.in.offered = s.in.committed;
  s.in.socket_rcv_nxt = socket.received;
  // What only the entry has seen will look new when the peer sends it again.
  date_hole(s, s.in.received, s.in.waiting_since, socket.received);
  merge_paths();
  raise(s.in.received, max(socket.received, s.in.committed));
  if (has_flag(call, kFinReceived)) {
    s.in.fin = socket.received - 1;
  } else if (s.in.committed <= s.in.fin) {
    s.in.fin = kNever;  // Only the entry has seen it, so the peer has to send it again.
  }
  s.in.edge = socket.received + socket.window;
  raise(s.in.promised, max(s.in.edge, s.in.offered));
  s.paused = has_flag(call, kPaused);
  s.shut_down = has_flag(call, kShutDown);
  s.out.fin = s.shut_down ? socket.output_end : kNever;
  s.out.acked = s.out.highest_ack = socket.acked;
  s.out.sent = socket.sent;
  s.out.sent_bound = max(socket.sent_bound, socket.sent);
  s.out.edge = max(socket.acked + socket.peer_window, max(socket.sent, shown));
  s.lacks_window = socket.peer_window == 0;
  bound_lost_wl1(s);
  s.splice = {.input_start = link.input_start,
              .output_start = link.output_start,
              .sent = socket.sent,
              .resent = socket.sent,
              // With output in flight or room for more, a new ACK will set it.
              .wl1 = socket.acked == socket.sent && socket.peer_window < s.facts.agreed.peer_mss
                         ? kNever
                         : 0,
              .seq_shift = link.seq_shift,
              .ts_shift = link.ts_shift,
              .ifindex = link.ifindex,
              .scale = link.scale};
  if (socket.ts_now - s.clock.last > 0) s.clock.last = socket.ts_now;
  set_clock(s.clock, socket.ts_now, world.now);
  // The entry may have learnt of the shift from the peer.
  s.shifted = (link.shifted != 0 || s.shifted) && !has_flag(call, kUnprotected);
  own(s, who, link.cookie, world);
  on(s, has_flag(call, kUnprotected) ? PhaseEvent::adopt_plain : PhaseEvent::adopt, world);
  s.deadline = 0;
  note_dropped_input(s, s.wait.began_at, world.now);
  if (at_rest) leave_unasked(s, world.now);
  merge_paths();
  // The lost table can have shut the window only for a stalled commit, or before the splice.
  const bool spliced = link.seq_shift != 0 || link.ts_shift != 0;
  const bool may_be_zero =
      socket.received > s.in.committed || (spliced && socket.received == link.input_start);
  // The adoption has committed what the peer was retrying, so no commit will follow to reopen.
  if (s.window == Window::zero_retrying && s.in.received <= s.in.committed) {
    on(s, WindowEvent::peer_idle);
  }
  if (may_be_zero && !at_rest) return;
  s.may_hide_input = false;
  if (at_rest) return keep_at_rest(s);
  if (s.window == Window::zero_unheard) on(s, WindowEvent::no_answer);
}

}  // namespace holdfast::protocol
