// How an owner comes by a session: by claiming a new one, or by arming and settling a held one.
#pragma once

#include "protocol/abandoned.hpp"
#include "protocol/calls.hpp"
#include "protocol/relearn.hpp"

namespace holdfast::protocol {

// Who is calling. World::cookie is the owner's identity.
struct Claimant {
  u64 store_id;
  u8 service;
};

// Gives the session to the caller, and to the socket with that cookie.
HOLDFAST_INLINE void own(Session& s, const Claimant& who, u64 socket, const World& world) {
  s.owner = world.cookie;
  s.store_id = who.store_id;
  s.splice.cookie = socket;
}

HOLDFAST_INLINE void describe(const Session& s, Call& call, Detail& detail, Millis now) {
  const Splice& splice = s.splice;
  // A peer that has been told a zero window may be keeping its next request back.
  const bool waits = s.in.received > s.in.last_ack_sent ||
                     max(s.out.sent, detail.output_end) > s.out.acked ||
                     (is_zero(s.window) && !is_unheard(s.window));
  call.flags = static_cast<u16>((call.flags & ~kPeerWaits) | (waits ? kPeerWaits : 0));
  call.id = s.facts.id;
  detail.facts = s.facts;
  detail.sent_bound = s.out.sent_bound;
  detail.received = s.in.received;
  detail.acked = s.out.acked;
  detail.promised_window = static_cast<u32>(max<Offset>(s.in.promised - s.in.committed, 0));
  detail.ts_now = read_clock(s.clock, now);
  detail.mark = s.path.mark;
  detail.seq_bands = outgrows_seq_band(s) ? last_seq_band(s) : 0;
  detail.splice = {.cookie = splice.cookie,
                   .input_start = splice.input_start,
                   .output_start = splice.output_start,
                   .seq_shift = splice.seq_shift,
                   .ts_shift = splice.ts_shift,
                   .ifindex = splice.ifindex,
                   .scale = static_cast<u16>(splice.scale),
                   .shifted = s.shifted};
}

HOLDFAST_INLINE Status claim(Session& s, const Claimant& who, const Detail& detail,
                             const World& world) {
  if (is_held(s)) return Status::held;
  if (s.owner != 0 && s.owner != world.cookie) return Status::not_yours;
  if (s.phase == Phase::live && s.owner != 0 && s.splice.cookie != detail.splice.cookie) {
    return Status::not_yours;
  }
  own(s, who, detail.splice.cookie, world);
  return s.phase == Phase::unprotected ? Status::unprotected : Status::ok;
}

HOLDFAST_INLINE constexpr bool is_offset(Offset offset) {
  return offset >= 0 && offset < Offset{1} << 62;
}

// `stored` is a Detail or an Errand.
HOLDFAST_INLINE bool is_position(const Call& call, const auto& stored) {
  return is_offset(call.input) && is_offset(stored.output_begin) && is_offset(stored.output_end) &&
         stored.output_begin <= stored.output_end;
}

// The most input that an application can have read.
HOLDFAST_INLINE Offset readable_end(const Session& s) {
  return max(s.in.received, s.in.fragment_bound);
}

// The store's commit point. An end of input that it has forgotten is simply delivered again.
HOLDFAST_INLINE Offset stored_input(const Session& s, const Call& call) {
  const bool ended =
      has_flag(call, kInputEnded) || (call.input == s.in.fin && s.in.last_ack_sent > s.in.fin);
  return call.input + (ended ? 1 : 0);
}

// Why the session cannot go on from what the store has, if it cannot. Offsets can only refute a
// store. It is the version record that admits one, and after a table loss nothing else can.
HOLDFAST_INLINE Reason objection(const Session& s, const Call& call, const auto& stored) {
  const bool refilled = is_refilled(s);
  // Across 2^31 bytes, the peer's 32-bit ACK would name two offsets.
  if (refilled && (!has_flag(call, kVersioned | kFresh) ||
                   stored.output_end - stored.output_begin >= INT32_MAX)) {
    return Reason::unproven;
  }
  const Offset input = stored_input(s, call);
  if (input < s.in.last_ack_sent) return Reason::input_behind;
  const bool ends_elsewhere =
      has_flag(call, kInputEnded) && s.in.fin != kNever && s.in.fin != call.input;
  if ((input > readable_end(s) && !refilled) || call.input > s.in.fin || ends_elsewhere) {
    return Reason::input_ahead;
  }
  const bool forgets_fin =
      s.out.fin != kNever && (!has_flag(call, kOutputEnded) || stored.output_end != s.out.fin);
  // After a table loss, sent_bound may count a FIN that no socket has sent since.
  const bool counts_fin = s.out.fin != kNever || s.tables_lost != 0;
  const Offset end = stored.output_end + (counts_fin && has_flag(call, kOutputEnded) ? 1 : 0);
  const bool drops_unacked = stored.output_begin > s.out.highest_ack && !refilled;
  return drops_unacked || end < s.out.sent_bound || forgets_fin ? Reason::output_missing
                                                                : Reason::none;
}

// An owner may repeat its own attempt, resume any held session by its ticket, or take a blank one
// as new if no other store can have it.
HOLDFAST_INLINE bool may_arm(const Session& s, const Claimant& who, const Call& call,
                             const World& world) {
  if (s.phase == Phase::armed || s.phase == Phase::connecting) {
    return s.owner == world.cookie && (!has_flag(call, kFresh) || is_blank(s));
  }
  if (s.phase == Phase::early) return s.owner == world.cookie && !has_flag(call, kFresh);
  if (!has_flag(call, kFresh)) return is_held(s);
  const bool is_free = s.store_id == 0 || (s.store_id == who.store_id && s.owner != world.cookie);
  return is_on_offer(s) && is_free;
}

// The record's offsets may lag behind the store's, and only served to answer the peer. If that has
// not spoken, the socket starts at the oldest stored output, and waits for the peer's ACK and
// window. What it sent into a shut window would be sent again only on its backed-off timer.
HOLDFAST_INLINE void take_stored_output(Session& s, const Call& call, const Detail& stored) {
  if (s.out.highest_ack < stored.output_begin) {
    s.out.acked = s.out.sent = s.out.edge = s.out.highest_ack = stored.output_begin;
    s.lacks_window = true;
  }
  raise(s.out.sent_bound, stored.output_end + (has_flag(call, kOutputEnded) ? 1 : 0));
}

// About as long as Linux keeps a connection whose peer does not acknowledge its output.
constexpr Millis kUnreachableMs = 900'000;

// The owner tries again, and no SYN of its attempts has got as far as the filter. A probe shows
// why. If that does not leave by the session's link either, the host has no route to the peer or no
// next hop, and a RST would get no further. Otherwise the fault is our own end's, and the hold ends
// as usual.
HOLDFAST_INLINE void prolong_if_cut_off(Session& s, const World& world, Made& made) {
  const bool is_stuck = s.phase == Phase::armed && s.splice_syns == 0;
  if (is_stuck && s.awaits_way_out && world.now - s.changed_at < kUnreachableMs) {
    raise(s.deadline, world.now + min(world.hold_ms, kPromisedOutageMs) + kAttemptsMs);
  }
  s.awaits_way_out = is_stuck;
  if (is_stuck) make_idle_probe(s, made.add(), world.now);
}

HOLDFAST_INLINE Status arm(Session& s, const Claimant& who, Call& call, Detail& stored,
                           const World& world, Made& made) {
  const bool fresh = has_flag(call, kFresh);
  if (fresh) call.input = stored.output_begin = stored.output_end = 0;
  if (!is_position(call, stored)) return Status::out_of_range;
  const bool dry = has_flag(call, kDryRun);
  if (!dry && !may_arm(s, who, call, world)) return Status::not_yours;
  call.reason = objection(s, call, stored);
  if (dry) return call.reason == Reason::none ? Status::ok : Status::ended;
  if (call.reason == Reason::none && may_be_abandoned(s, call, world)) {
    if (awaits_fin(s, world, made)) return Status::pending;
    if (s.in.fin != kNever && world.abandoned == Abandoned::drop) call.reason = Reason::abandoned;
  }
  merge_paths();
  if (call.reason != Reason::none) {
    end(s, call.reason, world);
    announce_reset(s, made);
    return Status::ended;
  }
  prolong_if_cut_off(s, world, made);
  merge_paths();
  if (is_refilled(s)) take_stored_output(s, call, stored);
  if (has_flag(call, kInputEnded)) s.in.fin = call.input;
  note_late_ack(s, world.now);
  set_committed(s, stored_input(s, call));
  s.in.fragment_bound = 0;
  raise(s.out.acked, stored.output_begin);
  raise(s.out.sent, s.out.acked);
  s.splice.output_start = min(s.out.acked, stored.output_end);
  s.paused = has_flag(call, kPaused);
  s.shut_down = false;
  s.shifted = !is_isn_in_doubt(s.facts);  // That number may be shifted already.
  note_use_of_shift(s);
  own(s, who, stored.splice.cookie, world);
  if (fresh) s.store_id = 0;  // No application sees it before it is settled.
  on(s, PhaseEvent::arm, world);
  return Status::ok;
}

// There is stored output, and as far as we know no room for it.
HOLDFAST_INLINE bool awaits_peers_window(const Session& s) {
  return s.out.edge <= s.out.acked && s.out.acked < s.out.sent_bound;
}

// The session is served again. Wakes the peer, if it may be waiting for anything.
HOLDFAST_INLINE void wake_peer(Session& s, const World& world, Made& made) {
  const Millis now = world.now;
  // A peer that has been retrying for long gives up at its first timeout behind an open window,
  // unless the ACK has moved. So the commit of its input is left to reopen the window.
  const bool commit_follows = is_commit_due(s) || s.in.fin == s.in.committed;
  if ((s.window == Window::zero || !commit_follows) && s.in.received > s.in.committed &&
      now - s.in.waiting_since >= (commit_follows ? kStallMs : kLongRetryMs)) {
    on(s, WindowEvent::peer_retrying);
  }
  if (s.window == Window::zero_retrying && commit_follows) return on(s, WindowEvent::peer_idle);
  if (s.window == Window::zero_unheard && awaits_peers_window(s)) make_probe(s, made.add(), now);
  if (may_postpone(s, world)) {
    on(s, QueueEvent::postponed);
    if (!commit_follows && s.window == Window::zero) on(s, QueueEvent::no_reply);
    if (s.keeps_alive) on(s, TimerEvent::guard);
    return;
  }
  if (is_pulsed(s.window)) {
    on(s, TimerEvent::wake);
    // Until the socket's output has drawn an ACK, our SEQ may be too old for a pulse to count.
    if (s.window == Window::zero_retrying || s.out.acked == s.out.sent_bound) {
      pulse_window(s, made, now);
    }
    return;
  }
  // The old socket's own window may have been full, or paused.
  const bool cramped = (was_resumed(s) || s.phase == Phase::early) && !s.paused &&
                       s.in.offered - s.in.last_ack_sent < kTightWindow;
  if (cramped && s.window == Window::open) on(s, WindowEvent::reopen);
  const bool has_news = s.window != Window::open || s.in.committed > s.in.last_ack_sent;
  if (has_news || s.in.received > s.in.last_ack_sent || has_output_on_its_way(s) ||
      is_seq_ahead(s)) {
    on(s, TimerEvent::wake);
  }
  if (has_news) announce(s, made, now);
  if (needs_acks_unasked(s, now) || may_get_late_zero(s, world)) on(s, TimerEvent::guard);
}

}  // namespace holdfast::protocol
