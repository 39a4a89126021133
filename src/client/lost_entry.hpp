// A connection that opened under a table that has since been lost, and that nobody has claimed, has
// no version record. It has sent nothing, so its socket knows all there is to know. It is protected
// only if none of its input can have been acknowledged, and reset if that is in doubt.
#pragma once

#include "control/call_socket.hpp"

namespace holdfast::client {

// Makes the entry for a socket whose `claim` was not found. Claim it again then.
void adopt_unclaimed(control::CallSocket& calls, int socket, const control::DetailedCall& claim);

// Whether a filter older than 0.5.0 has adopted a shifted socket, to which it can deliver nothing.
bool has_lost_shift(const control::DetailedCall& adoption);

}  // namespace holdfast::client
