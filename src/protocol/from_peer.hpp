// A segment arrives from the peer. REQUIRES: its checksum is good, unless it is `partial`.
#pragma once

#include "protocol/copy.hpp"
#include "protocol/pacing.hpp"

namespace holdfast::protocol {

// Input that has waited this long for a commit gets a zero window when the peer repeats it. That
// is after the second retry of the most impatient peer that we know of, which gives up at its
// fourth.
constexpr Millis kStallMs = 500;
// The least gap between answers that could themselves draw an answer.
constexpr Millis kAnswerGapMs = 100;

struct Arrival {
  Verdict verdict;
  CopyJob copy;
  ChunkRange freed;
};

namespace peer {

HOLDFAST_INLINE Verdict answer(Session& s, Segment& segment, const World& world) {
  if (s.phase == Phase::held || s.phase == Phase::armed) close_window(s, segment.span() != 0);
  make_ack(s, segment, s.in.committed, world.now);
  return Verdict::answer;
}

HOLDFAST_INLINE bool may_answer_again(Session& s, Millis now) {
  if (now - s.answered_at < kAnswerGapMs) return false;
  s.answered_at = now;
  return true;
}

HOLDFAST_INLINE bool is_in_window(const Session& s, Offset start, Offset stop) {
  // A commit may acknowledge input before the socket does, and the socket goes by its own ACK.
  const Offset left = s.phase == Phase::live ? min(s.in.released, s.in.taken) : s.in.released;
  return stop >= left && start <= max(max(s.in.promised, s.in.edge), s.in.received);
}

HOLDFAST_INLINE Verdict tombstone(Session& s, Segment& segment, Offset start, const World& world) {
  if (segment.has(kRst)) {
    s.waking = false;
    return s.reason == Reason::finished ? Verdict::pass : Verdict::absorb;  // It ends TIME_WAIT.
  }
  if (!segment.has(kAck)) return Verdict::absorb;
  const Offset data_end = start + segment.length;
  if (s.reason != Reason::finished || (segment.length != 0 && data_end > s.in.committed)) {
    make_reset(segment, segment.ack);
    return Verdict::answer;
  }
  // The application closed without waiting for the peer's FIN.
  if (segment.has(kFin) && data_end == s.in.committed && s.in.committed <= s.in.fin) {
    s.in.fin = s.in.committed++;
  }
  if (segment.span() == 0 && start >= s.in.released) return Verdict::absorb;
  // RFC 9293 section 3.10.7.4: a repeated FIN starts the wait again.
  if (segment.has(kFin) && data_end == s.in.fin) s.deadline = world.now + world.hold_ms;
  return answer(s, segment, world);
}

// RFC 5961 section 3. The peer puts either our last ACK or its own position in a RST. Those differ
// here, and the socket expects a third number.
HOLDFAST_INLINE Verdict reset(Session& s, Segment& segment, Offset start, const World& world) {
  const bool live = s.phase == Phase::live && world.socket_exists;
  const bool exact = start == s.in.released || start == s.in.received ||
                     (live && segment.seq == world.socket_expects);
  if (segment.partial || !is_in_window(s, start, start)) return Verdict::out_of_window;
  if (!exact) {
    return may_answer_again(s, world.now) ? answer(s, segment, world) : Verdict::out_of_window;
  }
  end(s, Reason::reset_by_peer, world);
  segment.seq = world.socket_expects;
  segment.flags = kRst;
  return live ? Verdict::pass : Verdict::absorb;
}

// Whether the peer has had our latest ACK and window. An echo of their TSval shows it, while any
// other answer to a probe shows only that the probe got through. New input shows it too, but a peer
// whose timer has backed off depends just as much on the ACK for that.
HOLDFAST_INLINE bool shows_wake_up(Session& s, const Segment& segment, Offset start) {
  if (segment.span() != 0) return s.doubts == 0 && segment.length > 1 && start >= s.in.received;
  if (s.wakes == 0 || start < s.in.released) return false;
  if (s.doubts == 0 || (segment.has_timestamps && segment.tsecr == s.clock.last)) return true;
  --s.doubts;
  return false;
}

// Takes what an acceptable segment says about both streams.
HOLDFAST_INLINE void learn(Session& s, const Segment& segment, Offset start, Offset ack,
                           Millis now) {
  const bool took_output = ack > s.out.acked;
  const bool took_ack = s.waking && shows_wake_up(s, segment, start);
  if (start <= s.in.received) hear_tsval(s.clock, segment, now);
  // A FIN counts only in sequence, so data that runs over one not yet taken shows it to be a stray.
  const bool fin_pending = s.in.fin >= max(s.in.committed, s.in.taken);
  if (fin_pending && start <= s.in.fin && s.in.fin < start + segment.length) s.in.fin = kNever;
  // The socket ignores a FIN in the middle of what it has.
  if (segment.has(kFin) && start + segment.span() >= max(s.in.committed, s.in.taken)) {
    s.in.fin = min(s.in.fin, start + segment.length);
  }
  if (ack >= s.out.acked) {
    s.out.acked = ack;
    s.out.edge = ack + peer_window(s, segment);
    raise(s.out.sent, ack);
  }
  if (!s.closed && (took_output || (took_ack && !has_output_on_its_way(s)))) s.waking = false;
}

// The socket may not yet have sent again all that the peer has, and it drops a segment that
// acknowledges more. So the ACK and the SACK blocks are clamped to what it has sent.
HOLDFAST_INLINE void translate(const Session& s, Segment& segment, Offset ack) {
  const Offset told = min(max(ack, s.splice.output_start), s.splice.sent);
  const u8 scale = s.facts.agreed.peer_scale;
  segment.ack = socket_seq(s, told);
  segment.window = socket_window(told, ack, Offset{segment.window} << scale, scale);
  if (segment.tsecr.raw != 0) segment.tsecr = segment.tsecr - Offset{s.splice.ts_shift};
  u8 kept = 0;
  for (u32 i = 0; i < kMaxSackBlocks && i < segment.sack_count; ++i) {
    const Offset left = max(output_offset(s, segment.sacks[i].left), s.splice.output_start);
    const Offset right = min(output_offset(s, segment.sacks[i].right), s.splice.sent);
    if (left < right) segment.sacks[kept++] = {socket_seq(s, left), socket_seq(s, right)};
  }
  segment.sack_count = kept;
}

// No socket will answer, so the filter does: all but an ACK that asks for nothing.
HOLDFAST_INLINE Verdict stand_in(Session& s, Segment& segment, Offset start, bool acks_more,
                                 const World& world) {
  const bool asks = segment.span() != 0 || start < s.in.released ||
                    (start != s.in.received && !acks_more && may_answer_again(s, world.now));
  return asks ? answer(s, segment, world) : Verdict::absorb;
}

// A sender that expects SACK blocks and gets none fills a hole only when its timer ends. If what
// lay behind the hole were then acknowledged commit by commit, it would take that wait for a round
// trip and lengthen its timer, hole after hole. It takes no sample from an ACK that also covers the
// retransmission (RFC 6298 section 3). So the ACK waits for the last commit, or the next retry.
HOLDFAST_INLINE void note_mending(Session& s, Offset start, Offset stop) {
  const Offset next = max(s.in.taken, s.in.committed);
  if (stop <= next) {
    s.mending = false;
  } else if (s.facts.agreed.sack && start <= next && stop < s.in.received) {
    s.mending = true;
  }
}

HOLDFAST_INLINE Verdict carry(Session& s, Segment& segment, Offset start, const World& world,
                              Arrival& arrival) {
  const Offset stop = start + (segment.partial ? kMaxWindowField : segment.span());
  const Offset ack = output_offset(s, segment.ack);
  // RFC 5961 section 5. The socket cannot apply it, because translate() hides the number.
  const Offset oldest =
      max<Offset>(s.out.acked - (kMaxWindowField << s.facts.agreed.peer_scale), 0);
  if (ack > s.out.vouched || ack < oldest) {
    return may_answer_again(s, world.now) ? answer(s, segment, world) : Verdict::out_of_window;
  }
  s.asked_at = 0;  // Even an answer with an old SEQ shows that the path works.
  const bool has_socket = s.phase == Phase::live && !is_socket_finished(s);
  // Behind a window that we have shrunk, a peer's ACKs carry an old SEQ. If ours do as well, and
  // each end ignores the other's, neither learns that it can go on (RFC 9293 section 3.10.7.4).
  const bool brings_ack = segment.span() == 0 && ack > s.out.acked && start < s.in.released &&
                          start >= s.in.released - (kMaxWindowField << s.facts.agreed.local_scale);
  const bool in_window = is_in_window(s, start, stop) || brings_ack;
  const bool trusted =
      in_window && !segment.partial && !is_old_duplicate(s.clock, segment, world.now);
  const bool acks_more = ack > s.out.acked;
  const bool repeats = segment.span() != 0 && start < s.in.taken;
  const bool overruns = s.paused && segment.length != 0 && start >= max(s.in.offered, s.in.taken);
  if (trusted) learn(s, segment, start, ack, world.now);
  if (trusted && (s.closed || overruns)) press_lead(s, segment, start);
  if (trusted && !overruns && segment.length != 0) {
    arrival.copy = plan_copy(s, start, segment.length, arrival.freed);
  }
  if (in_window && !overruns && segment.span() != 0) {
    if (s.in.received <= s.in.committed) s.in.waiting_since = world.now;
    raise(s.in.received, stop);
  }
  if (trusted && s.unheard) hear_first(s, segment, start);
  if (in_window && (trusted || has_socket)) raise(s.out.relayed, ack);
  // A window that is shut already may have been shut with no new SEQ.
  if (repeats && s.in.taken > s.in.committed &&
      (s.closed || world.now - s.in.waiting_since >= kStallMs)) {
    close_window(s, true);
  }
  // The peer may have no retry to spare, and the socket may never answer this one: it may be about
  // to die, or if adopted may have closed on a FIN that only the lost table saw.
  const bool only_retries = s.closed && repeats && stop <= s.in.taken && !acks_more;
  if (!has_socket || only_retries || overruns) return stand_in(s, segment, start, acks_more, world);
  // A keep-alive's made-up byte may lie in the place of a committed FIN. A new socket starts there,
  // and until it has been given that FIN it would take the byte for input.
  if (segment.length == 1 && start == s.in.fin && start < s.in.committed) {
    return answer(s, segment, world);
  }

  const bool probes = segment.span() == 0 ? start < s.in.released || start == s.in.taken - 1
                                          : start >= s.in.offered;
  // BSD and Windows probe with the next byte of the stream, which an open window takes.
  const bool trickles = segment.length == 1 && !segment.has(kPsh) && start >= s.in.released &&
                        stop < s.in.offered && s.out.lead != 0;
  // With nothing to commit, no commit will open the window.
  if (probes && segment.span() == 0 && s.in.taken <= s.in.committed) give_room(s, world.now);
  if (trickles) seek_lead(s);
  if (trusted && segment.span() != 0) note_mending(s, start, stop);
  if (probes || s.closed || (repeats && start < s.in.committed)) s.answer_due = true;
  // Behind a shut window, the peer's ACKs carry a SEQ that the socket has long passed.
  if (segment.span() == 0 && in_window && (!probes || brings_ack) && start < s.in.taken) {
    segment.seq = input_seq(s, s.in.taken);
  }
  translate(s, segment, ack);
  finish_if_done(s, world);
  return Verdict::pass;
}

HOLDFAST_INLINE Verdict decide(Session& s, Segment& segment, const World& world, Arrival& arrival) {
  const Offset start = input_offset(s, segment.seq);
  if (s.phase == Phase::ended) return tombstone(s, segment, start, world);
  if (segment.has(kRst)) return reset(s, segment, start, world);
  if (segment.has(kSyn)) {
    // RFC 5961 section 4: a terminal that has rebooted answers this with a RST.
    return may_answer_again(s, world.now) ? answer(s, segment, world) : Verdict::absorb;
  }
  if (!segment.has(kAck)) return Verdict::out_of_window;
  if (start == s.in.released - 1 && segment.span() <= 1) {
    note_probe(s, world.now);
    free_lead(s, segment);
  }
  if (s.provisional) {
    if (const Verdict verdict = examine(s, segment, start, world); verdict != Verdict::pass) {
      return verdict;
    }
  }
  return carry(s, segment, start, world, arrival);
}

}  // namespace peer

HOLDFAST_INLINE void from_peer(Session& s, Segment& segment, const World& world, Arrival& arrival) {
  arrival = {};
  if (s.phase == Phase::unprotected) return;
  if (!s.facts.agreed.timestamps) segment.has_timestamps = false;  // RFC 7323 section 3.2.
  catch_up(s, world);
  arrival.verdict = peer::decide(s, segment, world, arrival);
  if (arrival.freed.count == 0) arrival.freed = release_chunks(s);
}

}  // namespace holdfast::protocol
