// A session rebuilt from a ticket knows only what the store says, and the store may be old. It
// stays provisional until the peer shows that it was never acknowledged past the store's offset.
#pragma once

#include "protocol/guard.hpp"

namespace holdfast::protocol {

// Linux's longest timeout, with its timer's slack.
constexpr Millis kLongestRetryMs = 140'000;
// Long enough that a second sighting is no duplicate of the first, and a probe has been answered.
constexpr Millis kSightingGapMs = 450;
// Sightings further apart may be two keep-alives, with every probe between them lost.
constexpr Millis kSightingLifeMs = 1900;
// After more wake-ups than this, the next would come too late for a second sighting.
constexpr u8 kBriskWakes = 3;
constexpr Millis kSightingsVoid = INT64_MAX;
// A segment that the peer sent before the lost table's last words reached it shows an old position,
// which may be just that of a stale store. So proof waits out the longest round trip that we
// expect.
constexpr Millis kQuietMs = 2000;
// A first answer that comes this long after the probe was repeated tells of a link that loses them.
constexpr Millis kCrowdedMs = 600;

HOLDFAST_INLINE void seek_proof(Session& s, Made& made, Millis now) {
  start_waking(s);
  make_probe(s, made.add(), now);
}

// Nothing shows that either end of a provisional session is waiting for the other.
HOLDFAST_INLINE bool seems_idle(const Session& s) {
  return s.provisional && s.located && !s.in_flight && s.probed_at == 0 &&
         s.out.acked == s.out.vouched;
}

// The peer's first word gives its place in our output, and the last TSval that it took from us.
HOLDFAST_INLINE void locate(Session& s, const Segment& segment, Offset ack, Millis now) {
  s.out.acked = s.out.relayed = s.out.sent = ack;
  s.out.edge = ack + peer_window(s, segment);
  hear_tsval(s.clock, segment, now);
  const i64 behind = segment.tsecr - read_clock(s.clock, now);
  if (segment.has_timestamps && segment.tsecr.raw != 0 && behind > 0) {
    s.clock.offset += static_cast<u32>(behind);
    s.splice.ts_shift += static_cast<u32>(behind);
  }
  s.asked_at = 0;
  outbid_lost_lead(s);  // Each time, since the first word may have been on its way for long.
  if (!s.located) s.answered_at = now;
  s.located = true;
}

// A keep-alive points one byte before the peer's real position, and may carry a made-up byte. To a
// store that is one byte stale it looks like proof. So a lone byte counts only if it is pushed, and
// an empty segment only if it comes twice and the position one further on is never seen. Only a
// probe would bring that to light, so the second has to be `asked` for.
HOLDFAST_INLINE bool proves(Session& s, const Segment& segment, Offset start, bool asked,
                            Millis now) {
  const Offset at = s.in.committed;
  if (segment.span() == 0 && start == at + 1) s.sighted_at = kSightingsVoid;
  if (is_quiet(s, now)) return false;
  if (segment.span() != 0) {
    const bool may_be_keep_alive = start == at && segment.length == 1 && !segment.has(kPsh | kFin);
    return start <= at && at <= start + segment.span() && !may_be_keep_alive;
  }
  if (start != at) return false;
  if (s.sighted_at == 0 || now - s.sighted_at > kSightingLifeMs) {
    s.sighted_at = now;
    if (s.wakes > kBriskWakes) start_waking(s);
  }
  return asked && now - s.sighted_at >= kSightingGapMs;
}

// The end of the output that the peer has, in order or not.
HOLDFAST_INLINE Offset highest_reported(const Session& s, const Segment& segment, Offset ack) {
  for (u32 i = 0; i < kMaxSackBlocks && i < segment.sack_count; ++i) {
    raise(ack, output_offset(s, segment.sacks[i].right));
  }
  return ack;
}

// Returns `pass` if the session is proved and the segment is to be handled as any other.
HOLDFAST_INLINE Verdict examine(Session& s, Segment& segment, Offset start, const World& world) {
  const Offset ack = output_offset(s, segment.ack);
  const Offset distance = start - s.in.committed;
  if (segment.partial || ack < s.out.acked) return Verdict::out_of_window;
  if (highest_reported(s, segment, ack) > s.out.vouched) {
    // The peer has output that the store never knew. A stray segment must not pass for that.
    if (max(distance, -distance) > kSmallWindow) return Verdict::out_of_window;
    end(s, Reason::unproven, world);
    make_reset(segment, segment.ack);
    return Verdict::answer;
  }
  const bool first_word = !s.located;
  const bool asked = s.waking && s.asked_at != 0;
  const bool late = asked && world.now - s.asked_at >= kCrowdedMs;
  if (s.aside) start_waking(s);
  locate(s, segment, ack, world.now);
  // Linux sends its input in flight again behind a shut window too, and only there does it not give
  // up. That window also hides the input, so the peer gets no more than glimpses until it is known
  // to have none.
  const bool asks_for_room = segment.length == 1 || (segment.span() == 0 && distance == -1);
  if (distance + segment.span() > 0 && !asks_for_room) {
    s.in_flight = true;
    // Only its next timeout can bring the proof. A store that is in no doubt can wait for that.
    if (s.witnessed) raise(s.deadline, s.born_at + kLongestRetryMs);
  }
  // This is no sighting: it may have been a keep-alive, and no probe will follow to show that.
  if (first_word && late && segment.span() == 0 && distance == 0 && seems_idle(s)) {
    // It is still answered, since the peer may have used up its keep-alives without a table.
    s.aside = s.closed = true;
    make_ack(s, segment, s.in.committed, world.now);
    return Verdict::answer;
  }
  if (proves(s, segment, start, asked, world.now)) {
    s.provisional = false;
    s.answer_due = true;
    // The probe got through, but only an ACK stops a peer from counting its keep-alives.
    if (segment.span() == 0 && s.probed_at != 0) s.doubts = kDoubts;
    raise(s.deadline, s.changed_at + world.hold_ms);
    // New input may yet be lost with this table too, so its commit is left to open the window.
    if (segment.span() != 0) s.in_flight = distance + segment.span() > 0;
    if (!s.in_flight || !s.closed) give_room(s, world.now);
    return Verdict::pass;
  }
  if (!first_word && segment.span() == 0 && distance >= 0) return Verdict::absorb;
  press_lead(s, segment, start);
  if (first_word || s.phase != Phase::live || is_quiet(s, world.now)) {
    close_window(s, segment.span() != 0);
  }
  if (asks_for_room) give_room(s, world.now);
  if (distance == 0 && segment.length == 1) seek_lead(s);
  make_ack(s, segment, s.in.committed, world.now);
  return Verdict::answer;
}

}  // namespace holdfast::protocol
