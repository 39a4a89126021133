// The handshake of a new socket, which the filter answers in the peer's place.
#pragma once

#include "protocol/phase.hpp"

namespace holdfast::protocol::local {

// The peer's window, for a segment that acknowledges the socket's output up to `told`.
HOLDFAST_INLINE u16 window_for_socket(const Session& s, Offset told, u8 scale) {
  return socket_window(told, s.out.acked, s.out.edge - s.out.acked, scale);
}

// A segment for the socket, as if from the peer, that acknowledges the output below `acked`.
HOLDFAST_INLINE void speak_as_peer(const Session& s, Segment& segment, Offset position,
                                   Offset acked) {
  const Seq tsval = segment.tsecr;  // The one TSval that the socket is sure to accept.
  segment = {};
  segment.seq = input_seq(s, position);
  segment.ack = socket_seq(s, acked);
  segment.flags = kAck;
  segment.window = window_for_socket(s, acked, s.facts.agreed.peer_scale);
  segment.has_timestamps = s.facts.agreed.timestamps;
  segment.tsval = tsval;
}

HOLDFAST_INLINE void send_prompt(const Session& s, Made& made) {
  made.prompts = true;
  made.prompt.seq = made.prompt.seq - peer_shift(s);
}

// The socket starts where the input copy ends. The library hands over what lies before.
HOLDFAST_INLINE Offset next_input_start(const Session& s) {
  const Offset durable = min(s.in.committed, s.in.fin);
  const bool copied = s.copy.begin <= durable && durable < s.copy.end;
  return copied ? min(s.copy.end, s.in.fin) : durable;
}

// Input has come since the socket's start was fixed, and the socket has acknowledged none of it.
// A socket in its handshake drops data, and the peer would repeat that only at its time-out.
HOLDFAST_INLINE bool was_crossed(const Session& s) {
  return s.in.socket_rcv_nxt == s.splice.input_start && next_input_start(s) > s.splice.input_start;
}

HOLDFAST_INLINE bool offers_agreed_options(const Session& s, const Segment& syn) {
  const Agreed& agreed = s.facts.agreed;
  return (!agreed.timestamps || syn.has_timestamps) && (!agreed.scaling || syn.has_scale);
}

// After a simultaneous open Linux scales its window, even if the peer's SYN has no such option.
HOLDFAST_INLINE bool scales(const Session& s, const Segment& syn) {
  return s.facts.agreed.outbound ? s.facts.agreed.scaling : syn.has_scale;
}

// Takes the socket's own numbers from its SYN or SYN-ACK.
HOLDFAST_INLINE void join(Session& s, const Segment& syn, Offset input_start, const World& world) {
  Splice& splice = s.splice;
  splice.input_start = splice.wl1 = input_start;
  splice.sent = splice.resent = splice.output_start;
  splice.seq_shift = (output_seq(s, splice.output_start - 1) - Offset{syn.seq.raw}).raw;
  splice.ts_shift = (read_clock(s.clock, world.now) - Offset{syn.tsval.raw}).raw;
  // After a table loss, only a shift that is not zero shows that this socket was spliced.
  if (splice.seq_shift == 0 && splice.ts_shift == 0) splice.ts_shift = 1;
  splice.scale = scales(s, syn) ? syn.scale : 0;
  s.in.socket_rcv_nxt = input_start;
  s.hole.end = s.in.received;
  note_wait(s, world.now);
  s.duplicates = s.socket_probes = 0;
  on(s, PhaseEvent::syn, world);
}

// What the peer sent in the first handshake. For an inbound session that is a SYN, which makes a
// simultaneous open (RFC 9293 section 3.5). The host's rules then see what they saw the first time:
// a connection from the peer.
HOLDFAST_INLINE void make_peers_syn(const Session& s, Segment& segment, Offset input_start,
                                    bool has_scale, Millis now) {
  const Agreed& agreed = s.facts.agreed;
  speak_as_peer(s, segment, input_start - 1, s.splice.output_start);
  segment.flags = agreed.outbound ? kSyn | kAck : kSyn;
  if (!agreed.outbound) segment.ack = {0};
  // The socket would take an old TSval for new, and then refuse a clock that has wrapped since.
  // Linux takes zero for none.
  segment.tsval = now - s.clock.echo_at < kClockSlackMs ? s.clock.echo : Seq{0};
  segment.window = window_for_socket(s, s.splice.output_start, 0);
  segment.mss = agreed.peer_mss;
  segment.has_scale = has_scale;
  segment.scale = agreed.peer_scale;
  segment.permits_sack = agreed.sack;
}

// Joins a new socket to the session, and turns its SYN into the peer's.
HOLDFAST_INLINE Verdict splice(Session& s, Segment& segment, const World& world) {
  if (!offers_agreed_options(s, segment)) return Verdict::stale_socket;
  if (s.phase == Phase::armed) join(s, segment, next_input_start(s), world);
  make_peers_syn(s, segment, s.splice.input_start, scales(s, segment), world.now);
  return Verdict::answer;
}

// Ends a simultaneous open, by turning the socket's SYN-ACK into the peer's ACK. The socket repeats
// its SYN-ACK if the host drops that.
HOLDFAST_INLINE Verdict finish_open(const Session& s, Segment& segment) {
  const Splice& splice = s.splice;
  speak_as_peer(s, segment, splice.input_start, splice.output_start);
  // The peer's FIN came before this socket did, and the peer may never send it again.
  if (s.in.fin == splice.input_start) segment.flags = kFin | kAck;
  return Verdict::answer;
}

// The socket has connected, and its SYN has not come: a firewall may let out only replies. So it is
// given the peer's SYN unasked, and its SYN-ACK is such a reply.
HOLDFAST_INLINE void offer_syn(const Session& s, Made& made, const World& world) {
  if (s.facts.agreed.outbound || !world.socket_exists) return;
  make_peers_syn(s, made.prompt, next_input_start(s), true, world.now);
  send_prompt(s, made);
}

// The host has answered the peer's SYN with a RST. If it keeps that up for a connection that no
// application has seen, the filter has accepted a peer in an outage whom the firewall rejects.
HOLDFAST_INLINE void note_rejection(Session& s, const World& world) {
  if (world.now - s.rejected_until > kAttemptsMs || s.rejected_from == 0)
    s.rejected_from = world.now;
  s.rejected_until = world.now;
  if (s.store_id == 0 && world.now - s.rejected_from >= kPromisedOutageMs) {
    end(s, Reason::hold_expired, world);
  }
}

// Only its SYN-ACK says where the socket's input starts. It may have taken a SYN that was made
// before the copy grew, even one for an earlier socket that waited in a queue of the host's.
HOLDFAST_INLINE Verdict take_syn_ack(Session& s, Segment& segment, const World& world) {
  const Offset start = input_offset(s, segment.ack);
  if (!offers_agreed_options(s, segment) || start < min(s.in.committed, s.in.fin) ||
      start > next_input_start(s)) {
    on(s, PhaseEvent::socket_lost, world);
    return Verdict::stale_socket;
  }
  if (s.phase == Phase::armed) join(s, segment, start, world);
  s.in.socket_rcv_nxt = s.splice.input_start = start;
  s.in.edge = start + segment.window;
  on(s, PhaseEvent::established, world);
  return finish_open(s, segment);
}

}  // namespace holdfast::protocol::local
