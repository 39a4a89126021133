// The stores of one service that may have input which is acknowledged and not yet handled. The
// table lists each such debt. This list outlasts the boot, and says whose debts the table may have
// lost.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/words.hpp"

namespace holdfast::daemon {

// By store id: when the table stopped listing all that the store owes, or zero if it still does.
using Debtors = std::map<protocol::u64, protocol::Millis>;

// The latest such time. Input from before then may wait, and no new connection can tell.
inline protocol::Millis unlisted_before(const Debtors& debtors) {
  protocol::Millis latest = 0;
  for (const auto& [store, time] : debtors) latest = std::max(latest, time);
  return latest;
}

}  // namespace holdfast::daemon
