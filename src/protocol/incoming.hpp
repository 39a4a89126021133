// Where a segment from the peer lies, and how far it can be believed.
#pragma once

#include "protocol/clock.hpp"
#include "protocol/numbers.hpp"

namespace holdfast::protocol {

struct Incoming {
  Offset start;       // SEG.SEQ
  Offset ack;         // SEG.ACK
  bool acks_more;     // SEG.ACK > SND.UNA
  bool was_idle;      // The socket had nothing in flight when it came.
  bool is_near;       // It is no old duplicate, and lies within one largest window of our own.
  bool brings_ack;    // It lies before our window, but is taken for its ACK.
  bool in_window;     // It is acceptable (RFC 9293 section 3.10.7.4).
  bool trusted;       // It is also whole, and no old duplicate.
  bool overruns;      // Its data lies beyond the window of a paused session.
  bool finds_socket;  // There is a socket, which had not yet closed when it came.
  bool owes_window;   // It calls for a window update, which the socket would not send.
  bool frees_ack;     // It ends the wait of the ACK for the last byte.
  // It repeats input from before the splice that the copy lacked, and is the new socket's first.
  bool brings_lost_input;
  bool resembles_probe;  // It is empty, and lies just before the socket's RCV.NXT.
};

// BSD and Windows probe a zero window with the next byte, and keep alive with the one before.
HOLDFAST_INLINE bool has_probe_byte(const Segment& segment) {
  return segment.length == 1 && !segment.has(kPsh | kFin);
}

// The acceptability test of RFC 9293 section 3.10.7.4, against the widest window that the peer may
// have been told.
HOLDFAST_INLINE bool is_in_window(const Session& s, Offset start, Offset stop, u32 length) {
  // A commit may acknowledge input before the socket does, and the socket goes by its own ACK.
  const Offset left =
      has_socket(s) ? min(s.in.last_ack_sent, s.in.socket_rcv_nxt) : s.in.last_ack_sent;
  const Offset right = max(s.in.promised, s.in.edge);
  return stop >= left && start <= (length != 0 ? right : max(right, s.in.received));
}

// Fills in `in`. REQUIRES: its `start`, `ack` and `acks_more` are set.
HOLDFAST_INLINE void assess(Session& s, const Segment& segment, Incoming& in, Millis now) {
  const Offset distance = max(s.in.last_ack_sent - in.start, in.start - s.in.received);
  in.is_near = distance <= largest_local_window(s);
  // Behind a window that we have shrunk, a peer's ACKs carry an old SEQ. If ours do as well, and
  // each end ignores the other's, neither learns that it can go on.
  in.brings_ack = in.acks_more && in.start + segment.span() < s.in.last_ack_sent && in.is_near;
  merge_paths();
  const Offset reach = in.start + (segment.partial ? kMaxWindowField : segment.span());
  in.trusted = in.in_window = in.brings_ack || is_in_window(s, in.start, reach, segment.length);
  merge_paths();
  if (is_old_duplicate(s.clock, segment, now)) in.trusted = in.is_near = false;
  merge_paths();
  // A fragment's checksum is unknown. It may steer our window, but moves no offset.
  if (segment.partial && in.trusted) {
    raise(s.out.edge, in.ack + peer_window(s, segment));
    in.trusted = false;
  }
  in.brings_lost_input = was_resumed(s) && s.in.socket_rcv_nxt == s.splice.input_start &&
                         in.start <= s.in.socket_rcv_nxt && s.in.socket_rcv_nxt < s.in.received &&
                         s.in.socket_rcv_nxt < in.start + segment.span();
  merge_paths();
  // The peer may have sent into a window that has shrunk since, and would repeat that only slowly.
  const Offset edge = has_probe_byte(segment) ? s.in.offered : s.in.promised;
  in.overruns = s.paused && segment.length != 0 && in.start >= max(edge, s.in.socket_rcv_nxt);
  merge_paths();
}

}  // namespace holdfast::protocol
