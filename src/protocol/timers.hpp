// What happens with time alone. The daemon supplies the ticks.
#pragma once

#include "protocol/calls.hpp"
#include "protocol/pacing.hpp"

namespace holdfast::protocol {

// A session that nobody has accepted for this long may have lost its listener without a sound.
constexpr Millis kUnclaimedMs = 1000;
// After this long it goes to any owner that wants it. Its listener may be that of a fenced process
// which is still frozen, and the kernel goes on giving such a listener its share of connections.
constexpr Millis kNeglectedMs = 3000;
constexpr u8 kMaxWakes = 40;
// After this much silence, every other probe lies beyond the peer's window instead of before it:
// the wall clock may have been set back, and Linux ignores an old probe with an old TSval. A
// shorter silence may only be its limit of two answers a second.
constexpr Millis kPatienceMs = 1500;
constexpr i64 kFarAhead = i64{3} << 29;

HOLDFAST_INLINE bool is_unattended(const Session& s, bool owner_alive, Millis now) {
  const bool unowned = s.phase == Phase::unprotected ? s.owner == 0 || !owner_alive
                                                     : s.phase == Phase::live && s.owner == 0;
  return unowned && now - s.changed_at >= kUnclaimedMs;
}

// Whether the session's entry is no longer needed.
HOLDFAST_INLINE bool is_spent(const Session& s, const World& world) {
  if (s.phase == Phase::ended) return world.now >= s.deadline;
  return s.phase == Phase::unprotected && !world.socket_exists;
}

// Whether a tick could change the session's phase, or forget it.
HOLDFAST_INLINE bool tick_due(const Session& s, bool owner_alive, Millis now) {
  return has_lost_owner(s, owner_alive) || is_overdue(s, now) ||
         is_unattended(s, owner_alive, now) || (s.phase == Phase::ended && now >= s.deadline);
}

HOLDFAST_INLINE Status escort(Session& s, Made& made, Millis now) {
  if (!is_escorted(s, now)) return Status::ok;
  // With input waiting, the peer would take it for a sign of loss.
  if (s.in.received <= s.in.released) make_ack(s, made.add(), s.in.released, now);
  return Status::pending;
}

// REQUIRES: catch_up() has run.
HOLDFAST_INLINE Status tick(Session& s, const World& world, Made& made) {
  const bool neglected = !s.facts.agreed.outbound && world.now - s.changed_at >= kNeglectedMs;
  if (s.phase == Phase::live && s.owner == 0 && (neglected || !world.socket_exists)) {
    enter(s, Phase::held, world);
  }
  if (s.wakes >= kMaxWakes) s.waking = false;
  if (!s.waking) return escort(s, made, world.now);
  if (s.splice.ifindex == 0) return Status::no_route;
  // A plain probe tries the link first: after half a glimpse, the peer could not be left waiting.
  const bool tries_link = seems_idle(s) && s.sighted_at == 0;
  if (tries_link && s.asked_at != 0) s.aside = true;
  if (world.now < rests_until(s)) {
    // The answer to a keep-alive may be lost among the probes of other sessions.
    if (keeps_alive(s, world.now)) make_ack(s, made.add(), s.in.committed, world.now);
    return Status::pending;
  }
  ++s.wakes;
  if (s.asked_at == 0) s.asked_at = world.now;
  if (tries_link) {
    make_probe(s, made.add(), world.now);
    return Status::pending;
  }
  // Behind a shut window Linux shows where its input in flight begins, which is proof too.
  if (is_guarded(s, world.now) && (!s.in_flight || (s.wakes & 1) == 0)) {
    glimpse(s, made, world.now);
    return Status::pending;
  }
  if (s.phase == Phase::ended) {
    // If the RST misses, the probe draws a segment, which the tombstone resets exactly.
    make_reset(made.add(), output_seq(s, s.out.acked));
  } else if (s.provisional && s.located && (s.wakes & 1) == 0 && s.sighted_at == 0) {
    // Only a retransmission can prove the offset now, and duplicates make some stacks send one.
    make_ack(s, made.add(), s.in.committed, world.now);
    made.repeats = kDuplicateThreshold;
    return Status::pending;
  } else if (s.provisional ? s.located : !has_output_on_its_way(s)) {
    // Output carries the ACK and the window itself, and the probe's answer sets it off.
    make_ack(s, made.add(), s.in.committed, world.now);
  }
  Segment& probe = made.add();
  make_probe(s, probe, world.now);
  if (s.provisional && !s.located && world.now - s.changed_at >= kPatienceMs &&
      (s.wakes & 1) != 0) {
    probe.seq = probe.seq + kFarAhead;
  }
  return Status::pending;
}

}  // namespace holdfast::protocol
