// What holds of every session between events. The simulation, the fuzzer and the unit tests check
// it after each one. The filter does not, since it could do nothing about a failure.
#pragma once

#include "protocol/copy.hpp"
#include "protocol/phase.hpp"

namespace holdfast::protocol {

// Returns the first rule that is broken, or null.
inline const char* check_invariants(const Session& s) {
  const bool ended = s.phase == Phase::ended;
  const struct {
    bool holds;
    const char* rule;
  } rules[] = {
      {s.in.last_ack_sent <= s.in.committed, "no ACK passes the commit point"},
      {s.in.committed <= s.in.received, "only input that has arrived is committed"},
      {s.in.offered <= s.in.promised, "the promised edge is the highest that was offered"},
      {s.out.acked <= s.out.sent && s.out.sent <= s.out.sent_bound,
       "SND.UNA <= SND.NXT <= the most that can have been sent"},
      {s.out.highest_ack <= s.out.sent_bound, "no ACK of unsent output reaches a socket"},
      {s.out.highest_ack >= 0 || is_refilled(s) || ended,
       "only a refilled session lacks a bound for the peer's RCV.NXT"},
      {s.copy.begin <= s.copy.end && s.copy.end <= s.in.received,
       "the copy holds only input that has arrived"},
      {ended == (s.reason != Reason::none), "a session has a reason if and only if it has ended"},
      {!is_held(s) || s.deadline != 0, "every hold has an end"},
      {!is_refilled(s) || (s.owner == 0 && is_zero(s.window)),
       "a refilled session has no owner, and a zero window"},
      {!ended || !is_zero(s.window), "a tombstone has room for a FIN"},
      {s.timer == Timer::none || (s.timer == Timer::keep_alive && s.phase == Phase::held) ||
           (s.timer == Timer::reset ? ended : is_served(s) || s.reason == Reason::finished),
       "the timer repeats a RST for a tombstone, and an ACK for a served, held or finished "
       "session"},
      {s.phase != Phase::early || (s.owner != 0 && s.early.until != 0 && s.tables_lost == 0),
       "an early session has an owner, a bound and its first table"},
      {s.queue == Queue::none || was_resumed(s), "only a resumed session has a place in the queue"},
      {!is_queued(s) || is_zero(s.window), "a queued session's window is zero"},
      {s.tables_lost != 0 || s.updates.lost_wl1 == 0, "only a lost table leaves SND.WL1 unknown"},
      {is_refilled(s) || (s.splice.shift_in_use != 0) ==
                             (s.shifted && (has_socket(s) || s.phase == Phase::armed)),
       "an older daemon is kept out while, and only while, a socket is shifted"},
      {s.phase != Phase::unprotected || !s.shifted, "plain TCP does not depend on the filter"},
      {s.duplicates <= kDuplicateThreshold, "at most three duplicate ACKs wait"},
  };
  for (const auto& [holds, rule] : rules) {
    if (!holds) return rule;
  }
  return nullptr;
}

}  // namespace holdfast::protocol
