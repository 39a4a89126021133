// A new connection waits for a sync if the one before it, from its address, is another worker's.
// The kernel deals connections out at random, so a busy NAT's queue could grow for ever. While
// there is such a queue, this has the kernel give an address's connections to one worker after
// another in runs. Only speed depends on it. See journal/order-of-connections.md.
#pragma once

#include <span>

#include "control/record_map.hpp"
#include "holdfast/waiting_input.hpp"

namespace holdfast::client {

// The workers agree through a word in the file of records. A survey begins the runs if it finds a
// crowd, and they last while new connections are seen to queue.
void begin_runs_if_crowded(const control::RecordMap& records,
                           std::span<const WaitingInput::Status> survey);
void prolong_runs_if_late(const control::RecordMap& records, const WaitingInput::Status& seen);
// Call it after accepting. It passes the run on to the next worker, or ends the runs.
void steer(const control::RecordMap& records, int listener, std::size_t accepted);

}  // namespace holdfast::client
