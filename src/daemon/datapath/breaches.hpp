// The sessions that may have been harmed while filter, nftables rules and daemon were all away.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "daemon/datapath/tables.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {

// The kernel may have acknowledged uncommitted input, or sent data or a FIN that the table knows
// nothing of, and nobody knows since when. `is_breached` is asked about the interface that each
// session last used, and `open` are those by which its route must not leave now.
std::vector<protocol::Call> resets_after_breach(const Tables& tables, const std::set<u32>& open,
                                                const std::function<bool(u32)>& is_breached);

}  // namespace holdfast::daemon
