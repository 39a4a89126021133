// A session's one timer, which repeats what the peer may have missed. The filter cannot wait, so
// the daemon supplies the ticks (tick.hpp). Each session has a schedule of its own, so that an
// unreachable peer delays no other. The gaps grow until a recovery's repeats fit whatever link they
// share, and they are scattered, or every round would overflow its queue and lose the same ones.
#pragma once

#include "protocol/window.hpp"

namespace holdfast::protocol {

enum class TimerEvent : u8 {
  wake,      // The peer may be waiting for an ACK, a window or output.
  answered,  // It has answered a probe, or acknowledged output.
  done,      // It needs no more of what is being repeated, or that has gone on for a hold time.
  guard,  // Its keep-alives have to get through a recovery's backlog, or a zero window may be late.
  reset,  // We have reset the connection.
  stop,   // Any other change of phase.
};

// The table in docs/architecture.md.
HOLDFAST_INLINE constexpr Timer next(Timer timer, TimerEvent event) {
  switch (event) {
    case TimerEvent::wake:
      return Timer::probe;
    case TimerEvent::answered:
      return timer == Timer::probe ? Timer::window_update : timer;
    case TimerEvent::done:
      if (timer == Timer::probe || timer == Timer::window_update) return Timer::keep_alive;
      return timer == Timer::keep_alive ? Timer::none : timer;
    case TimerEvent::guard:
      return timer == Timer::none ? Timer::keep_alive : timer;
    case TimerEvent::reset:
      return Timer::reset;
    case TimerEvent::stop:
      return Timer::none;
  }
  return timer;
}

HOLDFAST_INLINE void on(Session& s, TimerEvent event) {
  s.timer = next(s.timer, event);
  if (event == TimerEvent::wake || event == TimerEvent::reset) {
    s.first_tick_at = s.asked_at = 0;
    s.repeats = 0;
  }
}

// Each gap is lengthened at random, by up to as much again. The first gap has to end before the
// socket's first retransmission, which comes after 200 ms.
constexpr Millis kFirstGapMs = 100;
// A path that was down for a few seconds is to be found again within one, so for that long the gaps
// grow no further than this.
constexpr Millis kEagerMs = 4000;
constexpr Millis kEagerGapMs = 500;
// After a reboot every session is reset at once, so those RSTs are spread over this long.
constexpr Millis kRebootSpreadMs = 700;

// A peer whose keep-alives are no further apart than this gives up after seconds of silence. The
// backlog of an outage can fill the link, so for a while it gets ACKs unasked. They stand in for
// the answers, and have to cross the link only one way.
constexpr Millis kFrequentProbeMs = 5000;
constexpr Millis kBacklogMs = 20'000;
constexpr Millis kBacklogGapMs = 800;
// Linux's NAT forgets a connection after 300 s if it has seen a SEQ that was never acknowledged.
constexpr Millis kNatGapMs = 100'000;
// Only a few segments stand between some peers and a wait without end: a RST, or an ACK that undoes
// a late zero window. A lossy path needs enough tries of each, so they are about this far apart.
constexpr Millis kSlowGapMs = 4000;
constexpr u8 kResetTries = 16;
// A RST that is in doubt counts after this many unanswered probes, which take 2 to 4 s.
constexpr u8 kResetChecks = 8;
constexpr Millis kResetCheckGapMs = 250;
// A peer that has probed a zero window answers this often before it gets its last byte's ACK.
constexpr u8 kSignsOfPersisting = 4;

HOLDFAST_INLINE void note_peer_probe(Session& s, Millis now) {
  const Millis gap = now - s.peer_probed_at;
  const bool frequent = s.peer_probed_at != 0 && gap <= kFrequentProbeMs;
  s.peer_probe_gap = frequent ? static_cast<u16>(max<Millis>(gap, 1)) : u16{0};
  // Behind an open window it is a keep-alive, and the first of those shows how soon they begin.
  const Millis idle = now - max(s.peer_probed_at, max(s.in.waiting_since, s.born_at));
  if (idle >= kBacklogGapMs && idle <= kFrequentProbeMs && s.window == Window::open) {
    s.keeps_alive = true;
  }
  s.peer_probed_at = now;
}

// A peer with frequent keep-alives would have, but for its traffic or our own ACKs.
HOLDFAST_INLINE bool has_probed_lately(const Session& s, Millis now) {
  return s.keeps_alive || (s.peer_probed_at != 0 && now - s.peer_probed_at < 2 * kFrequentProbeMs);
}

HOLDFAST_INLINE bool needs_acks_unasked(const Session& s, Millis now) {
  return (s.keeps_alive || s.peer_probe_gap != 0) && has_probed_lately(s, s.changed_at) &&
         now - s.changed_at < kBacklogMs;
}

// In an outage it is the retransmissions of the other peers that can fill the link.
HOLDFAST_INLINE void guard_keep_alives(Session& s, Millis now) {
  if (s.phase == Phase::held && needs_acks_unasked(s, now)) on(s, TimerEvent::guard);
}

// A queued session's reopening is coming, and the recovery needs the link. And if the peer lacks an
// ACK for committed input, a pulse needs a new SEQ, which no commit would follow to put on record.
HOLDFAST_INLINE bool awaits_reopening(const Session& s) {
  return is_queued(s) || s.in.committed > s.in.last_ack_sent;
}

// A balancer may end a connection after 20 s of zero window, so a long wait gets one pulse. That
// follows a segment from the peer, whose next time-out is then as far off as it can be. A timer
// that doubles sends one before 17 s. See journal/balancers.md.
HOLDFAST_INLINE void plan_pulse(Session& s, Millis now) {
  constexpr Millis kLongZeroMs = 8000;
  if (awaits_reopening(s) || s.zero_since == 0 || now - s.zero_since < kLongZeroMs) return;
  s.zero_since = kNever;
  s.pulse_ticks = 1;
}

// The path may deliver a zero window after its reopening. Stacks that take a window from any
// segment then shut theirs again, and those are the ones that never probe. Linux does neither, and
// each needless ACK starts the timer again on which a corked socket sends.
HOLDFAST_INLINE bool may_get_late_zero(const Session& s, const World& world) {
  return s.kin != Kin::linux_like && s.zero_at != 0 && world.now - s.zero_at < world.hold_ms;
}

// Whether a tombstone has to outlast its deadline, because an absent daemon has sent too few RSTs.
HOLDFAST_INLINE bool owes_resets(const Session& s, const World& world) {
  return s.timer == Timer::reset && s.repeats < kResetTries &&
         s.repeats * kSlowGapMs < world.hold_ms;
}

// A time below `span` that differs between sessions and between calls.
HOLDFAST_INLINE Millis scatter(Millis span, u64 id, Millis now) {
  const u64 mixed = ((id ^ static_cast<u64>(now)) * kLargeOdd) >> 32;
  return static_cast<Millis>(mixed % static_cast<u64>(span));
}

// From the notice to the first tick.
HOLDFAST_INLINE Millis first_gap(u64 id, Millis now) {
  return kFirstGapMs + scatter(kFirstGapMs, id, now);
}

// Between an owner's `tend` calls, which take over if the daemon leaves a session in its queue.
HOLDFAST_INLINE Millis tending_gap(u64 id, Millis now) {
  return kMeterLifeMs / 2 + scatter(kMeterLifeMs / 2, id, now);
}

// From a tick to the next. The time since the first one at most doubles.
HOLDFAST_INLINE Millis next_gap(const Session& s, const World& world) {
  const Millis now = world.now;
  Millis gap = kFirstGapMs + ((now - s.first_tick_at + kFirstGapMs) >> 1);
  if (s.timer == Timer::reset) {
    if (s.repeats == 0) return 1 + scatter(kRebootSpreadMs, s.facts.id, now);
    if (s.reason == Reason::rebooted) raise(gap, kRebootSpreadMs);
    if (s.repeats < kResetTries) gap = min(gap, kSlowGapMs);
  } else {
    if (s.timer == Timer::keep_alive) {
      gap = may_get_late_zero(s, world) ? max(kSlowGapMs, gap) : kNatGapMs;
    }
    if (s.timer == Timer::probe && now - s.first_tick_at < kEagerMs) gap = min(gap, kEagerGapMs);
    // Under Nagle's rule, its next input waits for that ACK.
    if (is_waking(s) && s.keeps_last_byte && s.repeats < kSignsOfPersisting) gap = kFirstGapMs;
    if (needs_acks_unasked(s, now)) gap = min(gap, kBacklogGapMs);
    if (s.reset_checks != 0 || s.pulse_ticks != 0) gap = min(gap, kResetCheckGapMs);
    if (s.timer == Timer::probe && has_probed_lately(s, now) && now - s.changed_at < kBacklogMs) {
      gap = min(gap, 2 * kFirstGapMs);  // Its keep-alives may be running out.
    }
  }
  return gap + scatter(gap, s.facts.id, now);
}

}  // namespace holdfast::protocol
