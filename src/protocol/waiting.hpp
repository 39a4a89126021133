// What the filter knows of input that waits to be handled. Workers share nothing but the filter, so
// this is how one learns that another has yet to handle a peer's earlier request.
#pragma once

#include "protocol/abandoned.hpp"
#include "protocol/backlog.hpp"
#include "protocol/calls.hpp"
#include "protocol/debt.hpp"
#include "protocol/numbers.hpp"
#include "protocol/phase.hpp"

namespace holdfast::protocol {

enum class BacklogState : u8 {
  none,     // A filter before 0.6.0 always says this.
  arrived,  // It may have yet to be handled.
  hidden,   // The peer may have more.
  unasked,  // The same, and Op::ask would send it a probe.
};

// The result of Op::look and Op::survey, in the place of a Detail.
struct Waiting {
  Wait wait;
  struct {
    Wait wait;
    u64 id;
  } forerunner;
  // So many bytes past `committed` had been sent by the time that has this low half. Both mean
  // nothing without a backlog.
  u32 resent_bytes;
  u32 resent_since;
  u64 id;
  u64 line;
  // These two leave out a FIN.
  Offset arrived;  // The end of the input that can be read without a retransmission.
  Offset committed;
  Millis uncommitted_since;  // Zero if nothing is. With Term::lapsed, when the session ended.
  bool peer_closed;
  bool is_callers;  // The caller's store has claimed the session.
  bool may_hide_fin;
  bool had_outage;
  Abandoned abandoned;  // The service's option.
  bool may_hide_input;
  BacklogState backlog;
  bool is_unheard;  // The wait for that backlog was given up. See unheard_since().
  // The low halves of Backlog::began_at and of hidden_since().
  u32 backlog_began_at;
  u32 hidden_since;
};
static_assert(sizeof(Waiting) == sizeof(Detail));

HOLDFAST_INLINE bool hides_input(const Session& s, Millis now) {
  // The socket of a session that was reset may still have input, until its owner is done with it.
  if (s.phase == Phase::ended) {
    return s.wait.owed_since > 0 && s.wait.owed_since < s.born_at &&
           (s.wait.debtor == s.store_id || s.wait.watched);
  }
  const bool is_back = s.phase == Phase::live && has_backlog(s, now) && s.backlog.since < s.born_at;
  return is_refilled(s) || (s.may_hide_input && (is_held(s) || is_back));
}

// Call it before Input::received grows.
HOLDFAST_INLINE void begin_wait(Session& s, Millis now, u16 micro = 0) {
  if (s.in.received > s.in.committed) return;
  s.in.waiting_since = now;
  if (s.wait.owed_since > 0) return;
  s.backlog.began_at = has_backlog(s, now) ? s.backlog.since : 0;
  merge_paths();
  if (hides_input(s, now)) return;
  s.wait.began_at = now;
  s.wait.began_micro = micro;
}

// Orders the connections of one address whose SYNs came in one millisecond. Only one that was
// established within it can have had input when the next opened. Its line alone would not do, since
// a forerunner shares that, and a new table deals out others.
HOLDFAST_INLINE u64 place_in_tie(const Wait& wait, u64 line) {
  return u64{static_cast<u16>(wait.opened_micro - 1)} << 48 | line;
}

HOLDFAST_INLINE void date_opening(Wait& wait, u64 micros) {
  wait.opened_at = static_cast<Millis>(micros / 1000);
  wait.opened_micro = static_cast<u16>(1 + micros % 1000);
}

// For an entry that is made again. Whatever the lost table knew of its input, this
// presumes the worst: that the input is as old as it can be, and that its store owes some. The
// store's id stands for the debtor until an owner speaks.
HOLDFAST_INLINE void presume_wait(Session& s, const Call& call, const Detail& detail,
                                  const World& world) {
  s.wait.opened_at = world.now - call.age_ms;
  s.wait.began_at = min(s.wait.opened_at, s.born_at - 1);
  if (detail.store_id == 0) return;  // It is not from a version record.
  const Detail::Past& past = detail.past;
  date_opening(s.wait, past.opened_at_us);
  s.wait.began_at = min(max(s.wait.opened_at, past.handled_before), s.born_at - 1);
  if (s.facts.agreed.outbound) return;
  s.wait.owed_since = s.wait.began_at;
  s.wait.debtor = s.store_id;
  s.wait.term = Term::stored;
  if (call.reason == Reason::reset_by_peer) end(s, call.reason, world);
  if (past.forerunner_id == 0) return;
  Wait& earlier = s.forerunner.wait;
  earlier = {.debtor = past.forerunner_store_id, .term = Term::stored};
  date_opening(earlier, past.forerunner_opened_at_us);
  earlier.began_at = earlier.owed_since = earlier.opened_at;
  s.forerunner.id = past.forerunner_id;
  s.forerunner_store_id = past.forerunner_store_id;
  s.forerunner.until = world.now + world.hold_ms;
}

// `s` is about to replace `last`, whose messages a store may have and not yet have handled.
HOLDFAST_INLINE void follow(Session& s, const Session& last) {
  s.line = last.line;
  s.listed_as = last.listed_as;
  s.forerunner = last.forerunner;
  s.forerunner_store_id = last.forerunner_store_id;
  // Its owner may have read input, and have had no chance yet to declare it.
  const bool is_in_hand = last.wait.watched && last.wait.owed_since == 0 &&
                          min(last.in.received, last.in.fin) > last.in.committed &&
                          s.forerunner.wait.owed_since <= 0;
  if (last.wait.owed_since <= 0 && !is_in_hand) return;
  s.forerunner = {last.wait, last.facts.id, last.deadline};
  if (is_in_hand) s.forerunner.wait.owed_since = last.wait.began_at;
  s.forerunner_store_id = last.store_id;
}

HOLDFAST_INLINE void note_owed(Wait& wait, const Call& call, const World& world) {
  wait.owed_since = call.input;
  wait.debtor = world.cookie;
  wait.watched = !has_flag(call, kInputEnded);
  wait.peer_is_deaf = has_flag(call, kPeerIsDeaf);
  wait.term = has_flag(call, kLeftToStore) ? Term::stored : Term::hold;
  if (has_flag(call, kWhileServed)) wait.term = Term::served;
}

HOLDFAST_INLINE void note_owed(Session& s, const Call& call, const World& world) {
  if (call.id == s.facts.id) note_owed(s.wait, call, world);
  if (call.id == s.forerunner.id) note_owed(s.forerunner.wait, call, world);
}

// Its successor may have repeated the debt since it was found to be that owner's.
HOLDFAST_INLINE void forgive(Wait& wait, u64 debtor) {
  if (wait.debtor == debtor) wait.owed_since = 0;
}

HOLDFAST_INLINE void forgive(Wait& wait, const Call& call) {
  const auto debtor = static_cast<u64>(call.input);
  if (!has_flag(call, kLeftToStore)) return forgive(wait, debtor);
  if (wait.debtor == debtor) wait.term = Term::stored;
}

// The store has a new owner, which has not found that input in it, or has long had no owner.
HOLDFAST_INLINE void forgive(Session& s, const Call& call) {
  if (call.id == s.facts.id) forgive(s.wait, call);
  if (call.id == s.forerunner.id) forgive(s.forerunner.wait, call);
}

HOLDFAST_INLINE void describe_backlog(const Session& s, Waiting& out, Millis now) {
  const Millis hidden = hidden_since(s, now);
  merge_paths();
  const Millis unheard = unheard_since(s, now);
  merge_paths();
  Millis began = s.backlog.began_at != 0 ? s.backlog.began_at : hidden;
  if (unheard != 0 && (began == 0 || unheard < began)) began = unheard;
  out.is_unheard = unheard != 0;
  const Millis oldest = now - (Millis{1} << 30);
  out.backlog_began_at = static_cast<u32>(max(began, oldest));
  out.hidden_since = static_cast<u32>(max(hidden, oldest));
  out.resent_since = static_cast<u32>(max(s.hole.shown_at, max(began, oldest)));
  out.resent_bytes = static_cast<u32>(max<Offset>(s.hole.shown_end - s.in.committed, 0));
  out.backlog = began != 0 ? BacklogState::arrived : BacklogState::none;
  if (hidden == 0) return;
  merge_paths();
  out.backlog = is_worth_asking(s, now) ? BacklogState::unasked : BacklogState::hidden;
}

HOLDFAST_INLINE void describe_wait(const Session& s, Waiting& out, const World& world) {
  out.wait = s.wait;
  out.forerunner = {s.forerunner.wait, s.forerunner.id};
  if (has_lapsed(s.forerunner, world.now)) describe_as_lapsed(out.forerunner.wait);
  out.id = s.facts.id;
  out.abandoned = world.abandoned;
  out.had_outage = is_held(s) || was_resumed(s);
  out.line = s.line;
  out.peer_closed = s.in.fin != kNever || s.reason == Reason::reset_by_peer;
  out.may_hide_fin = may_hide_fin(s, world);
  merge_paths();
  out.may_hide_input = hides_input(s, world.now);
  merge_paths();
  const Millis since = s.wait.began_at < s.born_at ? s.wait.began_at : s.in.waiting_since;
  out.uncommitted_since = s.in.received > s.in.committed ? since : 0;
  merge_paths();
  // What lies behind a hole may never be whole. A held session's copy may only have lacked room.
  out.committed = min(s.in.committed, s.in.fin);
  out.arrived = min(s.phase == Phase::live ? gapless_end(s) : s.in.received, s.in.fin);
  merge_paths();
  // The owner may be in the middle of a request whose sender has reset the connection.
  const bool is_in_hand = s.wait.watched && world.owner_alive;
  if (s.phase == Phase::unprotected || (s.phase == Phase::ended && !is_in_hand)) out.arrived = 0;
  merge_paths();
  describe_backlog(s, out, world.now);
  merge_paths();
  // A library before 0.6.0 knows of a backlog only in this way, and only in a paced recovery.
  if (s.queue != Queue::none && s.in.received <= s.in.committed && s.wait.owed_since == 0 &&
      s.in.fin == kNever && !out.may_hide_input) {
    out.may_hide_input = true;
    out.wait.began_at = max(s.wait.began_at, s.changed_at);
    out.wait.began_micro = 0;
  }
  merge_paths();
  if ((is_given_up(s) && !world.owner_alive) || has_lapsed(s, world.now)) {
    describe_as_lapsed(out.wait);
    out.arrived = 0;
    out.uncommitted_since = s.changed_at;
    out.may_hide_input = false;
  }
}

HOLDFAST_INLINE bool has_input(const Waiting& waiting) {
  return waiting.arrived > waiting.committed || waiting.wait.owed_since > 0 ||
         waiting.forerunner.wait.owed_since > 0 || waiting.may_hide_input ||
         waiting.backlog >= BacklogState::hidden || waiting.is_unheard ||
         waiting.wait.term == Term::lapsed || waiting.forerunner.wait.term == Term::lapsed;
}

// It has no input, and neither time nor its owner's death can give it any. So surveys may pass it
// over until its entry next changes.
HOLDFAST_INLINE bool is_quiet(const Session& s, Millis now) {
  if (s.wait.owed_since > 0 || s.forerunner.wait.owed_since > 0 || s.queue != Queue::none) {
    return false;
  }
  const bool is_read = s.phase == Phase::ended ? s.wait.watched : s.phase != Phase::unprotected;
  if (is_read && min(s.in.received, s.in.fin) > s.in.committed) return false;
  if (s.phase == Phase::ended) return true;
  merge_paths();
  const bool ack_may_be_late = is_held(s) && s.in.received > s.in.last_ack_sent;
  if (ack_may_be_late || hides_input(s, now)) return false;
  merge_paths();
  if (has_backlog(s, now) || is_landing(s.backlog, gapless_end(s), now)) return false;
  merge_paths();
  return !is_given_up(s, now) && !is_date_kept(s, now);
}

// A session on the roll that a survey has struck from the shortlist.
HOLDFAST_INLINE bool is_unlisted(const Session& s) { return s.line != 0 && s.listed_as == 0; }

}  // namespace holdfast::protocol
