// When a waking session is ticked. Each has a schedule of its own, so an unreachable peer delays no
// other. The gaps grow until the wake-ups of a recovery fit whatever link they share. And they are
// scattered, or they would overflow its queue together at every round, and lose the same ones.
#pragma once

#include "protocol/proof.hpp"

namespace holdfast::protocol {

// Each gap is lengthened at random, by up to as much again. The first is to end before the
// socket's first retransmission.
constexpr Millis kFirstGapMs = 100;
constexpr Millis kLongestGapMs = 2000;
constexpr Millis kProbeGapMs = 510;  // Linux answers one probe in 500 ms.
// A peer that has probed this lately may give up after a few seconds of silence.
constexpr Millis kKeepAliveMemoryMs = 10'000;
constexpr Millis kKeepAliveGapMs = 200;

// Proving an idle session takes a dozen packets, and most rebuilt sessions are idle. Where probes
// get lost they step aside for those that wait, until either end speaks or their turn comes. The
// turns are spread over this long, and begin after half as long.
constexpr Millis kTurnsMs = 20'000;
// Every turn leaves this long before the deadline: enough for another outage, and then the proof.
constexpr Millis kReserveMs = 30'000;

// The backlog of an outage can fill the link for as long again, and a few keep-alives lost in a row
// end a connection. Any ACK stands in for their answers, and has to cross the link only one way.
constexpr Millis kEscortMs = 20'000;
constexpr Millis kEscortGapMs = 800;
constexpr Millis kWatchfulGapMs = 5000;

HOLDFAST_INLINE bool keeps_alive(const Session& s, Millis now) {
  return s.probed_at != 0 && now - s.probed_at < kKeepAliveMemoryMs;
}

HOLDFAST_INLINE void note_probe(Session& s, Millis now) {
  // Its next tick may be further off than such a peer will wait.
  if (s.provisional && s.waking && !keeps_alive(s, now)) start_waking(s);
  s.watchful = s.probed_at != 0 && now - s.probed_at <= kWatchfulGapMs;
  s.probed_at = now;
}

HOLDFAST_INLINE bool is_escorted(const Session& s, Millis now) {
  return s.watchful && s.phase == Phase::live && !s.provisional &&
         s.changed_at - s.probed_at < kKeepAliveMemoryMs && now - s.changed_at < kEscortMs;
}

HOLDFAST_INLINE Millis scatter(Millis span, u64 id, Millis now) {
  constexpr u64 kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const u64 mixed = ((id ^ static_cast<u64>(now)) * kGoldenRatio) >> 32;
  return static_cast<Millis>(mixed % static_cast<u64>(span));
}

HOLDFAST_INLINE Millis first_gap(u64 id, Millis now) {
  return kFirstGapMs + scatter(kFirstGapMs, id, now);
}

HOLDFAST_INLINE Millis turn_of(const Session& s) {
  const Millis slack = s.deadline - s.changed_at - kReserveMs;
  const Millis span = min(kTurnsMs, max<Millis>(slack * 5 >> 3, 1));
  return s.changed_at + (span >> 1) + scatter(span, s.facts.id, 0);
}

// No probe goes out until then: its answer would not count as proof, or would not come, or others
// need the link more.
HOLDFAST_INLINE Millis rests_until(const Session& s) {
  if (!s.provisional || !s.located) return 0;
  if (s.aside) return max(s.quiet_until, turn_of(s));
  if (s.sighted_at != 0 && s.sighted_at != kSightingsVoid) return s.sighted_at + kProbeGapMs;
  return max(s.quiet_until, seems_idle(s) ? s.answered_at + kProbeGapMs : 0);
}

HOLDFAST_INLINE Millis next_gap(const Session& s, Millis now) {
  if (!s.waking) return kEscortGapMs + scatter(kEscortGapMs, s.facts.id, now);
  const Millis grown = kFirstGapMs + kFirstGapMs / 4 * s.wakes * (s.wakes + 1);  // 150, 250, 400
  const Millis gap = min(grown, keeps_alive(s, now) ? kKeepAliveGapMs : kLongestGapMs);
  const Millis extra = scatter(gap, s.facts.id, now);
  if (keeps_alive(s, now)) return gap + extra;
  const Millis least = max(gap, s.provisional && !is_quiet(s, now) ? kProbeGapMs : 0);
  const Millis rest = rests_until(s) - now;
  return (rest > 0 ? rest : least) + extra;
}

}  // namespace holdfast::protocol
