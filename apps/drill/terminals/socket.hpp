#pragma once

#include <optional>
#include <string>

#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"
#include "scenario/scenario.hpp"

namespace drill {

// A plain non-blocking socket on its way to `to`. The outcome arrives as an event.
holdfast::UniqueFd start_connecting(const holdfast::Address& to,
                                    const std::optional<holdfast::Address>& from,
                                    const PeerTcp& tcp);

// Reads and clears it.
int pending_error(int socket);
// `queue` is SIOCINQ, SIOCOUTQ or SIOCOUTQNSD.
std::uint64_t queued_bytes(int socket, unsigned long queue);

// Its timer and windows, which tell why a connection is stuck.
std::string describe_tcp(int socket);

}  // namespace drill
