// Reads the host's own nftables rules for those that stop a splice's handshake. The self-test
// cannot see them where the loopback device is open.
#pragma once

#include <string>
#include <string_view>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

// Each takes the `ruleset` as nft lists it, and describes the first thing that it finds, or
// nothing.
std::string find_syn_limit(std::string_view ruleset, const Config& config);
// A firewall may let through only what conntrack knows, which need not include that handshake.
std::string find_missing_rule(std::string_view ruleset, const Config& config);

}  // namespace holdfast::daemon
