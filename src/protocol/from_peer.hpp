// A segment arrives from the peer. REQUIRES: its checksum is good, unless it is `partial`.
#pragma once

#include "protocol/copy.hpp"
#include "protocol/relearn.hpp"
#include "protocol/stand_in.hpp"
#include "protocol/waiting.hpp"
#include "protocol/witness.hpp"

namespace holdfast::protocol {

struct Arrival {
  Verdict verdict;
  CopyJob copy;
  ChunkRange freed;
  Millis asked_at;    // If the segment answers a lone probe: when that left. Otherwise zero.
  bool rings;         // The store's owner is to be told, once the input is copied.
  Segment answer;     // For the peer, with Verdict::pass_and_answer.
  Incoming incoming;  // Working memory.
};

// Whether from_peer() reads World::socket_exists for this segment.
HOLDFAST_INLINE bool depends_on_socket(const Session& s, const Segment& segment) {
  const bool may_start_socket = s.owner == 0 && s.phase == Phase::live && !s.facts.agreed.outbound;
  return segment.has(kRst) || (segment.has(kSyn) && s.reset_checks != 0) ||
         (may_start_socket && !(segment.seq == input_seq(s, 0)));
}

namespace peer {

// What an acceptable segment shows of the ACK and window that the timer repeats. An answer to a
// probe shows only that the probe got through. The window has arrived if the peer echoes the TSval
// that came with it, acknowledges output that carried it, or sends into it. New input may have left
// before our zero window came, so it counts only after a while, or with an ACK for later output.
HOLDFAST_INLINE void note_receipt(Session& s, const Segment& segment, Offset start, Offset ack,
                                  bool acks_more, Millis now) {
  const bool new_input = segment.length > 1 && start >= s.in.received;
  const bool answers = segment.span() == 0 && start >= s.in.last_ack_sent && s.repeats != 0;
  // An ACK for output echoes the TSval of that output, whose SEQ may have been too low.
  const bool echoes = answers && !acks_more && segment.has_timestamps &&
                      segment.tsecr == s.clock.last && s.out.acked >= s.updates.floor;
  merge_paths();
  const bool is_late = s.repeats != 0 && now - s.first_tick_at >= kLongRetryMs;
  const bool sends_into =
      new_input && (is_late || (s.backlog.since != 0 && ack > s.backlog.told_from));
  merge_paths();
  if (echoes || sends_into || (acks_more && ack > s.updates.zero_end)) {
    on(s, WindowEvent::confirmed);
  }
  if (!is_open_and_heard(s.window)) return;
  if (acks_more || ((answers || new_input) && !has_output_on_its_way(s))) {
    on(s, TimerEvent::answered);
  }
  if (s.timer == Timer::window_update && s.window == Window::open) on(s, TimerEvent::done);
}

// Takes what an acceptable segment says about both streams.
HOLDFAST_INLINE void learn(Session& s, const Segment& segment, Offset start, Offset ack,
                           Millis now) {
  if (start <= s.in.received) hear_tsval(s.clock, segment, now);
  // A FIN counts only in sequence, so data that runs over one not yet taken shows it to be a stray.
  const Offset rcv_nxt = in_order_end(s);
  if (s.in.fin >= rcv_nxt && start <= s.in.fin && s.in.fin < start + segment.length) {
    s.in.fin = kNever;
  }
  // The socket ignores a FIN in the middle of what it has.
  if (segment.has(kFin) && start + segment.span() >= rcv_nxt) {
    s.in.fin = min(s.in.fin, start + segment.length);
  }
  if (ack >= s.out.acked) {
    if (ack > s.rerouted_at) s.delivers_by = s.splice.ifindex;
    s.out.acked = ack;
    s.out.edge = ack + peer_window(s, segment);
    raise(s.out.sent, ack);
  }
}

// The socket may not yet have sent again all that the peer has, and it drops a segment that
// acknowledges more. So the ACK and the SACK blocks are clamped to what it has sent.
HOLDFAST_INLINE void translate(Session& s, Segment& segment, Offset ack) {
  const Offset told = min(max(ack, s.splice.output_start), s.splice.sent);
  const u8 scale = s.facts.agreed.peer_scale;
  segment.ack = socket_seq(s, told);
  segment.window = socket_window(told, ack, Offset{segment.window} << scale, scale);
  segment.tsecr = echo_for_socket(s, segment.tsecr, told);
  u8 kept = 0;
  for (u32 i = 0; i < kMaxSackBlocks && i < segment.sack_count; ++i) {
    const Offset left = max(output_offset(s, segment.sacks[i].left), s.splice.output_start);
    const Offset right = min(output_offset(s, segment.sacks[i].right), s.splice.sent);
    if (left < right) segment.sacks[kept++] = {socket_seq(s, left), socket_seq(s, right)};
  }
  segment.sack_count = kept;
}

// A sender that expects SACK blocks and gets none fills a hole only when its timer ends. If what
// lay behind the hole were then acknowledged commit by commit, it would take that wait for a round
// trip and lengthen its timer, hole after hole. It takes no sample from an ACK that also covers the
// retransmission (RFC 6298 section 3). So the ACK waits for the last commit, or the next retry.
HOLDFAST_INLINE void note_filled_hole(Session& s, Offset start, Offset stop) {
  const Offset rcv_nxt = in_order_end(s);
  if (stop <= rcv_nxt) {
    s.filled_hole = false;
  } else if (s.facts.agreed.sack && start <= rcv_nxt && stop < s.in.received) {
    s.filled_hole = true;
  }
}

// Notes how far the input now goes, and plans its copy.
HOLDFAST_INLINE void take_input(Session& s, const Segment& segment, const World& world,
                                Arrival& arrival) {
  const Millis& now = world.now;
  const Incoming& in = arrival.incoming;
  if (segment.span() != 0) watch_hole(s, in.start, in.start + segment.span(), now);
  merge_paths();
  // Once the numbers can have wrapped, only PAWS to the letter tells new input from old.
  const bool may_be_old = s.in.committed > INT32_MAX && is_before_echo(s.clock, segment, now);
  if (in.trusted && segment.length != 0 && !may_be_old) {
    arrival.copy = plan_copy(s, in.start, segment.length, arrival.freed);
  }
  merge_paths();
  if (segment.partial && has_socket(s)) {
    raise(s.in.fragment_bound, max(in.start, s.in.socket_rcv_nxt) + kMaxWindowField);
  }
  if (segment.span() != 0) {
    note_repeat(s, in.start, in.start + segment.span());
    merge_paths();
    begin_wait(s, now, world.micro);
  }
  merge_paths();
  if (in.trusted) date_hole(s, in.start, now, gapless_end(s));
  merge_paths();
  if (in.trusted) hear_of_backlog(s, segment, in.start, in.ack, in.acks_more, world);
  merge_paths();
  if (segment.span() == 0) return;
  raise(s.in.received, in.start + (segment.partial ? segment.length : segment.span()));
}

constexpr u8 kSignsOfPersisting = 4;

// The peer's persist timer is not running if it sends more than a probe, or has the open window.
// An answer to the probe behind a repeat of that window is taken to show it too, since lwIP would
// have sent its input first. But the path may have lost that repeat, so a peer that is known to
// have been probing has to answer four times, or to send the last byte twice.
HOLDFAST_INLINE void release_last_byte(Session& s, const Segment& segment, Incoming& in) {
  const bool is_told = !is_zero(s.window);
  const bool answers =
      is_told && is_waking(s) && s.asked_at != 0 && segment.span() == 0 && !in.acks_more;
  // A lone byte shows whether the peer has had the ACK for the rest, which came with the window.
  const bool is_byte = is_told && has_probe_byte(segment);
  const bool repeats = is_byte && in.start == s.in.last_ack_sent;
  if (is_byte && in.start < s.in.last_ack_sent) s.persists = kSignsOfPersisting;
  s.persists -= min<u8>(s.persists, repeats ? 2 : answers ? 1 : 0);
  in.frees_ack = s.window == Window::open || ((answers || repeats) && s.persists == 0) ||
                 (segment.length != 0 && !has_probe_byte(segment));
  if (in.frees_ack) s.keeps_last_byte = false;
}

// See ignores_zero_window() and release_last_byte().
HOLDFAST_INLINE void note_reply_to_zero(Session& s, const Segment& segment, Offset start) {
  if (has_probe_byte(segment)) {
    s.zero_retries = 0;
    if (start >= s.in.last_ack_sent) s.persists = kSignsOfPersisting;
  } else if (segment.length != 0 && start == s.in.last_ack_sent && start < s.in.received &&
             !ignores_zero_window(s)) {
    ++s.zero_retries;
  }
}

// Updates the session with all that the segment says.
HOLDFAST_INLINE void take_in(Session& s, const Segment& segment, const World& world,
                             Arrival& arrival) {
  Incoming& in = arrival.incoming;
  if (in.is_near && (segment.span() != 0 || in.start == s.in.last_ack_sent - 1)) {
    s.may_hide_input = false;
  }
  if (in.is_near && (is_unheard(s.window) || may_be_behind_wl1(s))) relearn(s, segment, in, world);
  merge_paths();
  if (in.trusted) learn(s, segment, in.start, in.ack, world.now);
  merge_paths();
  if (in.trusted && (is_waking(s) || s.window == Window::reopened)) {
    note_receipt(s, segment, in.start, in.ack, in.acks_more, world.now);
  }
  if (in.in_window && s.keeps_last_byte) release_last_byte(s, segment, in);
  merge_paths();
  // With the timer quiet, an empty segment answers the daemon's probe for the round trip.
  if (!is_waking(s) && segment.span() == 0) arrival.asked_at = s.asked_at;
  s.asked_at = 0;  // Even an answer with an old SEQ shows that the path works.
  s.socket_probes = 0;
  s.heard_at = world.now;
  if (in.is_near) s.reset_checks = 0;
  merge_paths();
  if (in.trusted && is_zero(s.window)) {
    note_reply_to_zero(s, segment, in.start);
    merge_paths();
    plan_pulse(s, world.now);
  } else if (!s.keeps_last_byte) {
    s.persists = 0;
  }
  merge_paths();
  if (in.in_window && !in.overruns) take_input(s, segment, world, arrival);
  merge_paths();
  if (in.trusted || (in.in_window && in.finds_socket)) raise(s.out.highest_ack, in.ack);
  merge_paths();
}

// Some of its input has reached the socket before, or has reached the filter while there was none.
HOLDFAST_INLINE bool is_retry(const Session& s, const Segment& segment, const Incoming& in) {
  return in.in_window && segment.span() != 0 &&
         (in.start < s.in.socket_rcv_nxt || in.brings_lost_input);
}

// Shuts the window for a retry whose ACK has to wait, for a stalled commit or the session's turn.
// A window that is zero already may have been shut with no new SEQ. A timeout repeats the oldest
// input, unlike a tail loss probe (RFC 8985 section 7.3).
HOLDFAST_INLINE void stop_retries(Session& s, const Incoming& in, Offset stop, Millis now) {
  const bool stalled = is_zero(s.window) || now - s.in.waiting_since >= kStallMs;
  const bool counts = is_zero(s.window) || in.start <= s.in.committed;
  if (is_queued(s) ? stop > s.in.last_ack_sent : stalled && counts && is_commit_due(s)) {
    shut_window(s, true);
  } else if (stalled && in.brings_lost_input && !is_zero(s.window)) {
    shut_window(s, true);
    on(s, TimerEvent::wake);  // The timer reopens it if the socket refuses that input.
  }
}

// As with a socket, the ACK for an early session's input waits for its commit, unless that has
// stalled.
HOLDFAST_INLINE Verdict answer_for_owner(Session& s, const Segment& segment, const Incoming& in,
                                         Millis now) {
  const Offset stop = in.start + segment.span();
  const bool may_wait = stop > s.in.repeated || now - s.in.waiting_since < kStallMs;
  if (in.trusted && segment.length != 0 && !segment.has(kFin) && !has_probe_byte(segment) &&
      stop > s.in.committed && !is_zero(s.window) && may_wait) {
    return Verdict::absorb;
  }
  merge_paths();
  if (needs_plain_ack(s, segment, in.start) && is_open_and_heard(s.window)) reopen_window(s);
  merge_paths();
  return in.frees_ack ? Verdict::acknowledge : stand_in(s, segment, in.start, in.acks_more, now);
}

// Returns `pass` if it is for the socket to answer.
HOLDFAST_INLINE Verdict choose_answerer(Session& s, const Segment& segment, const Incoming& in,
                                        const World& world) {
  // A socket has to hear of it too, since its output may be waiting for room or for any ACK.
  if (in.owes_window && !in.finds_socket) return Verdict::acknowledge;
  if (s.phase == Phase::early) return answer_for_owner(s, segment, in, world.now);
  merge_paths();
  // If its first time-out meets a zero window, Linux lowers its slow-start threshold again at each
  // later one, and would then fill the hole at two segments a round trip.
  if (!in.finds_socket && in.in_window && segment.length > 1 && is_yet_to_time_out(s) &&
      is_long_run(s, s.in.received - s.in.socket_rcv_nxt)) {
    return Verdict::absorb;
  }
  merge_paths();
  const Offset stop = in.start + segment.span();
  if (is_retry(s, segment, in)) stop_retries(s, in, stop, world.now);
  merge_paths();
  // The peer may have no retry to spare, and the socket may never answer this one: it may be about
  // to die, or if adopted may have closed on a FIN that only the lost table saw.
  const bool no_news = stop <= s.in.socket_rcv_nxt && !in.acks_more;
  if (!in.finds_socket || in.overruns ||
      (no_news && is_retry(s, segment, in) && is_zero(s.window))) {
    merge_paths();
    return stand_in(s, segment, in.start, in.acks_more, world.now);
  }
  // The same goes for a peer that has missed our ACK.
  if (no_news && stop <= s.in.last_ack_sent && segment.span() != 0 && !segment.partial &&
      !has_probe_byte(segment)) {
    // That ACK leaves from SND.NXT, below the peer's SND.WL1, so the timer repeats its window.
    if (needs_plain_ack(s, segment, in.start) && is_open_and_heard(s.window)) reopen_window(s);
    return Verdict::acknowledge;
  }
  // A keep-alive's made-up byte may lie in the place of a committed FIN. A new socket starts there,
  // and until it has been given that FIN it would take the byte for input.
  const bool takes_fins_place =
      segment.length == 1 && in.start == s.in.fin && in.start < s.in.committed;
  return takes_fins_place ? Verdict::acknowledge : Verdict::pass;
}

// The pacing of a recovery still limits its window, but the daemon that would lift that has gone.
HOLDFAST_INLINE bool outlasts_meter(const Session& s, const World& world) {
  return s.queue == Queue::limited && world.credit == Credit::unlimited;
}

// Behind a zero window, the peer's ACKs carry a SEQ that the socket has long passed. One that is
// `movable` gets a SEQ from which the socket takes it. With nothing in flight, no new ACK would
// make up for a window that the socket has ignored.
HOLDFAST_INLINE void place_for_socket(Session& s, Segment& segment, const Incoming& in,
                                      bool movable) {
  Offset start = in.start;
  if (movable) {
    const bool brings_room = in.was_idle && in.trusted && segment.window != 0;
    raise(start, brings_room ? seq_for_sockets_window(s) : s.in.socket_rcv_nxt);
    segment.seq = input_seq(s, start);
  }
  merge_paths();
  if (in.trusted && in.acks_more && !in.was_idle) {
    s.splice.wl1 = start;
  } else if (in.in_window) {
    raise(s.splice.wl1, start);
  }
}

// Behind a zero window, a peer's ACKs can have the SEQ of its SND.UNA. If one byte or a FIN waits
// for its commit, the socket would take them for keep-alives, and learn nothing from them.
HOLDFAST_INLINE bool resembles_probe(const Session& s, const Segment& segment, const Incoming& in) {
  return segment.span() == 0 && in.start == s.in.committed && in.start == s.in.socket_rcv_nxt - 1 &&
         is_zero(s.window);
}

// The segment goes on to the socket, whose answer the filter then has to let through.
HOLDFAST_INLINE void deliver(Session& s, Segment& segment, const Incoming& in, const World& world) {
  if (in.trusted && segment.span() != 0) note_filled_hole(s, in.start, in.start + segment.span());
  merge_paths();
  // A peer that probes an open window with data is ignoring our SEQ, or has crossed the reopening.
  if (s.updates.lost_wl1 > s.out.acked && has_probe_byte(segment) && !in.frees_ack &&
      in.start >= s.in.last_ack_sent && in.start + 1 < s.in.offered && !is_zero(s.window)) {
    pass_lost_wl1_at_once(s);
    raise(s.updates.floor, update_seq(s) + kSeqStep);
  }
  merge_paths();
  const Offset rcv_nxt = s.in.socket_rcv_nxt;
  const bool empty = segment.span() == 0;
  // A keep-alive or a window probe.
  const bool probes = empty ? in.start < s.in.last_ack_sent || in.start == rcv_nxt - 1
                            : segment.length != 0 && in.start >= s.in.offered;
  // Linux probes only with nothing in flight. With nothing to commit, no commit would reopen.
  if (probes && empty && is_zero(s.window) && !is_commit_due(s) && s.phase == Phase::live &&
      !waits_its_turn(s, world)) {
    reopen_window(s);
  }
  merge_paths();
  // The socket's answer to it would leave from too high a SEQ. The timer's leaves from both.
  if (segment.partial && needs_plain_ack(s, segment, in.start) && !is_zero(s.window) &&
      s.phase == Phase::live) {
    on(s, TimerEvent::wake);
  }
  merge_paths();
  if (outlasts_meter(s, world)) {
    on(s, QueueEvent::leave);
    if (!is_zero(s.window)) reopen_window(s);
  }
  merge_paths();
  const bool needs_zero =
      is_zero(s.window) && !(would_jam(s) && is_rest_of_flight(s, segment, in.start));
  merge_paths();
  if (probes || needs_zero || (!empty && in.start < min(rcv_nxt, s.in.committed))) {
    s.ack_requested = true;
  }
  merge_paths();
  place_for_socket(s, segment, in, empty && (in.brings_ack || !probes || in.resembles_probe));
  merge_paths();
  translate(s, segment, in.ack);
  merge_paths();
  finish_if_done(s, world);
}

// A keep-alive or a window probe. The socket's answer is not to be relied on, because Linux gives
// only two a second, and a table loss can swallow one.
HOLDFAST_INLINE bool is_counted_probe(const Session& s, const Segment& segment,
                                      const Incoming& in) {
  if (in.start == s.in.last_ack_sent) return has_probe_byte(segment);
  const bool is_in_burst = s.peer_probe_gap != 0 && s.peer_probe_gap < kAnswerGapMs;
  return in.start == s.in.last_ack_sent - 1 &&
         (in.brings_ack || (segment.span() <= 1 && !is_in_burst));
}

// A retry, a keep-alive or a window probe has to reach the socket, and is answered all the same.
// So is whatever ends a limit on the window, since the socket may have nothing to say.
HOLDFAST_INLINE bool is_owed_answer_too(const Session& s, const Segment& segment,
                                        const Incoming& in, const World& world) {
  // After a table loss, input that is new to us may be the peer's last retry.
  const bool may_be_retry = s.window == Window::zero_retrying && in.in_window &&
                            segment.span() != 0 && in.start <= s.in.committed;
  // The reopening may have left only on a repeat, and the daemon may not be there to send another.
  const bool needs_window = s.window == Window::reopened && in.acks_more &&
                            s.out.acked == s.out.sent && world.credit == Credit::unlimited;
  return in.owes_window || in.frees_ack || may_be_retry || needs_window ||
         (is_zero(s.window) && is_retry(s, segment, in)) || is_counted_probe(s, segment, in) ||
         outlasts_meter(s, world);
}

// RFC 9293 section 3.10.7.4, for a segment with neither SYN nor RST.
HOLDFAST_INLINE Verdict receive(Session& s, Segment& segment, const World& world,
                                Arrival& arrival) {
  Incoming& in = arrival.incoming;
  in.ack = output_offset(s, segment.ack);
  in.acks_more = in.ack > s.out.acked;
  in.was_idle = s.out.acked >= s.splice.sent;
  in.finds_socket = has_socket(s) && !is_socket_finished(s);
  merge_paths();
  if (is_unheard(s.window) || is_refilled(s)) {
    const Verdict verdict = locate_peer(s, segment, in.start, in.ack, world);
    if (verdict != Verdict::pass) return verdict;
  }
  merge_paths();
  // RFC 5961 section 5. The socket cannot apply it, because translate() hides the number.
  const Offset oldest = s.out.acked - largest_peer_window(s);
  if (in.ack > s.out.sent_bound || in.ack < max<Offset>(oldest, 0)) {
    if (!is_owed_reset(s, segment, in)) {
      return challenge(s, world.now, Verdict::out_of_window);
    }
    make_reset(segment, segment.ack);
    return Verdict::answer;
  }
  assess(s, segment, in, world.now);
  take_in(s, segment, world, arrival);
  const Verdict verdict = choose_answerer(s, segment, in, world);
  merge_paths();
  if (verdict != Verdict::pass) return verdict;
  in.resembles_probe = resembles_probe(s, segment, in);
  // It may be one, and the socket is not going to answer it.
  if (in.resembles_probe && !in.acks_more && may_answer_again(s, world.now)) in.owes_window = true;
  merge_paths();
  const bool is_owed_answer = is_owed_answer_too(s, segment, in, world);
  deliver(s, segment, in, world);
  merge_paths();
  if (!is_owed_answer) return Verdict::pass;
  make_ack(s, arrival.answer, ack_to_answer_with(s, segment, world.now), world.now);
  return Verdict::pass_and_answer;
}

HOLDFAST_INLINE Verdict decide(Session& s, Segment& segment, const World& world, Arrival& arrival) {
  const Offset& start = arrival.incoming.start;
  if (s.phase == Phase::ended) return tombstone(s, segment, start, world);
  if (segment.has(kRst)) return reset(s, segment, start, world);
  if (segment.has(kSyn) && s.reset_checks != 0) return check_reset_at_syn(s, segment, world);
  // RFC 5961 section 4: a terminal that has rebooted answers this with a RST.
  if (segment.has(kSyn)) return challenge(s, world.now, Verdict::absorb);
  if (!segment.has(kAck)) return Verdict::out_of_window;
  // Linux takes a SYN cookie from a segment that is up to three bytes off, and starts the stream
  // there. So only a segment at the very start may make the socket. Otherwise a splice does.
  if (depends_on_socket(s, segment) && !world.socket_exists) {
    on(s, PhaseEvent::socket_lost, world);
  }
  if (start == s.in.last_ack_sent - 1 && segment.span() <= 1) {
    note_peer_probe(s, world.now);
    guard_keep_alives(s, world.now);
  }
  merge_paths();
  return receive(s, segment, world, arrival);
}

// It has no socket to show its owner that the peer waits for something.
HOLDFAST_INLINE bool wants_owner(const Session& s) {
  if (s.phase == Phase::early) return s.in.received > s.in.socket_rcv_nxt || s.reset_checks != 0;
  return s.phase == Phase::held && (s.in.received > s.in.committed || is_zero(s.window));
}

}  // namespace peer

HOLDFAST_INLINE void from_peer(Session& s, Segment& segment, const World& world, Arrival& arrival) {
  arrival = {};
  if (is_isn_in_doubt(s.facts) && learn_shift(s, segment) && s.phase == Phase::unprotected) {
    end(s, Reason::unproven, world);  // Its socket cannot do without the filter.
  }
  merge_paths();
  if (s.phase == Phase::unprotected) return;
  if (!s.facts.agreed.timestamps) segment.has_timestamps = false;  // RFC 7323 section 3.2.
  notice_lost_owner(s, world);
  if (is_abandoned(s, world)) end(s, Reason::hold_expired, world);
  arrival.freed = release_chunks(s);  // What commit_with_reply() has left.
  merge_paths();
  arrival.incoming.start = input_offset(s, segment.seq);
  merge_paths();
  arrival.verdict = peer::decide(s, segment, world, arrival);
  merge_paths();
  if (arrival.verdict == Verdict::acknowledge) {
    arrival.verdict = peer::answer(s, segment, arrival.incoming.start, world);
  }
  merge_paths();
  if (arrival.verdict == Verdict::pass || arrival.verdict == Verdict::pass_and_answer) {
    segment.seq = segment.seq - peer_shift(s);
  } else if (arrival.copy.length != 0) {
    arrival.verdict = witness::follow_input(s, segment, arrival.verdict, world);
  }
  merge_paths();
  if (!s.early.has_rung && peer::wants_owner(s)) arrival.rings = s.early.has_rung = true;
  merge_paths();
  if (arrival.freed.count == 0) arrival.freed = release_chunks(s);
}

}  // namespace holdfast::protocol
