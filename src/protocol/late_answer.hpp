// The answer to a segment that came while the table was incomplete. The daemon brings its numbers.
#pragma once

#include "protocol/calls.hpp"
#include "protocol/transmit.hpp"

namespace holdfast::protocol {

HOLDFAST_INLINE bool was_probe(const Session& s, const Missed& missed) {
  return missed.seq == input_seq(s, s.in.last_ack_sent - 1);
}

// The peer was taken to be idle, and has turned out to have sent input.
HOLDFAST_INLINE void note_missed_input(Session& s, const Call& call, Millis now) {
  if (has_flag(call, kIfHeld) && s.backlog.next_ask_at == kNever && !was_probe(s, call.missed)) {
    note_dropped_input(s, now, now);
  }
}

// Until the peer speaks to the new entry, only the missed segment shows its RCV.NXT and its window.
// The stored output may end far beyond those, and a NAT answers a segment from there with a RST.
HOLDFAST_INLINE Status answer_late(Session& s, const Call& call, Made& made, Millis now) {
  const bool is_for_probe = has_flag(call, kPeerWaits);
  if (s.phase == Phase::ended && !(is_for_probe && s.reason == Reason::finished)) {
    return Status::ended;
  }
  const Offset rcv_nxt = output_offset(s, call.missed.ack);
  const bool locates = call.window != 0 && rcv_nxt >= 0 && rcv_nxt <= s.out.sent_bound;
  if (is_for_probe && !(locates && was_probe(s, call.missed))) return Status::out_of_range;
  merge_paths();
  const bool is_unlocated = s.out.highest_ack < 0;
  Offset seq = update_seq(s);
  if (locates && (is_unlocated || rcv_nxt > seq)) seq = rcv_nxt;
  merge_paths();
  make_ack_at(s, made.add(), seq, s.in.last_ack_sent, now);
  if (!has_flag(call, kIfHeld) || !is_refilled(s) || !is_unlocated || s.in.committed > s.in.fin) {
    return Status::ok;
  }
  // Input may have been a retry, and its sender may take a zero window only from a new SEQ. The
  // last that the lost table could have used is new, and needs no note in the version record. It
  // becomes the peer's SND.WL1, so the reopening has to come from further on. If the peer's window
  // ends before that SEQ, the answer comes from no further than the output will go.
  const Offset edge = rcv_nxt + (Offset{call.window - 1} << (s.facts.agreed.peer_scale & 0xf));
  seq = s.updates.lost_wl1 - 1;
  if (locates && seq > edge) {
    seq = min(edge, s.out.sent_bound);
  } else {
    s.answered_late = true;
  }
  merge_paths();
  make_ack_at(s, made.add(), seq, s.in.last_ack_sent, now);
  return Status::ok;
}

}  // namespace holdfast::protocol
