// A plain server that cannot reach the daemon moves no mark, so a backup from before its start
// would pass for current. It leaves this trace instead, in shared memory. That lasts as long as the
// marks are exact: after a reboot, a backup is refused for being a copy.
#pragma once

#include <cstdint>

namespace holdfast::server {

// The store has gone on from that position. Throws std::system_error.
void leave_plain_trace(std::uint64_t store_id, std::uint64_t position);
// That position, or zero.
std::uint64_t read_plain_trace(std::uint64_t store_id);
void remove_plain_trace(std::uint64_t store_id);

}  // namespace holdfast::server
