// The peer's window when only the peer has its input, or only a lost table knew what it was told.
#pragma once

#include "protocol/lifecycle.hpp"

namespace holdfast::protocol {

// More than any one table is likely to add to Output::lead.
constexpr Offset kLeadPerTable = 64;
constexpr Offset kLeadStep = 4;

// The peer takes no window from a SEQ below one that it has seen, so each table outbids the last.
// Output that goes past the peer's window does that by itself, and needs room left for a new SEQ.
HOLDFAST_INLINE void outbid_lost_lead(Session& s) {
  const Offset end = s.out.vouched < s.out.edge ? s.out.vouched : s.out.sent;
  raise(s.out.lead, end + kLeadPerTable * s.tables_lost);
}

// A peer that probes an open window with data may be ignoring our empty segments for their low SEQ.
// The step is small, since the probe may only have crossed the opening, and the next table has to
// outbid it. An empty probe shows nothing: it may be a keep-alive.
HOLDFAST_INLINE void seek_lead(Session& s) {
  if (window_from(s, s.in.released) != 0) raise(s.out.lead, empty_position(s) + kLeadStep);
}

// A peer that repeats its input may have taken its last window from a SEQ that only a lost table
// knew, and may have just one retry left. So the lead jumps past all that such a table can have
// sent, or else to near the edge of the peer's window. What is spared there serves to shut the
// window again, for further retries, and for later tables.
HOLDFAST_INLINE void press_lead(Session& s, const Segment& segment, Offset start) {
  const bool repeats = start <= s.in.committed && s.in.committed < start + segment.span();
  // A one-byte probe of a shut window shows that the peer has heard.
  const bool obeys = s.closed && segment.length == 1 && !segment.has(kPsh | kFin);
  if (!repeats || obeys || !was_restored(s)) return;
  const u32 tables = max<u32>(s.tables_lost, 1);
  const Offset half = (s.out.edge - empty_position(s)) >> 1;
  const Offset spare = max(min<Offset>(u32{kLeadPerTable} / tables, half), kLeadStep);
  raise(s.out.lead, min(s.out.edge - spare, s.out.vouched + kLeadPerTable * tables));
}

// The lead is kept inside the peer's window as we last knew it. A peer that ignores us for that may
// send nothing but probes, which lie outside our window and teach us nothing else.
HOLDFAST_INLINE void free_lead(Session& s, const Segment& probe) {
  const bool current = !probe.partial && probe.ack == output_seq(s, s.out.acked);
  if (!current || !was_restored(s) || s.provisional || s.out.lead < s.out.edge) return;
  raise(s.out.edge, s.out.acked + peer_window(s, probe));
}

// The peer has sent input or has asked for room, so its timer is not about to end the connection.
HOLDFAST_INLINE void give_room(Session& s, Millis now) {
  s.in_flight = false;
  if (s.phase == Phase::live && !is_quiet(s, now)) open_window(s);
}

// Whether the window is shut because the peer may be retrying input that no socket has. A commit or
// a request for room opens it in every case. The cases differ in what an empty answer is worth:
//   in_flight    Nothing, since the shut window hides input that is known to exist.
//   unheard      It opens the window, unless it shows input in flight.
//   provisional  Likewise, but only once it amounts to proof.
HOLDFAST_INLINE bool is_guarded(const Session& s, Millis now) {
  return s.closed && (s.in_flight || s.unheard || (s.provisional && s.located)) &&
         !is_quiet(s, now);
}

// An adopted peer's first word. If it has input in flight, it may have spent its retries while
// there was no table.
HOLDFAST_INLINE void hear_first(Session& s, const Segment& segment, Offset start) {
  s.unheard = false;
  outbid_lost_lead(s);  // A socket that is catching up did not know where the peer's window is.
  if (s.phase != Phase::live) return;
  if (segment.span() == 0 && start > s.in.received) {
    s.in_flight = true;
    close_window(s, true);
    start_waking(s);
  } else if (s.closed && s.in.received <= s.in.committed) {
    open_window(s);
    start_waking(s);
  }
}

}  // namespace holdfast::protocol
