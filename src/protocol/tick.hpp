// What happens with time alone. The daemon supplies the ticks.
#pragma once

#include "protocol/calls.hpp"
#include "protocol/debt.hpp"
#include "protocol/relearn.hpp"
#include "protocol/search.hpp"

namespace holdfast::protocol {

// A session that nobody has accepted for this long may have lost its listener without a sound.
constexpr Millis kUnclaimedMs = 1000;
// After this long it goes to any owner that wants it. Its listener may be that of a fenced process
// which is still frozen, and the kernel goes on giving such a listener its share of connections.
constexpr Millis kNeglectedMs = 3000;
// A peer that has yet to time out sends nothing when its window reopens, so it cannot show that.
constexpr u8 kRepeatsWithoutLastByte = 2;

HOLDFAST_INLINE bool is_unattended(const Session& s, bool owner_alive, Millis now) {
  const bool unowned = s.phase == Phase::unprotected ? s.owner == 0 || !owner_alive
                                                     : s.phase == Phase::live && s.owner == 0;
  return unowned && now - s.changed_at >= kUnclaimedMs;
}

HOLDFAST_INLINE bool has_done_resets(const Session& tombstone, const World& world) {
  return world.now >= tombstone.deadline && !owes_resets(tombstone, world);
}

// Whether the session's entry is no longer needed.
HOLDFAST_INLINE bool is_spent(const Session& s, const World& world) {
  if (s.phase == Phase::ended) return has_done_resets(s, world) && !is_kept_for_store(s);
  return s.phase == Phase::unprotected && !world.socket_exists;
}

// Whether a tick could change the session's phase, or forget it.
HOLDFAST_INLINE bool tick_due(const Session& s, bool owner_alive, Millis now) {
  return has_lost_owner(s, owner_alive) || has_outstayed(s, now) || is_overdue(s, now) ||
         is_unattended(s, owner_alive, now) || (s.phase == Phase::ended && now >= s.deadline);
}

namespace ticks {

// Linux probes a zero window by itself, and each repeat delays a corked socket's next request. So
// once it has answered, a few are enough.
HOLDFAST_INLINE bool has_had_enough(const Session& s) {
  constexpr u8 kRepeats = 5;
  return s.kin == Kin::linux_like && s.timer == Timer::window_update && s.repeats >= kRepeats;
}

// Ends the waits that are over.
HOLDFAST_INLINE void expire(Session& s, const World& world) {
  const Millis now = world.now;
  const bool neglected = !s.facts.agreed.outbound && now - s.changed_at >= kNeglectedMs;
  if (s.phase == Phase::live && s.owner == 0 && (neglected || !world.socket_exists)) {
    on(s, PhaseEvent::socket_lost, world);
  }
  if (s.reset_checks > kResetChecks) end(s, Reason::reset_by_peer, world);
  if (is_overdue(s, now)) end(s, Reason::hold_expired, world);
  if (!is_waking(s) || s.first_tick_at == 0) return;
  // While a peer keeps acknowledging output, its answer to a probe cannot be told from those ACKs.
  // So the wait for an answer then counts from the first tick.
  const Millis asked_at = s.window == Window::zero_unheard ? s.first_tick_at : s.asked_at;
  const bool too_long = now - s.first_tick_at >= world.hold_ms;
  if (too_long) s.keeps_last_byte = false;
  if (is_pulsed(s.window) && (too_long || (asked_at != 0 && now - asked_at >= kLongRetryMs))) {
    on(s, WindowEvent::no_answer);
    on(s, TimerEvent::wake);
  } else if (s.window == Window::zero && !is_commit_due(s)) {
    reopen_window(s);
  } else if (too_long || s.window == Window::zero || has_had_enough(s)) {
    on(s, WindowEvent::confirmed);
    on(s, TimerEvent::done);
  }
}

// The RST needs the peer's exact RCV.NXT. If it misses, the probe draws a segment that has it,
// which the tombstone answers. If it hits, the probe draws a RST, which stops the timer.
HOLDFAST_INLINE void repeat_reset(Session& s, Made& made, const World& world) {
  const Millis now = world.now;
  const Seq reset_at = output_seq(s, (s.repeats & 1) == 0 ? s.out.sent : s.out.acked);
  if (s.in.last_ack_sent < 0) {
    // No number is safe to acknowledge, and only a SYN draws an answer without one. It is a poor
    // start for a new connection, so it never follows a RST closely. Unless the host has rebooted,
    // it also waits until a peer that was dialling again has got through. The RSTs lie before the
    // window of a connection that it opens. A peer whose dial has made a socket needs no SYN.
    const bool is_late = 3 * (now - s.changed_at) >= world.hold_ms;
    if (s.repeats != 0 && (s.reason == Reason::rebooted || is_late) && !world.socket_exists) {
      make_bare_syn(s, made.add(), now);
    }
    return make_reset(made.add(), reset_at);
  }
  make_reset(made.add(), reset_at);
  Segment& probe = made.add();
  make_probe(s, probe, now);
  // After a table loss it may miss RCV.NXT - 1, the only place where some stacks answer it. With a
  // SYN it is answered wherever it lies (RFC 5961 section 4).
  if (s.out.highest_ack < 0 || s.out.sent < s.out.sent_bound) probe.flags |= kSyn;
}

HOLDFAST_INLINE void repeat_ack(Session& s, Made& made, Millis now) {
  if (s.repeats >= kRepeatsWithoutLastByte && s.persists == 0) s.keeps_last_byte = false;
  if (is_pulsed(s.window)) return pulse_window(s, made, now);
  // Output carries the ACK and the window itself, and the probe's answer sets it off. But a peer
  // ignores its window if we have used a higher SEQ.
  const bool is_due = !has_output_on_its_way(s) || s.out.acked < s.updates.zero_end;
  const bool would_signal =
      s.window == Window::open && is_yet_to_time_out(s) && withholds_duplicate(s);
  merge_paths();
  if ((is_due && !would_signal) || ack_point(s) > s.in.last_ack_sent) send_ack(s, made, now);
  if (s.timer == Timer::probe || has_output_on_its_way(s) || s.keeps_last_byte) {
    make_probe(s, made.add(), now);
  }
}

HOLDFAST_INLINE void keep_alive(Session& s, Made& made, const World& world) {
  const Millis now = world.now;
  if (s.phase == Phase::held) {
    if (!needs_acks_unasked(s, now)) return on(s, TimerEvent::done);
    // A peer with input in flight sends no keep-alives.
    if (s.in.received > s.in.last_ack_sent) return;
    s.peer_probed_at = now;  // It would have, but for these ACKs.
  } else if (!needs_acks_unasked(s, now) && s.updates.floor <= s.out.acked) {
    if (!may_get_late_zero(s, world)) return on(s, TimerEvent::done);
    // At first the recovery may need the link, so only a zero window that has just left is undone.
    if (now - s.zero_at >= kReorderMs && now - s.first_tick_at < kSlowGapMs) return;
  }
  // While input waits for its commit, the peer would take it for a sign of loss.
  if (in_order_end(s) <= s.in.last_ack_sent) send_ack(s, made, now);
}

// Linux's NAT takes four equal ACKs in a row for retransmissions, and shortens its timer to 300 s.
// So every other lone ACK shows one unit less of the window.
HOLDFAST_INLINE void vary_repeat(const Session& s, Made& made) {
  if (made.count == 1 && (s.repeats & 1) != 0 && made.first.window > 1) --made.first.window;
}

HOLDFAST_INLINE void run_timer(Session& s, Made& made, const World& world) {
  // A tombstone that stays only for its store's debt has no more RSTs to send than any other.
  if (s.timer == Timer::reset && has_done_resets(s, world) && is_kept_for_store(s)) {
    return on(s, TimerEvent::stop);
  }
  const bool first = s.first_tick_at == 0;
  if (first) s.first_tick_at = world.now;
  if (is_searching(s)) return search_for_peer(s, made);
  if (s.timer == Timer::keep_alive) {
    keep_alive(s, made, world);
  } else if (s.timer != Timer::reset) {
    repeat_ack(s, made, world.now);
  } else if (!first || s.reason != Reason::rebooted) {
    repeat_reset(s, made, world);
  }
  vary_repeat(s, made);
  if (made.count != 0 && s.repeats != UINT8_MAX) ++s.repeats;
}

// A peer that has aborted answers this probe with a RST at our ACK, and any other with an ACK.
HOLDFAST_INLINE void check_reset(Session& s, Made& made, Millis now) {
  ++s.reset_checks;
  if (made.count < 3) make_idle_probe(s, made.add(), now);  // A pulse has a probe of its own.
}

// Opens the window for a moment, and repeats the zero window at this tick and at two more.
HOLDFAST_INLINE void pulse_for_balancer(Session& s, Made& made, Millis now) {
  if (s.window != Window::zero || made.count != 0 || update_seq(s) + 2 >= s.out.edge ||
      (s.pulse_ticks == 1 && awaits_reopening(s))) {
    s.pulse_ticks = 0;
    return;
  }
  if (s.pulse_ticks == 1) {
    make_ack_at(s, made.add(), update_seq(s), s.in.last_ack_sent, now, true);
    shut_window(s, s.in.received > s.in.committed);
    made.repeats = 1;
  }
  merge_paths();
  make_ack(s, made.add(), s.in.last_ack_sent, now);
  s.pulse_ticks = (s.pulse_ticks + 1) & 3;
}

}  // namespace ticks

// Returns `pending` if another tick is due after next_gap(). REQUIRES: notice_lost_owner() has run.
HOLDFAST_INLINE Status tick(Session& s, const World& world, Made& made) {
  ticks::expire(s, world);
  if (s.timer != Timer::none) ticks::run_timer(s, made, world);
  merge_paths();
  if (s.pulse_ticks != 0) ticks::pulse_for_balancer(s, made, world.now);
  merge_paths();
  if (s.reset_checks != 0) ticks::check_reset(s, made, world.now);
  return has_timer(s) ? Status::pending : Status::ok;
}

}  // namespace holdfast::protocol
