// Finding out whether a peer has hung up on a request that it sent during an outage.
//
// Linux keeps its FIN back behind a zero window, so it would come only after the request had been
// carried out. A pulse lets it through, and the answer to the pulse's probe shows that none is
// kept.
// But recent kernels also want room in their congestion window, which after a time-out only an
// ACK can make. So the server layer stores such a request, and handles it after the peer's answer.
#pragma once

#include "protocol/calls.hpp"
#include "protocol/transmit.hpp"

namespace holdfast::protocol {

// A peer that has not answered by then is taken to be waiting still.
constexpr Millis kSoundingMs = 1000;

// It has input that the store lacks, and so was never acknowledged.
HOLDFAST_INLINE bool may_be_abandoned(const Session& s, const Call& stored, const World& world) {
  return world.abandoned != Abandoned::serve && s.phase == Phase::held &&
         !s.facts.agreed.outbound && stored.input < min(s.in.received, s.in.fin);
}

// Whether the resume has to be tried again later. The first attempt of each hold sends the pulse.
HOLDFAST_INLINE bool awaits_fin(Session& s, const World& world, Made& made) {
  if (s.in.fin != kNever || !is_zero(s.window)) return false;
  if (s.sounded_at >= s.changed_at)
    return s.asked_at != 0 && world.now - s.sounded_at < kSoundingMs;
  s.sounded_at = world.now;
  const Window window = s.window;
  on(s, WindowEvent::peer_retrying);  // So that the pulse's zero window has a SEQ that counts.
  pulse_window(s, made, world.now);
  s.window = window;
  return true;
}

// The peer has not answered since the ACK for its input from the outage. If it has closed, stored
// output can also draw a RST before that ACK, and the FIN then never comes.
HOLDFAST_INLINE bool may_hide_fin(const Session& s, const World& world) {
  if (world.abandoned == Abandoned::serve || s.facts.agreed.outbound) return false;
  if (s.reason == Reason::reset_by_peer) return s.in.committed < s.splice.input_start;
  return was_resumed(s) && (is_zero(s.window) || s.timer == Timer::probe || wants_first_tick(s));
}

}  // namespace holdfast::protocol
