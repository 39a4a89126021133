// The changes of phase that any event may cause.
#pragma once

#include "protocol/voice.hpp"

namespace holdfast::protocol {

HOLDFAST_INLINE void enter(Session& s, Phase phase, const World& world) {
  // A provisional session has one hold time to prove itself, whatever happens to its owners.
  // Any other keeps a deadline that an operator has extended.
  if (phase == Phase::ended) s.deadline = 0;
  if (!s.provisional || phase == Phase::ended) raise(s.deadline, world.now + world.hold_ms);
  if (phase == Phase::held && s.on_offer) s.owner = s.store_id = 0;  // Anyone may try again.
  s.phase = phase;
  s.changed_at = world.now;
  s.waking = s.aside = s.connecting = s.mending = false;
}

HOLDFAST_INLINE void end(Session& s, Reason reason, const World& world) {
  enter(s, Phase::ended, world);
  s.reason = reason;
  open_window(s);  // Linux keeps even a FIN back from a zero window.
  s.provisional = s.paused = s.in_flight = false;
  raise(s.in.edge, s.in.committed + kSmallWindow);
  if (reason != Reason::finished && reason != Reason::reset_by_peer) start_waking(s);
}

HOLDFAST_INLINE bool has_lost_owner(const Session& s, bool owner_alive) {
  return (s.phase == Phase::live || s.phase == Phase::armed) && s.owner != 0 && !owner_alive;
}

HOLDFAST_INLINE bool is_overdue(const Session& s, Millis now) {
  return (s.phase == Phase::held || s.phase == Phase::armed || s.provisional) && now >= s.deadline;
}

// The filter has no timers, so every event starts by catching up.
HOLDFAST_INLINE void catch_up(Session& s, const World& world) {
  if (has_lost_owner(s, world.owner_alive)) enter(s, Phase::held, world);
  if (is_overdue(s, world.now)) {
    end(s, s.provisional ? Reason::unproven : Reason::hold_expired, world);
  }
}

HOLDFAST_INLINE bool is_output_finished(const Session& s) { return s.out.acked > s.out.fin; }

HOLDFAST_INLINE bool is_socket_done_sending(const Session& s) {
  return s.may_end && min(s.out.acked, s.splice.sent) > s.out.fin;
}

// The socket has had both FINs through, so the kernel may have let go of it.
HOLDFAST_INLINE bool is_socket_finished(const Session& s) {
  return is_socket_done_sending(s) && s.in.taken > s.in.fin;
}

HOLDFAST_INLINE void finish_if_done(Session& s, const World& world) {
  if (s.phase == Phase::live && is_socket_finished(s) && s.in.released > s.in.fin) {
    end(s, Reason::finished, world);
  }
}

}  // namespace holdfast::protocol
