// What the filter answers by itself: for a missing socket, for a tombstone, and to a RST.
#pragma once

#include "protocol/incoming.hpp"
#include "protocol/relearn.hpp"
#include "protocol/search.hpp"

namespace holdfast::protocol {

// The least gap between answers that could themselves draw an answer.
constexpr Millis kAnswerGapMs = 100;
// Some stacks repeat their FIN at every ACK. Those that count retries wait longer than this.
constexpr Millis kFinAnswerGapMs = 250;
// So that copies which the path has delayed do not take the answer to a last retry.
constexpr Millis kSpareFinAnswers = 3;

namespace peer {

// After a pause, `spare` more answers may follow the first at once, as if they came later.
HOLDFAST_INLINE bool may_answer_again(Session& s, Millis now, Millis gap = kAnswerGapMs,
                                      Millis spare = 0) {
  if (now + spare * gap - s.answered_at < gap) return false;
  s.answered_at = max(s.answered_at + gap, now);
  return true;
}

// The peer has missed our ACK while our SEQ is ahead of the output. It may be a stack that ignores
// a segment from beyond its RCV.NXT, so this ACK has to leave from SND.NXT.
HOLDFAST_INLINE bool needs_plain_ack(const Session& s, const Segment& segment, Offset start) {
  return is_seq_ahead(s) && segment.length != 0 && start < s.in.last_ack_sent &&
         !has_probe_byte(segment);
}

// A queued session's ACK waits, but not for so long that it could cost a peer its last retry. A
// peer that probes a zero window counts no retries, and has to get the window first. See
// announce().
HOLDFAST_INLINE Offset ack_to_answer_with(const Session& s, const Segment& segment, Millis now) {
  const bool waits = (is_queued(s) && now - s.changed_at < kLongRetryMs) ||
                     (is_zero(s.window) && has_probe_byte(segment));
  return waits ? s.in.last_ack_sent : ack_point(s);
}

// It is sent for the first time, behind input that is still unacknowledged.
HOLDFAST_INLINE bool is_rest_of_flight(const Session& s, const Segment& segment, Offset start) {
  return segment.length > 1 && start > s.in.committed && start + segment.span() > s.in.repeated;
}

// Turns the segment into our ACK.
HOLDFAST_INLINE Verdict answer(Session& s, Segment& segment, const Offset& start,
                               const World& world) {
  if (would_jam(s) && is_rest_of_flight(s, segment, start)) return Verdict::absorb;
  merge_paths();
  // Before a large recovery a keep-alive leaves the window open, which spares a reopening. Most
  // frequent ones come before the daemon can tell whether the recovery will be large.
  bool stays_open = segment.span() == 0 &&
                    (world.credit != Credit::unlimited || needs_acks_unasked(s, world.now));
  merge_paths();
  // An owner that serves it reopens only by a commit.
  if (s.phase == Phase::early)
    stays_open = segment.span() == 0 || start + segment.span() <= s.in.committed;
  merge_paths();
  if (is_held(s) && !has_socket(s) && !stays_open) {
    // An ACK for all of it needs no new SEQ, and no commit would follow to put that on record.
    const Offset ack = has_probe_byte(segment) ? s.in.last_ack_sent : ack_point(s);
    shut_window(s, segment.span() != 0 && start + segment.span() > ack);
  }
  merge_paths();
  const bool plain =
      needs_plain_ack(s, segment, start) && start + segment.span() <= s.in.last_ack_sent;
  const Offset ack = ack_to_answer_with(s, segment, world.now);
  make_ack_at(s, segment, plain ? plain_seq(s) : update_seq(s), ack, world.now);
  return Verdict::answer;
}

// As TIME-WAIT after a close, and as CLOSED after a reset.
HOLDFAST_INLINE Verdict tombstone(Session& s, Segment& segment, Offset start, const World& world) {
  if (segment.has(kRst)) {
    // RFC 5961 section 3. After a refused store we have no window to compare it with.
    if (s.search.sweeps != 0) {
      // It may be a router's own answer to our SYN.
      if (s.repeats < kRepeatsBeforeSearch) s.repeats = kRepeatsBeforeSearch;
    } else if (s.in.last_ack_sent < 0 || is_in_window(s, start, start, 0)) {
      on(s, TimerEvent::stop);
    }
    return s.reason == Reason::finished ? Verdict::pass : Verdict::absorb;  // It ends TIME-WAIT.
  }
  if (!segment.has(kAck)) return Verdict::absorb;
  const Offset data_end = start + segment.length;
  if (s.reason != Reason::finished || (segment.length != 0 && data_end > s.in.committed)) {
    // This RST may be lost, and the timer's next ones can then be exact.
    const Offset ack = output_offset(s, segment.ack);
    const Offset least = s.out.highest_ack < 0 ? 0 : s.out.acked;
    if (ack >= least && ack <= s.out.sent_bound) s.out.acked = ack;
    raise(s.out.sent, s.out.acked);
    s.search = {};
    make_reset(segment, segment.ack);
    return Verdict::answer;
  }
  // The application closed without waiting for the peer's FIN.
  if (segment.has(kFin) && data_end == s.in.committed && s.in.committed <= s.in.fin) {
    s.in.fin = s.in.committed++;
    raise(s.in.received, s.in.committed);
  }
  if (segment.span() == 0 && start >= s.in.last_ack_sent) return Verdict::absorb;
  // Linux keeps its FIN back until it has taken a window, from a SEQ that lies in its own.
  if (segment.ack == output_seq(s, s.out.acked)) {
    raise(s.out.edge, s.out.acked + peer_window(s, segment));
  }
  pass_lost_wl1(s);
  // RFC 9293 section 3.10.7.4: a repeated FIN starts the wait again.
  if (segment.has(kFin) && data_end == s.in.fin) s.deadline = world.now + world.hold_ms;
  return Verdict::acknowledge;
}

// A challenge ACK, throttled as RFC 5961 section 7 asks.
HOLDFAST_INLINE Verdict challenge(Session& s, Millis now, Verdict otherwise) {
  return may_answer_again(s, now) ? Verdict::acknowledge : otherwise;
}

// RFC 5961 section 3, with our last ACK as RCV.NXT. A peer that aborts with uncommitted input puts
// the end of that input in its RST, and then answers the challenge with our ACK. A firewall may
// have forgotten the connection by then, so such a RST also counts if the peer stays silent. See
// check_reset().
HOLDFAST_INLINE Verdict reset(Session& s, Segment& segment, Offset start, const World& world) {
  const bool live = has_socket(s) && world.socket_exists;
  const Seq expected = world.socket_expects + peer_shift(s);
  if (segment.partial || !is_in_window(s, start, start, 0)) return Verdict::out_of_window;
  if (start != s.in.last_ack_sent) {
    const bool ends_input = start == s.in.received || (live && segment.seq == expected);
    if (!ends_input || s.reset_checks != 0) return challenge(s, world.now, Verdict::out_of_window);
    s.reset_checks = 1;
    return Verdict::acknowledge;
  }
  // Both FINs are acknowledged, so the peer has closed, and has answered a late segment of ours. A
  // new socket may have yet to send its own FIN again.
  if (s.in.last_ack_sent > s.in.fin && min(s.out.acked, s.out.highest_ack) > s.out.fin) {
    end(s, Reason::finished, world);
    on(s, TimerEvent::stop);
    return Verdict::absorb;
  }
  end(s, Reason::reset_by_peer, world);
  segment.seq = expected;
  segment.flags = kRst;
  return live ? Verdict::pass : Verdict::absorb;
}

// A peer that has aborted may dial again from the same port while the daemon is away. Its SYNs then
// stand in for the ticks: one draws a probe, and if that is unanswered the next confirms the RST.
HOLDFAST_INLINE Verdict check_reset_at_syn(Session& s, Segment& segment, const World& world) {
  constexpr Millis kSynGapMs = 900;
  if (!may_answer_again(s, world.now, kSynGapMs)) return Verdict::absorb;
  s.reset_checks += kResetChecks / 2;
  if (s.reset_checks > kResetChecks) {
    make_reset(segment, input_seq(s, s.in.last_ack_sent));
    return reset(s, segment, s.in.last_ack_sent, world);
  }
  make_idle_probe(s, segment, world.now);
  return Verdict::answer;
}

// No socket will answer, so the filter does. It answers everything but a plain ACK.
HOLDFAST_INLINE Verdict stand_in(Session& s, const Segment& segment, Offset start, bool acks_more,
                                 Millis now) {
  if (segment.length == 0 && segment.has(kFin) && start >= s.in.committed) {
    const bool answers = may_answer_again(s, now, kFinAnswerGapMs, kSpareFinAnswers);
    return answers ? Verdict::acknowledge : Verdict::absorb;
  }
  if (segment.span() != 0 || start < s.in.last_ack_sent) return Verdict::acknowledge;
  // A record may lack a FIN that was acknowledged, and a keep-alive then looks like a plain ACK.
  const bool may_ask =
      start != s.in.received || (is_refilled(s) && now - s.changed_at >= kLongRetryMs);
  return may_ask && !acks_more ? challenge(s, now, Verdict::absorb) : Verdict::absorb;
}

}  // namespace peer

}  // namespace holdfast::protocol
