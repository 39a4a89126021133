// Who speaks for our end of a session, and how that changes.
#pragma once

#include "protocol/shift.hpp"
#include "protocol/transmit.hpp"

namespace holdfast::protocol {

// The outage that every session is promised to survive.
constexpr Millis kPromisedOutageMs = 20'000;
// Long enough for a few of an owner's attempts at a splice, which come at most 2 s apart.
constexpr Millis kAttemptsMs = 5000;

enum class PhaseEvent : u8 {
  socket_lost,  // The socket or its owner has died.
  arm,          // An owner has presented a position that fits.
  syn,          // The armed socket has sent its SYN.
  established,  // It has finished its handshake.
  adopt,        // The socket has outlived the table, and its owner has described it.
  adopt_plain,  // The same, for a socket that is not protected.
  end,          // Both FINs are through, either end has reset it, or its hold is over.
  take,         // An owner is going to serve it until it has a socket.
};

// The table in docs/architecture.md.
HOLDFAST_INLINE constexpr Phase next(Phase phase, PhaseEvent event) {
  if (phase == Phase::ended || (phase == Phase::unprotected && event != PhaseEvent::end)) {
    return phase;
  }
  const bool refilled = is_refilled(phase);
  switch (event) {
    case PhaseEvent::socket_lost:
      return refilled ? phase : Phase::held;
    case PhaseEvent::arm:
      return phase == Phase::live ? phase : Phase::armed;
    case PhaseEvent::syn:
      return phase == Phase::armed ? Phase::connecting : phase;
    case PhaseEvent::established:
      return phase == Phase::connecting ? Phase::live : phase;
    case PhaseEvent::adopt:
      return refilled ? Phase::live : phase;
    case PhaseEvent::adopt_plain:
      return refilled ? Phase::unprotected : phase;
    case PhaseEvent::end:
      return Phase::ended;
    case PhaseEvent::take:
      return phase == Phase::held ? Phase::early : phase;
  }
  return phase;
}

HOLDFAST_INLINE void on(Session& s, PhaseEvent event, const World& world) {
  const Phase phase = next(s.phase, event);
  if (phase == s.phase) return;
  // Only a session that was served starts a new hold, so attempts that keep failing do not prolong
  // it, but see prolong_if_cut_off(). A deadline that the daemon has extended stands.
  if (is_served(s)) {
    s.held_at = world.now;
    raise(s.deadline, world.now + world.hold_ms);
  }
  if (phase == Phase::ended) s.deadline = world.now + world.hold_ms;
  if (phase == Phase::held && s.store_id == 0) s.owner = 0;  // Any owner may have it.
  if (s.phase == Phase::live) s.early.until = 0;
  if (phase != Phase::early) s.early.witness = 0;
  s.early.has_rung = false;
  s.phase = phase;
  s.changed_at = world.now;
  note_use_of_shift(s);
  s.filled_hole = s.hole.keeps_ack = false;
  on(s, TimerEvent::stop);
  on(s, QueueEvent::leave);
  guard_keep_alives(s, world.now);
}

HOLDFAST_INLINE void end(Session& s, Reason reason, const World& world) {
  on(s, PhaseEvent::end, world);
  s.reason = reason;
  s.reset_checks = 0;
  // Behind a zero window, a peer may not repeat the FIN whose ACK it has missed.
  if (reason == Reason::finished && s.window != Window::open) {
    on(s, TimerEvent::wake);
    on(s, TimerEvent::answered);
  }
  // Linux keeps even a FIN back from a zero window.
  on(s, WindowEvent::reopen);
  s.paused = s.keeps_last_byte = false;
  raise(s.in.edge, s.in.committed + kSmallWindow);
  if (reason != Reason::finished && reason != Reason::reset_by_peer) on(s, TimerEvent::reset);
}

// A tick ends a hold. No application can resume without the daemon, so while that is away the
// filter goes on answering for the sake of one that waits for it. Such an application keeps making
// calls. If none has, for a whole hold time, the peer's next segment ends the hold.
HOLDFAST_INLINE bool is_overdue(const Session& s, Millis now) {
  return is_held(s) && now >= s.deadline;
}

HOLDFAST_INLINE bool is_abandoned(const Session& s, const World& world) {
  return is_overdue(s, world.now) && world.now - world.called_at >= world.hold_ms;
}

HOLDFAST_INLINE bool has_lost_owner(const Session& s, bool owner_alive) {
  return (has_socket(s) || s.phase == Phase::armed || s.phase == Phase::early) && s.owner != 0 &&
         !owner_alive;
}

HOLDFAST_INLINE bool has_outstayed(const Session& s, Millis now) {
  return s.phase == Phase::early && now >= s.early.until;
}

// Nothing tells an entry that its owner has gone, or is late with a socket, so every event starts
// with this.
HOLDFAST_INLINE void notice_lost_owner(Session& s, const World& world) {
  if (has_lost_owner(s, world.owner_alive) || has_outstayed(s, world.now)) {
    on(s, PhaseEvent::socket_lost, world);
  }
}

HOLDFAST_INLINE bool is_output_finished(const Session& s) { return s.out.acked > s.out.fin; }

HOLDFAST_INLINE bool is_socket_done_sending(const Session& s) {
  return s.shut_down && acked_of_socket(s) > s.out.fin;
}

// The socket has had both FINs through, so the kernel may have let go of it.
HOLDFAST_INLINE bool is_socket_finished(const Session& s) {
  return is_socket_done_sending(s) && s.in.socket_rcv_nxt > s.in.fin;
}

HOLDFAST_INLINE void finish_if_done(Session& s, const World& world) {
  if (s.phase == Phase::live && is_socket_finished(s) && s.in.last_ack_sent > s.in.fin) {
    end(s, Reason::finished, world);
  }
}

}  // namespace holdfast::protocol
