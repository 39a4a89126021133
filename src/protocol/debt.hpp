// How long a store's debt lasts once its session has ended. See waiting.hpp.
#pragma once

#include "protocol/session.hpp"

namespace holdfast::protocol {

HOLDFAST_INLINE bool outlasts_hold(const Wait& wait) {
  return wait.owed_since != 0 && wait.term != Term::hold;
}

// The entry has to stay, and so do the version records that vouch for the stored input.
HOLDFAST_INLINE bool is_kept_for_store(const Session& s) {
  return outlasts_hold(s.wait) || outlasts_hold(s.forerunner.wait);
}

// Its store has not come back, and may never.
HOLDFAST_INLINE bool is_given_up(const Session& s) {
  return s.reason == Reason::hold_expired || s.reason == Reason::reset_by_operator;
}

// The session holds nobody back any more, whatever it owes.
HOLDFAST_INLINE bool has_lapsed(const Session& s, Millis now) {
  return s.phase == Phase::ended && s.wait.term != Term::served && now >= s.deadline &&
         is_kept_for_store(s);
}

HOLDFAST_INLINE bool has_lapsed(const Forerunner& earlier, Millis now) {
  return earlier.wait.term != Term::served && now >= earlier.until;
}

HOLDFAST_INLINE void describe_as_lapsed(Wait& wait) {
  if (wait.owed_since > 0) wait.term = Term::lapsed;
  wait.owed_since = 0;
}

}  // namespace holdfast::protocol
