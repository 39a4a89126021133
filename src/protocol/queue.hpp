// A session's place in a large recovery. If every window reopened at once, the backlog would crowd
// the first replies off the link. So a first reply leaves alone, with the old ACK and the zero
// window, and the window reopens later. Both wait for the meter (meter.hpp).
//
// The filter cannot keep a packet. It tells the socket that the packet could not be sent, and the
// daemon calls when the session's turn has come.
#pragma once

#include "protocol/segment.hpp"
#include "protocol/session.hpp"

namespace holdfast::protocol {

enum class QueueEvent : u8 {
  postponed,  // The window would have reopened now.
  no_reply,   // All input is committed and no reply follows, so the peer may have more to send.
  deferred,   // The socket has output that may not leave yet.
  turn,       // The daemon lets the session send.
  sent,       // Output has left.
  opened,     // The window is no longer zero.
  leave,      // The daemon lets it reopen, or the phase has changed.
};

// The table in docs/architecture.md.
HOLDFAST_INLINE constexpr Queue next(Queue queue, QueueEvent event) {
  if (event == QueueEvent::leave) return Queue::none;
  if (queue == Queue::none) return event == QueueEvent::postponed ? Queue::reopening : queue;
  if (queue == Queue::limited) return queue;
  switch (event) {
    case QueueEvent::no_reply:
      return queue == Queue::reopening ? Queue::request : queue;
    case QueueEvent::deferred:
      return Queue::output;
    case QueueEvent::turn:
      if (queue == Queue::request) return Queue::limited;
      return queue == Queue::output ? Queue::released : queue;
    case QueueEvent::sent:
      return Queue::reopening;
    case QueueEvent::opened:
      return Queue::none;
    default:
      return queue;
  }
}

HOLDFAST_INLINE void on(Session& s, QueueEvent event) { s.queue = next(s.queue, event); }

// It waits behind a zero window.
HOLDFAST_INLINE constexpr bool is_queued(const Session& s) { return s.queue > Queue::limited; }

// A terminal that has left answers with a RST, which shows as well that the reply is off the link.
HOLDFAST_INLINE constexpr bool has_first_ack(const Session& s) {
  const Offset arrived = s.reason == Reason::reset_by_peer ? s.splice.sent : s.out.acked;
  return arrived > s.splice.output_start;
}

HOLDFAST_INLINE constexpr bool awaits_first_ack(const Session& s) {
  return s.queue != Queue::none && s.out.acked <= s.splice.output_start;
}

// The right edge of its window stays where the peer was last told.
HOLDFAST_INLINE constexpr bool keeps_edge(const Session& s) {
  return s.paused || s.queue == Queue::limited;
}

// Pacing only delays, and for no longer than this after the session's own resume, whatever the
// daemon does. The owner's next `tend` then reopens the window within 2 s. A narrow link needs that
// long, since the windows that are left then all open together.
constexpr Millis kLongestPacingMs = 20'000;
// Linux gets its ACK after this long, even if its window stays zero. With 2 s for the `tend`, an
// outage of 20 s then ends within a user time-out of 30 s.
constexpr Millis kLongestQueuedAckMs = 6000;

// For any other session, World::credit is unlimited.
HOLDFAST_INLINE constexpr bool is_metered(const Session& s, Millis now) {
  if (s.phase != Phase::live) return true;
  return (s.window >= Window::zero || s.queue != Queue::none || s.timer != Timer::none) &&
         now - s.changed_at < kLongestPacingMs;
}

// The pacer probes no other peer. A NAT may have forgotten it, and would answer with a RST.
HOLDFAST_INLINE constexpr bool is_heard_lately(const Session& s, Millis now) {
  constexpr Millis kLatelyMs = 20'000;
  return s.heard_at != 0 && now - s.heard_at < kLatelyMs;
}

// Its window has to stay zero for now.
HOLDFAST_INLINE constexpr bool waits_its_turn(const Session& s, const World& world) {
  return is_queued(s) && world.credit != Credit::unlimited;
}

// About a first congestion window (RFC 6928).
constexpr Offset kFirstWindowBytes = 14600;
// Output beyond this is backlog. With no such bound, one download would starve all reopenings.
constexpr Offset kFirstReplyBytes = Offset{64} << 10;

// Whether a reopening is to wait. Terminals wait for upstreams, so those never do, and no backlog
// can follow a FIN. After a table loss the peer may already have much of the stored output, and its
// first new byte would then count as backlog.
HOLDFAST_INLINE constexpr bool may_postpone(const Session& s, const World& world) {
  return world.credit != Credit::unlimited &&
         (s.window == Window::zero || s.window == Window::zero_unheard) && was_resumed(s) &&
         !s.facts.agreed.outbound && s.in.fin == kNever && s.queue != Queue::limited &&
         s.out.sent_bound - s.out.sent < kFirstWindowBytes;
}

// The filter may have refused some of the socket's output. For backlog it changes no state.
HOLDFAST_INLINE constexpr bool has_deferred_output(const Session& s) {
  return s.queue >= Queue::output ||
         (s.queue != Queue::none && s.splice.sent - s.splice.output_start >= kFirstReplyBytes);
}

// Input beyond this is backlog.
HOLDFAST_INLINE constexpr Offset first_request_bytes(const Session& s) {
  return max(kFirstWindowBytes, Offset{4} * s.facts.agreed.peer_mss);
}

// The lines in which sessions wait for the daemon.
enum class Rank : u8 {
  request,  // Its window lets a backlog out, so it follows the replies.
  reply,
  repeat,  // Any output after the first. A dead peer's thus holds up no first reply.
  reopening,
};

HOLDFAST_INLINE constexpr Rank rank_of(const Session& s) {
  if (s.queue == Queue::request) return Rank::request;
  if (s.queue != Queue::output) return Rank::reopening;
  return s.splice.sent == s.splice.output_start ? Rank::reply : Rank::repeat;
}

// Reported for a probe's round trip, if the peer's own input came before any answer.
constexpr u32 kCrossed = UINT32_MAX;

// The daemon has to be told when this is true.
HOLDFAST_INLINE bool has_queued_anew(const Session& s, Queue was) {
  return s.queue != was && (was == Queue::none || rank_of(s) != Rank::reopening);
}

// An ACK for a retransmission gives a peer without timestamps no round-trip time, so its timer
// stays as long as the outage has made it. If its next request is lost, it waits that long again.
HOLDFAST_INLINE constexpr bool stays_backed_off(const Session& s) {
  return !s.facts.agreed.timestamps && s.in.received > s.in.last_ack_sent;
}

// The packets that a reopening is taken to set off: a few replies, more after a long wait, and
// whatever the session would have exchanged at its usual rate since it was held.
HOLDFAST_INLINE constexpr u16 weight_of(const Session& s, Millis now) {
  constexpr u64 kLightest = 2;
  constexpr u64 kHeaviest = 2000;
  constexpr u64 kMsForOneMore = 4500;
  constexpr u64 kMostForWaiting = 4;
  constexpr u64 kPacketBytes = 1448;
  constexpr Millis kShortestPastMs = 5000;  // A session's first bytes say little of its rate.
  const u64 bytes = static_cast<u64>(s.in.received + s.out.sent);
  // The offsets count from the opening, and Session::born_at only from the last table loss.
  const u64 past = static_cast<u64>(max(s.held_at - s.wait.opened_at, kShortestPastMs));
  const u64 away = static_cast<u64>(max<Millis>(now - s.held_at, 0));
  const u64 waited =
      s.in.received > s.in.last_ack_sent ? max<Millis>(now - s.in.waiting_since, 0) : 0;
  const u64 replies = kLightest + min(waited / kMsForOneMore, kMostForWaiting);
  return static_cast<u16>(min(replies + bytes / kPacketBytes * away / past, kHeaviest));
}

}  // namespace holdfast::protocol
