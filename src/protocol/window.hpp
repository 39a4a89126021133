// The window that the peer is told, and the SEQ that makes the peer take it.
//
// A sender stops counting its retries only behind a zero window, so the filter shuts the window
// whenever input cannot be acknowledged for long. Some senders never probe a zero window, so it
// also makes sure that the reopening arrives.
//
// A zero window hides whether the peer has input in flight. To find out, the filter sends a pulse:
// an open window, a probe and a zero window, back to back (pulse_window() in transmit.hpp).
#pragma once

#include "protocol/hole.hpp"
#include "protocol/queue.hpp"

namespace holdfast::protocol {

enum class WindowEvent : u8 {
  shut,           // The filter answers for a missing socket, or for a commit that has stalled.
  reopen,         // Input was committed, or nothing waits for a commit and a socket has room.
  peer_retrying,  // The peer has input in flight, and may have been retrying it for long.
  peer_idle,      // It has nothing in flight that our end lacks.
  no_answer,      // It does not answer our probes. Several small stacks never do.
  confirmed,      // It has the open window, or has been told it for a hold time.
  doubt,          // It seemed idle, but may have ignored our pulse for too low a SEQ.
};

HOLDFAST_INLINE constexpr bool is_zero(Window window) { return window >= Window::zero; }

// We do not know whether the peer has input in flight.
HOLDFAST_INLINE constexpr bool is_unheard(Window window) {
  return window == Window::zero_unheard || window == Window::reopened_unheard;
}

// It is open, and we know whether the peer has input in flight.
HOLDFAST_INLINE constexpr bool is_open_and_heard(Window window) {
  return window == Window::open || window == Window::reopened;
}

// It is zero, and the peer may have input in flight that no socket has. No commit would then reopen
// it, so the timer sends pulses.
HOLDFAST_INLINE constexpr bool is_pulsed(Window window) {
  return window == Window::zero_unheard || window == Window::zero_retrying;
}

// The most that the peer may be told now. lwIP fails an assertion if all its input is acknowledged
// while its persist timer runs, and only sending into an open window stops that timer.
HOLDFAST_INLINE constexpr Offset ack_point(const Session& s) {
  if (s.hole.keeps_ack) return s.in.last_ack_sent;
  return s.keeps_last_byte ? max(s.in.committed - 1, s.in.last_ack_sent) : s.in.committed;
}

// Only an ACK that moves makes it safe to open such a window for good.
HOLDFAST_INLINE constexpr bool needs_pulse(const Session& s) {
  return is_pulsed(s.window) && ack_point(s) == s.in.last_ack_sent;
}

// The table in docs/architecture.md.
HOLDFAST_INLINE constexpr Window next(Window window, WindowEvent event) {
  switch (event) {
    case WindowEvent::shut:
      if (window == Window::reopened_unheard) return Window::zero_unheard;
      return is_zero(window) ? window : Window::zero;
    case WindowEvent::reopen:
      return Window::reopened;
    case WindowEvent::peer_retrying:
      return Window::zero_retrying;
    case WindowEvent::peer_idle:
      if (window == Window::reopened_unheard) return Window::reopened;
      return is_zero(window) ? Window::zero : window;
    case WindowEvent::no_answer:
      return is_pulsed(window) ? Window::reopened_unheard : window;
    case WindowEvent::confirmed:
      return window == Window::reopened ? Window::open : window;
    case WindowEvent::doubt:
      return is_open_and_heard(window) ? Window::zero_unheard : window;
  }
  return window;
}

HOLDFAST_INLINE void on(Session& s, WindowEvent event) {
  s.window = next(s.window, event);
  if (is_zero(s.window)) {
    s.hole.keeps_ack = false;  // Most stacks stop their timer there.
  } else {
    s.zero_since = s.pulse_ticks = 0;
    on(s, QueueEvent::opened);
  }
}

// The peer goes on retransmitting behind our zero window, as Linux does. Once is not enough to
// tell, since the path may have lost that window.
HOLDFAST_INLINE constexpr bool ignores_zero_window(const Session& s) { return s.zero_retries >= 2; }

// Moves the commit point. A peer that may be lwIP, as that is usually built, may be waiting behind
// our zero window with all of that input. Any other needs an ACK that moves. The window scale says
// nothing of that, since any stack derives it from its buffer.
HOLDFAST_INLINE void set_committed(Session& s, Offset offset) {
  const bool may_persist = s.persists != 0
                               ? offset > s.in.last_ack_sent
                               : !s.facts.agreed.timestamps && offset > s.in.last_ack_sent + 1;
  s.in.committed = offset;
  raise(s.in.received, offset);
  if (may_persist && s.kin == Kin::unknown && is_zero(s.window) && !ignores_zero_window(s)) {
    s.keeps_last_byte = true;
  }
  if (offset > s.in.fin) s.keeps_last_byte = false;
}

// The socket has input that the application has yet to commit, and that commit will reopen.
HOLDFAST_INLINE constexpr bool is_commit_due(const Session& s) {
  return s.in.socket_rcv_nxt > s.in.committed;
}

// The window field of every segment to the peer. The right edge stays where the socket put it,
// although the ACK is lower. A `pulse` shows the room that a zero window hides.
HOLDFAST_INLINE u16 advertised_window(const Session& s, Offset ack, bool pulse = false) {
  if (is_zero(s.window) && !pulse) return 0;
  const Offset edge = keeps_edge(s) ? min(s.in.edge, s.in.offered) : s.in.edge;
  return window_field(edge - ack, s.facts.agreed.local_scale);
}

// The peer has room for output that it has yet to acknowledge, so a socket will send that again.
HOLDFAST_INLINE bool has_output_on_its_way(const Session& s) {
  return min(s.out.sent, s.out.edge) > s.out.acked;
}

// SND.NXT, as far as it lies in the peer's window. Plain TCP gives an empty segment this SEQ.
HOLDFAST_INLINE Offset plain_seq(const Session& s) {
  return max(min(s.out.sent, s.out.edge), s.out.acked);
}

// The SEQ of an empty segment whose window has to count. After the peer's FIN none has to, and
// Watt-32 resets a connection whose FIN is acknowledged from beyond its RCV.NXT.
HOLDFAST_INLINE Offset update_seq(const Session& s) {
  const Offset floor = s.in.committed > s.in.fin ? 0 : min(s.updates.floor, s.out.edge - 1);
  return max(plain_seq(s), floor);
}

// Our empty segments run ahead of our output, until real output passes them.
HOLDFAST_INLINE bool is_seq_ahead(const Session& s) {
  return s.updates.floor > s.out.sent && s.in.committed <= s.in.fin;
}

// Notes which SEQs have carried which window, for a segment to the peer that covers [start, stop).
HOLDFAST_INLINE void note_update(Session& s, Offset start, Offset stop, u16 window) {
  if (window != 0) raise(s.updates.open_seq, start);
  if (window == 0) raise(s.updates.zero_end, s.out.sent);
  if (window == 0 || start < s.updates.zero_end) raise(s.updates.zero_end, stop);
}

// BSD, lwIP and older Linux take a smaller window only from a segment whose SEQ or ACK is new, and
// our ACK cannot move. SND.NXT is new if our last segment had data. Otherwise the SEQ has to go one
// further. A NAT takes that for unacknowledged data, so it is done only for a peer that is
// counting retries.
HOLDFAST_INLINE void shut_window(Session& s, bool peer_counts_retries) {
  on(s, WindowEvent::shut);
  if (peer_counts_retries && update_seq(s) <= s.updates.open_seq) {
    raise(s.updates.floor, s.updates.open_seq + 1);
  }
}

// A lost table may have left the peer's SND.WL1 past the end of our output, one SEQ further for
// each time that it shut the window with no output in between. So the SEQs past the output are
// divided into bands, and each table uses a band above those of the tables that were lost before
// it. The owner notes in the version record that a table has gone past the output at all, and
// long before it needs a further band.
constexpr Offset kSeqsPerTable = 64;
constexpr Offset kSeqStep = 4;

HOLDFAST_INLINE Offset start_of_lost_bands(const Session& s) {
  return s.updates.lost_wl1 - kSeqsPerTable * s.tables_lost;
}

// The last band that this table has reached, or soon may. Band zero is the output's own SEQ, so a
// session's first table is in band one as soon as it goes past that.
HOLDFAST_INLINE u16 last_seq_band(const Session& s) {
  // An adopted socket may not have sent all the stored output, where a lost table's bands begin.
  const Offset lead = s.updates.floor - max(s.out.sent_bound, start_of_lost_bands(s));
  if (lead <= 0) return 0;
  const Offset ahead = max(lead + (kSeqsPerTable >> 1), kSeqsPerTable);
  return static_cast<u16>(min<u64>(static_cast<u64>(ahead) / kSeqsPerTable, INT16_MAX));
}

HOLDFAST_INLINE bool outgrows_seq_band(const Session& s) {
  return s.window != Window::open && last_seq_band(s) > s.tables_lost;
}

// Sets Updates::lost_wl1, from the most output that can have been sent.
HOLDFAST_INLINE void bound_lost_wl1(Session& s) {
  if (s.tables_lost != 0) {
    raise(s.updates.lost_wl1, s.out.sent_bound + kSeqsPerTable * s.tables_lost);
  }
  // An ACK for output before that does not show that the peer has taken a window from it.
  raise(s.updates.zero_end, s.updates.lost_wl1);
}

// Whether the peer may be ignoring our windows, because a lost table has raised its SND.WL1.
HOLDFAST_INLINE bool may_be_behind_wl1(const Session& s) {
  return s.updates.lost_wl1 > max(s.updates.floor, s.out.acked);
}

// The record says that a table went past the output, or else one was lost before it could say so.
// Or this table has itself used a SEQ of the lost one's band.
HOLDFAST_INLINE bool is_likely_behind_wl1(const Session& s) {
  return s.tables_lost > 1 || s.answered_late;
}

// Moves our SEQ into this table's band, unless the stored output reaches the edge of the peer's
// window. That output will pass SND.WL1 by itself, and the SEQs in the window are better kept.
HOLDFAST_INLINE void pass_lost_wl1(Session& s) {
  if (start_of_lost_bands(s) < s.out.edge) raise(s.updates.floor, s.updates.lost_wl1);
}

// For a peer that repeats its input and may have one retry left. The lost table may have sent
// output up to the edge of the peer's window, so the SEQ jumps to near there. A few SEQs are left,
// to shut the window again and for later tables.
HOLDFAST_INLINE void pass_lost_wl1_at_once(Session& s) {
  const Offset half = (s.out.edge - update_seq(s)) >> 1;
  const Offset share = u32{kSeqsPerTable} / max<u32>(s.tables_lost, 1);
  raise(s.updates.floor, min(s.out.edge - max(min(share, half), kSeqStep), s.updates.lost_wl1));
}

}  // namespace holdfast::protocol
