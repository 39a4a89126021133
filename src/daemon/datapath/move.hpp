#pragma once

#include <functional>

#include "daemon/datapath/tables.hpp"

namespace holdfast::daemon {

// Carries the sessions into empty tables of another size or layout, and passes them the turn.
// If it throws, or the daemon dies or stalls meanwhile, `from` runs on within a second.
// Just before that it calls `on_half_open` for each handshake whose first input it may have
// dropped. REQUIRES: the programs of `to` are lined up.
void move_sessions(const Tables& from, const Tables& to,
                   const std::function<void(u8 service, const Flow&)>& on_half_open);

}  // namespace holdfast::daemon
