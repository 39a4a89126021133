// Between 64-bit offsets and the 32-bit numbers on the wire.
#pragma once

#include "protocol/segment.hpp"
#include "protocol/session.hpp"

namespace holdfast::protocol {

HOLDFAST_INLINE Seq input_seq(const Session& s, Offset at) { return s.facts.peer_isn + (at + 1); }
HOLDFAST_INLINE Seq output_seq(const Session& s, Offset at) { return s.facts.local_isn + (at + 1); }

// A number stands for the offset that is nearest to the stream's present position.
HOLDFAST_INLINE Offset input_offset(const Session& s, Seq seq) {
  return s.in.committed + (seq - input_seq(s, s.in.committed));
}

HOLDFAST_INLINE Offset output_offset(const Session& s, Seq seq) {
  return s.out.acked + (seq - output_seq(s, s.out.acked));
}

// An output offset in the present socket's numbers.
HOLDFAST_INLINE Seq socket_seq(const Session& s, Offset at) {
  return output_seq(s, at) - Offset{s.splice.seq_shift};
}

// RCV.NXT of our end: what the socket has in order, or the commit point if that is further on.
HOLDFAST_INLINE Offset in_order_end(const Session& s) {
  return max(s.in.committed, s.in.socket_rcv_nxt);
}

// The highest ACK that the present socket would take. The peer may have more, from an earlier one.
HOLDFAST_INLINE Offset acked_of_socket(const Session& s) { return min(s.out.acked, s.splice.sent); }

// The SEQ from which the socket takes a window that comes with no new ACK. A segment from beyond a
// hole raises its SND.WL1, and behind our zero window the peer may then go back to SND.UNA.
HOLDFAST_INLINE Offset seq_for_sockets_window(const Session& s) {
  return max(s.in.socket_rcv_nxt, min(s.splice.wl1, s.in.edge));
}

// The most that each end's window scale allows.
HOLDFAST_INLINE Offset largest_local_window(const Session& s) {
  return kMaxWindowField << s.facts.agreed.local_scale;
}

HOLDFAST_INLINE Offset largest_peer_window(const Session& s) {
  return kMaxWindowField << s.facts.agreed.peer_scale;
}

// Rounds down, so that nobody is invited to send past the real edge.
HOLDFAST_INLINE u16 window_field(Offset bytes, u8 scale) {
  return static_cast<u16>(min(max<Offset>(bytes, 0) >> scale, kMaxWindowField));
}

// The room, in bytes, that a segment from the peer offers.
HOLDFAST_INLINE Offset peer_window(const Session& s, const Segment& segment) {
  return Offset{segment.window} << s.facts.agreed.peer_scale;
}

constexpr Offset kLeastStep = 64;

// A new socket sends again output that the peer may already have. This much of it may leave while
// the peer's window is unknown or zero. If that window turns out smaller, the socket waits for its
// timer before each segment, so a peer with a small scale gets a small step.
HOLDFAST_INLINE Offset catch_up_step(u8 scale) {
  return max(min<Offset>(kLeastStep << scale, 1024), Offset{1} << scale);
}

// The window to show a socket that has been acknowledged up to `told`, when the peer is at `acked`
// with `room` to spare. A socket that is behind may catch up even at a zero window, but in small
// steps. It sizes its segments by the largest window that it has seen, and one that is larger than
// the peer's own can make Linux keep its window shut for good.
HOLDFAST_INLINE u16 socket_window(Offset told, Offset acked, Offset room, u8 scale) {
  const Offset most = room != 0 ? max(room, kLeastStep) : catch_up_step(scale);
  return window_field(min(acked + room - told, most), scale);
}

}  // namespace holdfast::protocol
