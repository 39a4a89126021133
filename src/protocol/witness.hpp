// The input copy is made below the host's input rules, and an early session has no socket behind
// them. So witnesses take that way in the place of its segments. Each has a number, which the
// socket filter at the end of the way notes before it drops the witness. See early.hpp.
#pragma once

#include "protocol/splice.hpp"

namespace holdfast::protocol::witness {

// How long the first witnesses speak for the rules.
constexpr Millis kLifeMs = 500;
// One that has not been noted after this long has been dropped.
constexpr Millis kLongestWayMs = 100;

// Conntrack forgets a reset connection after 10 s. A firewall may then ban the sender of any
// segment but a SYN, so after this long the witnesses are only SYNs.
constexpr Millis kTrackedMs = 8000;

// It stands for the peer's input. Conntrack sees no early reply and would refuse an ACK for one, so
// the segment has the numbers of the last socket. Its own number is its TSval.
HOLDFAST_INLINE void make_for_input(const Session& s, Segment& segment) {
  segment = {};
  segment.seq = s.early.socket_seq;
  segment.ack = s.early.socket_ack;
  segment.flags = kAck | kPsh;
  segment.window = kSmallWindow;
  segment.has_timestamps = true;
  segment.tsval = {s.early.witness};
}

// It stands for the SYN of the splice, and has its number in its ACK field.
HOLDFAST_INLINE void make_for_splice(const Session& s, Segment& segment, u32 number, Millis now) {
  local::make_peers_syn(s, segment, s.in.committed, true, now);
  segment.seq = segment.seq - kPeerShift;
  segment.ack = {number};
}

// The SYN goes second, since conntrack takes no ACK for a connection that has only had its SYN.
HOLDFAST_INLINE void send_first(Session& s, const World& world, Made& made) {
  if (s.early.until == 0) {
    s.early.socket_seq = input_seq(s, s.in.socket_rcv_nxt) - peer_shift(s);
    s.early.socket_ack = socket_seq(s, acked_of_socket(s));
    s.early.is_tracked = world.now - s.held_at < kTrackedMs;
  }
  s.early.witness = world.witness;
  s.early.asked_at = world.now;
  merge_paths();
  make_for_input(s, made.output);
  if (!s.early.is_tracked) made.output.flags = 0;
  make_for_splice(s, made.prompt, world.witness - (s.early.is_tracked ? 1 : 0), world.now);
  made.prompts = true;
}

// The segment has added to the copy, so no earlier witness speaks for all of that. If it needs no
// answer, it becomes the next witness itself.
HOLDFAST_INLINE Verdict follow_input(Session& s, Segment& segment, Verdict verdict,
                                     const World& world) {
  s.early.witness = s.phase == Phase::early && verdict == Verdict::absorb ? world.witness : 0;
  if (s.early.witness == 0) return verdict;
  s.early.asked_at = world.now;
  merge_paths();
  s.early.is_tracked ? make_for_input(s, segment)
                     : make_for_splice(s, segment, world.witness, world.now);
  return Verdict::witness;
}

// World::witness for a peek. A session that has yet to be taken may have sent two.
template <typename WasNoted>
HOLDFAST_INLINE u32 number_if_noted(const Session& s, WasNoted was_noted) {
  const u32 number = s.early.witness;
  const bool is_alone = s.phase == Phase::early || !s.early.is_tracked;
  return was_noted(number) && (is_alone || was_noted(number - 1)) ? number : 0;
}

HOLDFAST_INLINE bool has_passed(const Session& s, const World& world) {
  return s.early.witness != 0 && world.witness == s.early.witness;
}

HOLDFAST_INLINE bool may_yet_pass(const Session& s, const World& world) {
  return s.early.witness != 0 && !has_passed(s, world) &&
         world.now - s.early.asked_at < kLongestWayMs;
}

}  // namespace holdfast::protocol::witness
