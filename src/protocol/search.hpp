// The search for a peer's RCV.NXT, with RSTs alone.
//
// After a refused store no ACK number is safe to send, and a stateful router passes no bare SYN
// from a server. It does pass a RST that lies in the peer's window. The peer answers that with an
// ACK (RFC 5961 section 3.2), and the tombstone then resets it at the exact number. The window is
// unknown, but lies somewhere in the stored output, and most likely near its start. So the RSTs go
// through that output in steps that grow from 0.5 KiB.
#pragma once

#include "protocol/transmit.hpp"

namespace holdfast::protocol {

// The ordinary repeats, which find a peer at once unless there is such a router.
constexpr u8 kRepeatsBeforeSearch = 3;

// Those have a RST at the end of the stored output, which is enough if that is short.
HOLDFAST_INLINE void plan_search(Session& s, Offset from) {
  constexpr Offset kShortOutput = 1024;
  constexpr u8 kSweeps = 2;  // In case the path loses the RST or its answer.
  if (s.out.sent - from > kShortOutput) s.search = {.from = from, .sweeps = kSweeps};
}

HOLDFAST_INLINE bool is_searching(const Session& s) {
  return s.search.sweeps != 0 && s.repeats >= kRepeatsBeforeSearch;
}

HOLDFAST_INLINE Seq take_step(Session& s) {
  const Offset step = s.search.step++;
  return output_seq(s, min(s.search.from + 32 * step * (step + 16), s.out.sent));
}

HOLDFAST_INLINE void search_for_peer(Session& s, Made& made) {
  constexpr u16 kMostSteps = 450;  // They cover 6 MiB, which is more than Linux has in flight.
  make_reset(made.first, take_step(s));
  make_reset(made.second, take_step(s));
  make_reset(made.third, take_step(s));
  made.count = 3;
  if (made.third.seq == output_seq(s, s.out.sent) || s.search.step >= kMostSteps) {
    s.search.step = 0;
    --s.search.sweeps;
  }
}

}  // namespace holdfast::protocol
