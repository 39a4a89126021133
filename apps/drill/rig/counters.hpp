#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "rig/namespace.hpp"

// What the kernel counts in a network namespace.
namespace drill {

using TcpCounters = std::map<std::string, std::int64_t>;

void add_tcp_counters(const Namespace& space, TcpCounters& totals);
TcpCounters difference(TcpCounters later, const TcpCounters& earlier);
// Of its device `wan`.
std::int64_t transmit_drops(const Namespace& space);

}  // namespace drill
