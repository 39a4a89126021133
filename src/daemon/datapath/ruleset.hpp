// The text of the daemon's nftables rules. docs/hosts.md says what each part is for.
#pragma once

#include <set>
#include <string>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

// The self-test's own loopback address, so that it can catch nobody else's connection.
constexpr const char* kSelfTestIp = "127.72.70.1";

// What the rules depend on, besides the configuration.
struct HostTraits {
  std::set<u32> ignored;            // The interfaces that are left without the filter on purpose.
  bool inherits_marks = false;      // net.ipv4.tcp_fwmark_accept is on.
  bool reflects_tos = false;        // net.ipv4.tcp_reflect_tos is on.
  bool tracks_connections = false;  // Some rule has turned conntrack on.
  bool has_served_plain = false;    // Connections that were served unprotected may still be open.
  bool passes_untracked = false;    // On the loopback device, as the self-test has found.

  bool operator==(const HostTraits&) const = default;
};

// Segments of Holdfast's sockets that the rules have dropped, since no filter could see them.
struct GuardDrops {
  u64 ipsec = 0;
  u64 uncovered = 0;
};

// The tables named `holdfast`, which outlive the daemon. Their counters start from `drops`.
std::string lasting_tables(const Config& config, const HostTraits& host, const GuardDrops& drops);

// The output guard again, for the table that outlives a flush.
std::string spare_guard(const Config& config, const HostTraits& host);

// Whether these rules have the chains for connections that cannot be protected.
bool has_plain_chains(std::string_view rules);

bool has_untracked_calls(std::string_view rules);

// Whether this listing of the table `inet holdfast` has both halves of the output guard.
bool has_guard(std::string_view listing);

}  // namespace holdfast::daemon
