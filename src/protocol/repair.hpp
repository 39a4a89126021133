// Our socket's recovery of lost output, without SACK.
//
// Fast recovery sends one lost segment again in each round trip (RFC 6582), and a slow start that
// overruns a queue loses hundreds. Linux starts its timer again at each partial ACK, so it never
// times out, although a slow start from the first hole would be far quicker. Once the repairs have
// cost as much as a time-out would, the filter therefore drops one of them.
#pragma once

#include "protocol/hole.hpp"

namespace holdfast::protocol {

// Follows a retransmission of `length` bytes, and returns whether to drop it. The next one passes.
HOLDFAST_INLINE bool forgoes_repair(Session& s, Offset start, u32 length, Millis now) {
  constexpr u32 kRoundsOfATimeout = 4;  // With its slow start.
  constexpr Millis kLeastTimeoutMs = 200;
  Repair& r = s.repair;
  // After a time-out the socket sends that segment again, and then several at a time.
  if (start <= r.latest || start >= r.end || start > s.out.acked ||
      length > max<u32>(s.facts.agreed.peer_mss, 536)) {
    r = {.latest = start, .end = s.splice.sent, .began_at = static_cast<u32>(now)};
    return false;
  }
  r.latest = start;
  if (++r.rounds < kRoundsOfATimeout || static_cast<u32>(now) - r.began_at < kLeastTimeoutMs ||
      !is_long_run(s, r.end - start) || s.facts.agreed.sack) {
    return false;
  }
  r.end = 0;
  return true;
}

}  // namespace holdfast::protocol
