// The first handshake, which the kernel makes with the peer while the filter takes notes.
#pragma once

#include "protocol/shift.hpp"
#include "protocol/transmit.hpp"

namespace holdfast::protocol {

struct Opening {
  Segment ours;
  Segment theirs;
  Millis ours_at;  // Zero until seen.
  Millis theirs_at;
  Millis moved_at;  // When a frozen table may have dropped its first input, or zero.
  // When their SYN first went unanswered for lack of room, or zero. See filter/listen_queue.hpp.
  Millis kept_since;
  Path path;
  u32 ifindex;
  u32 arrives_by;  // The interface of their SYN.
  u8 service;
  bool outbound;
  bool protect;
  bool shifted;   // As Session::shifted.
  bool diverted;  // The host has given their SYN to something else. See filter/diverted.hpp.
};

// The ACK field of a SYN that is to be protected, as the kernel gets it. The kernel ignores that
// field but keeps the header, so the socket still says how it opened when the table is lost.
constexpr u32 kProtectedSyn = 0x4846'5031;
// Its urgent pointer, likewise, if its number is shifted.
constexpr u16 kShiftedSyn = 0x4853;

// Their SYN waits for a listener, and the peer has had no answer.
HOLDFAST_INLINE bool is_kept(const Opening& opening) {
  return opening.kept_since != 0 && opening.ours_at == 0;
}

// Leaves a SYN with only what a splice can carry. The header is written again from the Segment,
// which drops Fast Open, MPTCP and unknown options. Without Fast Open, data on a SYN is ignored.
HOLDFAST_INLINE void restrict_syn(Segment& syn, bool sack) {
  syn.flags &= static_cast<u8>(~kEcn);
  syn.permits_sack = syn.permits_sack && sack;
}

// Whether this segment from the peer is the one that establishes the connection.
HOLDFAST_INLINE bool completes(const Opening& opening, const Segment& segment) {
  if (opening.ours_at == 0 || segment.has(kRst) || !segment.has(kAck) ||
      !(segment.ack == opening.ours.seq + 1) || segment.has(kSyn) != opening.outbound) {
    return false;
  }
  const i64 start = segment.seq - (opening.theirs.seq + 1);
  // A keep-alive counts: the peer may have nothing else to say after a final ACK that was lost.
  return opening.outbound || (start >= -1 && start <= opening.ours.window);
}

// Whether this is the SYN-ACK of a peer that was dialling again from a tombstone's port, and has
// taken that tombstone's SYN for a simultaneous open.
HOLDFAST_INLINE bool answers_bare_syn(const Session& s, const Segment& segment) {
  return (segment.flags & (kSyn | kAck | kRst)) == (kSyn | kAck) && s.phase == Phase::ended &&
         s.in.last_ack_sent < 0 && !s.facts.agreed.outbound &&
         segment.ack == output_seq(s, s.out.sent + 1);
}

// Makes that exchange a handshake. The session has no socket, so it is offered to an owner.
HOLDFAST_INLINE void open_simultaneously(Opening& opening, const Session& tombstone,
                                         const Segment& syn_ack, Millis now) {
  opening = {};
  make_bare_syn(tombstone, opening.ours, now);
  opening.theirs = syn_ack;
  opening.ours_at = opening.theirs_at = now;
  opening.service = tombstone.service;
  opening.protect = opening.shifted = true;
}

// REQUIRES: `s` is zero, and the opening has both SYNs.
HOLDFAST_INLINE void establish(Session& s, const Opening& opening, u64 id, u64 table_id,
                               Millis now) {
  const Segment& ours = opening.ours;
  const Segment& theirs = opening.theirs;
  const bool scaling = ours.has_scale && theirs.has_scale;
  s.facts = {id, table_id, ours.seq, theirs.seq, {}};
  s.facts.agreed = {.peer_mss = theirs.mss,
                    .local_scale = scaling ? ours.scale : u8{0},
                    .peer_scale = scaling ? theirs.scale : u8{0},
                    .scaling = scaling,
                    .sack = ours.permits_sack && theirs.permits_sack,
                    .timestamps = ours.has_timestamps && theirs.has_timestamps,
                    .outbound = opening.outbound};
  s.kin = theirs.kin;
  s.in.edge = s.in.offered = s.in.promised = ours.window;
  s.in.fin = s.out.fin = kNever;
  s.out.edge = theirs.window;
  s.updates.open_seq = -1;  // Our SYN's.
  s.delivers_by = s.splice.ifindex = opening.ifindex;
  s.path = opening.path;
  s.splice.scale = s.facts.agreed.local_scale;
  s.clock.last = ours.tsval;
  set_clock(s.clock, ours.tsval, opening.ours_at);
  hear_tsval(s.clock, theirs, opening.theirs_at);
  s.born_at = s.changed_at = now;
  s.wait.opened_at = opening.theirs_at != 0 ? opening.theirs_at : now;
  s.service = opening.service;
  s.phase = opening.protect ? Phase::live : Phase::unprotected;
  s.shifted = opening.shifted;
  note_use_of_shift(s);
  s.ack_requested = opening.outbound;  // The ACK that ends the handshake.
  if (opening.moved_at != 0) note_dropped_input(s, s.wait.opened_at, now);
}

}  // namespace holdfast::protocol
