// One call, applied to the session that it names.
#pragma once

#include "protocol/copy.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/late_answer.hpp"
#include "protocol/restore.hpp"
#include "protocol/tick.hpp"

namespace holdfast::protocol {

namespace call {

// With output in flight, or no room for a whole segment, a reply might not leave at once.
HOLDFAST_INLINE bool can_reply_at_once(const Session& s) {
  return s.splice.sent == s.out.sent && s.out.acked == s.out.sent &&
         s.out.edge > s.out.sent + s.facts.agreed.peer_mss;
}

// After a higher SEQ, the peer would not take its window.
HOLDFAST_INLINE bool can_reply_carry_ack(const Session& s) {
  return can_reply_at_once(s) && !is_seq_ahead(s);
}

// Whether one segment can reopen the window and acknowledge all the input. See announce() for the
// peers that need the window first.
HOLDFAST_INLINE bool takes_window_with_ack(const Session& s) {
  return (s.kin == Kin::linux_like || ignores_zero_window(s)) && s.persists == 0 &&
         s.in.received == s.in.committed && s.tables_lost == 0;
}

// Moves the commit point forward. Returns whether the peer is to be told now.
HOLDFAST_INLINE bool commit(Session& s, Offset offset, bool reply_follows, Millis now) {
  note_late_ack(s, now);
  set_committed(s, offset);
  s.may_hide_input = false;  // An ACK that moves clears the peer's count of retries.
  // A peer that is still retrying after a stall has to get its next zero window at once.
  if (!is_zero(s.window)) s.in.waiting_since = now;
  s.filled_hole =
      s.filled_hole && !is_zero(s.window) && offset < min(s.in.socket_rcv_nxt, s.in.fin);
  if (s.filled_hole) return false;
  return !(reply_follows && can_reply_carry_ack(s)) || is_zero(s.window) ||
         (s.duplicates != 0 && offset == s.in.socket_rcv_nxt);
}

HOLDFAST_INLINE Status update(Session& s, const Call& call, const World& world, Made& made) {
  const Offset fin = has_flag(call, kInputEnded) ? 1 : 0;
  if (call.input < 0 || call.input > readable_end(s) - fin) return Status::out_of_range;
  s.shut_down = s.shut_down || has_flag(call, kShutDown);
  const bool gains_room = s.paused && !has_flag(call, kPaused) && !is_zero(s.window) &&
                          s.in.offered - s.in.last_ack_sent < kSmallWindow;
  s.paused = has_flag(call, kPaused);
  if (gains_room) reopen_window(s);
  const bool commits = call.input + fin > s.in.committed;
  if (commits && fin != 0) s.in.fin = call.input;
  const bool acks =
      commits && commit(s, call.input + fin, has_flag(call, kReplyFollows), world.now);
  if (!acks && !gains_room) return Status::ok;
  merge_paths();
  // In a large recovery, the ACK for input from the outage waits its turn. A window that is shut
  // later is shut for a stalled commit, and reopens at once.
  if (may_postpone(s, world) && (is_queued(s) || s.in.last_ack_sent < s.splice.input_start)) {
    on(s, QueueEvent::postponed);
    if (!has_flag(call, kReplyFollows) && !is_commit_due(s) &&
        s.splice.sent == s.splice.output_start) {
      on(s, QueueEvent::no_reply);
    }
    return Status::ok;
  }
  merge_paths();
  if (s.window == Window::zero && s.in.fin == kNever && s.duplicates == 0 &&
      takes_window_with_ack(s)) {
    reopen_window(s);
    merge_paths();
    // Linux takes a window with any ACK that moves, whatever its SEQ. The timer repeats both if the
    // reply is lost or never comes, or if the peer is another stack after all.
    const bool takes_seq = !is_seq_ahead(s) || s.kin == Kin::linux_like;
    if (has_flag(call, kReplyFollows) && can_reply_at_once(s) && takes_seq) return Status::ok;
  }
  merge_paths();
  announce(s, made, world.now);
  if (s.in.committed == s.in.socket_rcv_nxt) {  // The socket's duplicate ACKs now show the hole.
    made.repeats = s.duplicates;
    s.duplicates = 0;
  }
  finish_if_done(s, world);
  return Status::ok;
}

HOLDFAST_INLINE Status close(Session& s, const World& world, Made& made) {
  // The socket may have had the last ACK in a fragment, which only it could check.
  if (s.out.highest_ack > s.out.fin) s.out.acked = s.out.sent = s.out.highest_ack;
  if (!is_output_finished(s)) return Status::unfinished;
  s.keeps_last_byte = false;
  if (s.in.committed == s.in.fin) ++s.in.committed;
  raise(s.in.received, s.in.committed);
  if (s.in.committed > s.in.last_ack_sent) announce(s, made, world.now);
  end(s, Reason::finished, world);
  return Status::ok;
}

HOLDFAST_INLINE Status reset(Session& s, Reason reason, const World& world, Made& made) {
  if (reason == Reason::reset_by_peer && is_refilled(s)) {
    end(s, reason, world);
    return Status::ok;
  }
  const bool is_ours = reason > Reason::reset_by_peer && without_cause(reason) <= Reason::rebooted;
  end(s, is_ours ? reason : Reason::aborted, world);
  if (reason != Reason::rebooted) announce_reset(s, made);  // Those are left to the timer's pace.
  return Status::ok;
}

HOLDFAST_INLINE Status by_owner(Session& s, Op op, const Claimant& who, const Call& call,
                                Detail& detail, const World& world, Made& made) {
  if (op == Op::adopt && is_refilled(s)) {
    if (!is_socket(s, call, detail)) return Status::out_of_range;
    adopt(s, who, call, detail, world);
    if (s.phase == Phase::unprotected) return Status::ok;
  }
  const bool owns = s.owner == world.cookie;
  const bool is_free = s.phase == Phase::held || is_refilled(s);
  if ((op == Op::abort && (owns || is_free)) ||
      (op == Op::refuse && (is_free || (owns && is_held(s))))) {
    return reset(s, call.reason, world, made);
  }
  // The owner of a refilled session has yet to adopt it, as if it had no entry.
  if (is_refilled(s)) return Status::not_found;
  if (!owns || op == Op::refuse) return Status::not_yours;
  if (op == Op::let_go) {
    if (s.splice.cookie == static_cast<u64>(call.input)) on(s, PhaseEvent::socket_lost, world);
    return Status::ok;
  }
  if (op == Op::settle && s.phase == Phase::armed) local::offer_syn(s, made, world);
  if (s.phase != Phase::live) return op == Op::settle && !is_free ? Status::pending : Status::held;
  if (op == Op::settle && has_flag(call, kMayRedo) && local::was_crossed(s)) {
    on(s, PhaseEvent::socket_lost, world);
    return Status::unfinished;
  }
  merge_paths();
  switch (op) {
    case Op::update:
      return update(s, call, world, made);
    case Op::close:
      return close(s, world, made);
    case Op::settle:
    case Op::adopt:
      s.store_id = who.store_id;
      wake_peer(s, world, made);
      return Status::ok;
    case Op::fetch:
      return covers(s.copy, call.input) && call.input < s.splice.input_start ? Status::ok
                                                                             : Status::out_of_range;
    default:
      return Status::malformed;
  }
}

// A socket sends what was deferred as soon as any ACK arrives.
HOLDFAST_INLINE void prompt_socket(const Session& s, Made& made) {
  local::speak_as_peer(s, made.prompt, s.in.socket_rcv_nxt, acked_of_socket(s));
  made.prompt.has_timestamps = false;  // Only the socket's own segments show which it would accept.
  local::send_prompt(s, made);
}

// announce() sends the window ahead of the ACK, for a small stack that may be probing it. A peer
// that has been retrying behind the zero window is not, and in a recovery every segment counts.
HOLDFAST_INLINE void announce_in_turn(Session& s, Made& made, Millis now) {
  if (is_zero(s.window) && ignores_zero_window(s) && s.persists == 0 &&
      s.in.received == s.in.committed && s.tables_lost == 0) {
    reopen_window(s);
  }
  merge_paths();
  announce(s, made, now);
}

HOLDFAST_INLINE Status release(Session& s, const World& world, Made& made) {
  if (rank_of(s) == Rank::reopening) return Status::out_of_range;
  on(s, QueueEvent::turn);
  if (s.queue == Queue::released) {
    prompt_socket(s, made);
    return Status::ok;
  }
  // The peer has to send again what only a lost table saw, before it comes to any new input.
  const Offset sent = s.in.received + (s.tables_lost != 0 ? kSmallWindow : 0);
  // A new socket's window may end before the peer's first new byte, and has to grow past that.
  if (!s.paused) s.in.offered = sent + first_request_bytes(s);
  raise(s.in.promised, s.in.offered);
  merge_paths();
  announce_in_turn(s, made, world.now);
  return Status::ok;
}

HOLDFAST_INLINE Status reopen(Session& s, const World& world, Made& made) {
  if (s.queue == Queue::none) return Status::out_of_range;
  if (has_deferred_output(s)) prompt_socket(s, made);
  merge_paths();
  const bool is_limited = s.queue == Queue::limited;
  on(s, QueueEvent::leave);
  if (is_limited) {
    // If its window is zero, a stalled commit has shut it and will reopen it. If the peer has not
    // touched its room, the next ACK is soon enough.
    const Offset room = min(s.in.offered, s.in.edge) - s.in.received;
    const bool is_untouched =
        s.in.socket_rcv_nxt == s.splice.input_start && room >= first_request_bytes(s) >> 1;
    if (is_zero(s.window) || is_untouched) return Status::out_of_range;
    reopen_window(s);
  } else if (is_commit_due(s) && s.in.committed == s.in.last_ack_sent &&
             world.now - s.in.waiting_since >= kStallMs) {
    return Status::ok;  // The commit has stalled, and is left to reopen. See wake_peer().
  } else if (needs_pulse(s)) {
    on(s, TimerEvent::wake);
    pulse_window(s, made, world.now);
    return Status::ok;
  }
  merge_paths();
  announce_in_turn(s, made, world.now);
  return Status::ok;
}

// Only a peer that owes us no ACK is asked, so that its next empty segment is the answer.
HOLDFAST_INLINE Status probe(Session& s, const World& world, Made& made) {
  if (is_waking(s) || is_unheard(s.window) || s.out.highest_ack != s.out.sent_bound ||
      !is_heard_lately(s, world.now)) {
    return Status::out_of_range;
  }
  s.asked_at = 0;
  make_probe(s, made.add(), world.now);
  return Status::ok;
}

// Our ACK goes ahead of the probe, in case the peer has missed it. In a paced recovery a terminal
// is asked only while the link has room.
HOLDFAST_INLINE Status ask(Session& s, const World& world, Made& made) {
  const bool yields = world.credit == Credit::spent && !s.facts.agreed.outbound;
  if (yields || !is_worth_asking(s, world.now) || !note_asked(s, world.now)) return Status::ok;
  merge_paths();
  const bool has_flight = s.backlog.sent != kNever && s.backlog.sent > s.in.last_ack_sent;
  // The peer may have a new flight out by the time that it gets this, so a third could be taken for
  // a sign of loss. That flight would have arrived within a second. While our SEQ is ahead, each
  // ACK has had a copy already.
  const bool may_repeat =
      (s.backlog.asks <= 2 && !is_seq_ahead(s)) || world.now - s.backlog.asked_at >= kLongestTripMs;
  if (is_served(s) && s.in.received <= s.in.last_ack_sent && !has_flight && may_repeat) {
    make_ack(s, made.add(), s.in.last_ack_sent, world.now);
  }
  merge_paths();
  make_idle_probe(s, made.add(), world.now);
  return Status::ok;
}

// Most ticks of a recovery repeat a reopening that has arrived, so they wait for credit. Those do
// not on which a first request, a retransmission or the peer's patience depends.
HOLDFAST_INLINE bool may_put_off_tick(const Session& s, const World& world) {
  const bool has_replied = s.queue == Queue::limited && s.splice.sent > s.splice.output_start;
  return world.credit == Credit::spent && was_resumed(s) &&
         (s.queue == Queue::none || has_replied) && is_open_and_heard(s.window) &&
         s.reset_checks == 0 && !has_probed_lately(s, world.now) &&
         !needs_acks_unasked(s, world.now) && !(s.asked_at != 0 && has_output_on_its_way(s));
}

HOLDFAST_INLINE Status by_daemon(Session& s, Op op, Call& call, const World& world, Made& made) {
  if (op == Op::tick) {
    if (may_put_off_tick(s, world)) return Status::unfinished;
    merge_paths();
    const Status status = tick(s, world, made);
    merge_paths();
    call.delay_ms = static_cast<u32>(s.search.step != 0 ? kFirstGapMs : next_gap(s, world));
    return status;
  }
  if (op == Op::refill || op == Op::guard) return Status::ok;
  if (op == Op::answer) return answer_late(s, call, made, world.now);
  if (s.phase == Phase::ended) return Status::ended;
  if (op == Op::reset && call.reason == Reason::finished && is_refilled(s)) {
    refill_as_finished(s, world);
    return Status::ok;
  }
  if (op == Op::reset) return reset(s, call.reason, world, made);
  if (op == Op::probe) return probe(s, world, made);
  if (op == Op::release) return release(s, world, made);
  if (op == Op::reopen) return reopen(s, world, made);
  if (!is_held(s)) return Status::not_yours;
  raise(s.deadline, world.now + call.delay_ms);
  return Status::ok;
}

// What an owner's `tend` has to do in the daemon's place: `reopen`, `tick`, or `tend` for nothing.
HOLDFAST_INLINE Op duty_of_owner(const Session& s, const Call& call, const World& world) {
  if (s.owner != world.cookie || s.phase != Phase::live) return Op::tend;
  if (world.credit != Credit::unlimited) return Op::tend;
  if (s.queue != Queue::none) return Op::reopen;
  return is_waking(s) && has_flag(call, kTended) ? Op::tick : Op::tend;
}

// Another stack may be probing with a byte, and has to get the window first. See announce().
HOLDFAST_INLINE bool is_queued_ack_due(const Session& s, Millis now) {
  return is_queued(s) && now - s.changed_at >= kLongestQueuedAckMs &&
         ack_point(s) > s.in.last_ack_sent && (s.kin == Kin::linux_like || ignores_zero_window(s));
}

// Says whether and when the owner is to call again, once `done` has been done.
HOLDFAST_INLINE Status plan_tending(Session& s, Op done, Call& call, const World& world,
                                    Made& made) {
  if (s.owner != world.cookie || s.phase != Phase::live) return Status::not_yours;
  if (done == Op::tick) return is_waking(s) ? Status::pending : Status::ok;
  call.delay_ms = static_cast<u32>(tending_gap(s.facts.id, world.now));
  if (world.credit != Credit::unlimited) {
    // Linux counts each try that was refused as a window probe that got no answer, and gives up
    // after tcp_retries2 of them, which takes 8 s. Any ACK clears the count.
    if (has_deferred_output(s)) prompt_socket(s, made);
    merge_paths();
    if (is_queued_ack_due(s, world.now)) make_ack(s, made.add(), ack_point(s), world.now);
    return Status::pending;
  }
  // The daemon may also have gone between a reopening and its first tick. And a session whose
  // window is still zero may yet join the queue.
  if (!wants_first_tick(s)) return is_zero(s.window) ? Status::pending : Status::ok;
  call.flags |= kTended;
  return Status::pending;
}

HOLDFAST_INLINE Status unprotected(Session& s, Op op, const World& world) {
  // The entry stays until the socket has gone: without one, a marked socket is silenced.
  if ((op == Op::close || op == Op::abort) && s.owner == world.cookie) s.owner = 0;
  return op == Op::close || op == Op::abort || op == Op::adopt || op == Op::tick || op == Op::reset
             ? Status::ok
             : Status::unprotected;
}

}  // namespace call

HOLDFAST_INLINE constexpr bool is_daemons(Op op) {
  return (op >= Op::tick && op <= Op::probe) || op == Op::answer || op == Op::guard ||
         op == Op::refill || op == Op::deposit || op == Op::forgive;
}

// Returns the call's status. `detail` is used only if the call has one.
HOLDFAST_INLINE Status dispatch(Session& s, Op op, const Claimant& who, Call& call, Detail& detail,
                                const World& world, Made& made) {
  if (op != Op::claim && call.id != s.facts.id) return Status::not_found;
  if (!is_daemons(op) && who.service != s.service) return Status::not_yours;
  if (op == Op::name) {
    s.terminal = detail.terminal;
    return Status::ok;
  }
  notice_lost_owner(s, world);
  if (s.phase == Phase::unprotected && op != Op::claim) return call::unprotected(s, op, world);
  if (op == Op::answer) note_missed_input(s, call, world.now);
  merge_paths();
  if (has_flag(call, s.phase == Phase::live ? kIfHeld : kIfLive)) return Status::out_of_range;
  if (is_daemons(op) || op == Op::tend) {
    const Op duty = op == Op::tend ? call::duty_of_owner(s, call, world) : op;
    merge_paths();
    const Status status =
        duty == Op::tend ? Status::ok : call::by_daemon(s, duty, call, world, made);
    merge_paths();
    return op == Op::tend ? call::plan_tending(s, duty, call, world, made) : status;
  }
  if (s.phase == Phase::ended) {
    const bool asks = op == Op::inspect || op >= Op::claim;
    return s.reason == Reason::finished && (!asks || op == Op::adopt) ? Status::ok : Status::ended;
  }
  if (op == Op::inspect || op == Op::describe) {
    if (op == Op::inspect && is_refilled(s)) call.flags |= kRefilled;
    // An owner that has given a handshake up may try again.
    const bool is_own_attempt = s.phase == Phase::connecting && s.owner == world.cookie;
    return has_socket(s) && !is_own_attempt ? Status::ok : Status::held;
  }
  if (op == Op::ask) return call::ask(s, world, made);
  if (op == Op::claim) return claim(s, who, detail, world);
  if (op == Op::arm) return arm(s, who, call, detail, world, made);
  return call::by_owner(s, op, who, call, detail, world, made);
}

// Serves the call and writes its results. Afterwards, send `made` and free release_chunks().
// If the flow has no entry, see makes_entry() first.
HOLDFAST_INLINE void serve(Session& s, Op op, const Claimant& who, Call& call, Detail& detail,
                           const World& world, Made& made) {
  made.count = made.repeats = 0;
  made.prompts = false;
  call.status = dispatch(s, op, who, call, detail, world, made);
  if (call.status == Status::not_found || call.status == Status::not_yours) return;
  if (s.phase == Phase::ended) call.reason = without_cause(s.reason);
  if (op == Op::update && outgrows_seq_band(s)) {
    call.flags |= kSeqAhead;
    call.seq_bands = last_seq_band(s);
  }
  if (op == Op::adopt) call.flags |= kShiftKept;
  if ((op == Op::update || op == Op::adopt) && (is_zero(s.window) || is_waking(s))) {
    call.flags |= kPeerWaits;
  }
  merge_paths();
  if (op >= Op::claim && op <= Op::settle) describe(s, call, detail, world.now);
}

}  // namespace holdfast::protocol
