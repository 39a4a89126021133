// Timestamps (RFC 7323): one rising clock toward the peer, whichever socket is behind it.
#pragma once

#include "protocol/segment.hpp"
#include "protocol/session.hpp"

namespace holdfast::protocol {

// Further behind than this, a TSval is a clock that has wrapped, not one that is a tick late.
constexpr i64 kClockSlackMs = 60'000;
// The longest that a path is taken to hold one segment back behind others. A TSval that is older by
// more ticks than this belongs to a duplicate from before the sequence numbers wrapped.
constexpr Millis kReorderMs = 1000;
// A remembered TSval means nothing once the peer's clock may have gone half way round (RFC 7323
// section 5.5). Linux can count in microseconds, which takes 35 minutes.
constexpr Millis kEchoLifeMs = INT32_MAX / 1000;
constexpr Millis kStaleEchoMs = 500;  // An older echo is moved on. See echo_age().
constexpr Millis kJitterMs = 100;     // Changes of delay may hide this much of a clock's drift.

HOLDFAST_INLINE Seq read_clock(const Clock& clock, Millis now) { return Seq{clock.offset} + now; }

HOLDFAST_INLINE void set_clock(Clock& clock, Seq value, Millis now) {
  clock.offset = (value - now).raw;
}

// The TSval to send in place of `value`. The peer drops a segment whose TSval has fallen.
HOLDFAST_INLINE Seq next_tsval(Clock& clock, Seq value) {
  const i64 behind = clock.last - value;
  if (behind <= 0 || behind > kClockSlackMs) clock.last = value;
  return clock.last;
}

HOLDFAST_INLINE bool has_echo(const Clock& clock, Millis now) {
  return clock.echo_at != 0 && now - clock.echo_at < kEchoLifeMs;
}

// PAWS (RFC 7323 section 5.3), with room for reordering. The socket applies the exact rule.
HOLDFAST_INLINE bool is_old_duplicate(const Clock& clock, const Segment& segment, Millis now) {
  return segment.has_timestamps && has_echo(clock, now) && clock.echo - segment.tsval > kReorderMs;
}

HOLDFAST_INLINE bool is_before_echo(const Clock& clock, const Segment& segment, Millis now) {
  return segment.has_timestamps && has_echo(clock, now) && segment.tsval - clock.echo < 0;
}

// Updates TS.Recent. Like Linux, it takes zero for none, which some stacks put in their SYN.
HOLDFAST_INLINE void hear_tsval(Clock& clock, const Segment& segment, Millis now) {
  if (!segment.has_timestamps || segment.tsval.raw == 0 || is_before_echo(clock, segment, now)) {
    return;
  }
  if (clock.echo_at == 0) {
    clock.first_echo = segment.tsval;
    clock.first_echo_at = now;
  }
  clock.echo = segment.tsval;
  clock.echo_at = now;
}

// The socket echoes a newer TSval than ours if that came in fragments, which only it can check.
HOLDFAST_INLINE void hear_sockets_echo(Clock& clock, const Segment& segment, Millis now) {
  if (!segment.has_timestamps || segment.tsecr.raw == 0 || clock.echo_at == 0 ||
      segment.tsecr - clock.echo <= 0) {
    return;
  }
  clock.echo = segment.tsecr;
  clock.echo_at = now;
}

// How far to move the echo on in an ACK that ends a long wait. The peer would take the wait for a
// round trip, and set its timer to many seconds. The echo must never lie in the peer's future, so
// it moves by less than the wait, and only for a clock that was seen to tick at 1 kHz or slower.
// The peer takes what is left for a round trip, so that margin shrinks the longer we have watched.
HOLDFAST_INLINE i64 echo_age(const Clock& clock, Millis now) {
  const Millis wait = now - clock.echo_at;
  const Millis watched = clock.echo_at - clock.first_echo_at;
  if (wait < kStaleEchoMs || watched < kStaleEchoMs) return 0;
  const i64 error = Seq{static_cast<u32>(watched)} + clock.first_echo.raw - clock.echo;
  const i64 drift = max(error, -error);
  // A clock of 1 kHz, as Linux has. The margin is the drift seen so far, scaled to the wait.
  if (drift <= min(watched >> 4, kReorderMs)) {
    const u64 doubt = static_cast<u64>(wait * (drift + kJitterMs)) / static_cast<u64>(watched);
    return wait - min(static_cast<i64>(doubt) + (wait >> 9), wait >> 4);
  }
  // A slower clock: old BSD's ticks twice a second. Its rate is estimated from below, since the
  // first tick that we saw may have come at once, and the first segment may have been delayed.
  const i64 ticks = clock.echo - clock.first_echo;
  if (ticks < 2 || ticks > watched >> 1 || watched > kEchoLifeMs * 1000) return 0;
  const u64 least = static_cast<u64>((wait - (wait >> 9)) * (ticks - 1));
  const auto age = [&](Millis delay) {
    return static_cast<i64>(least / static_cast<u64>(watched + delay));
  };
  return max(age(kReorderMs), min(age(kJitterMs), wait >> 9));
}

}  // namespace holdfast::protocol
