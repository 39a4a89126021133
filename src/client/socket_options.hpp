// The socket options that a session keeps across a resume. They travel in its version record, so no
// store has to know of them.
#pragma once

#include "control/record_layout.hpp"

namespace holdfast::client {

// `family` is that of the session's addresses, which is AF_INET for an IPv4 peer of a socket that
// takes both.
bool is_kept_option(int family, int level, int name);
// Those in which the socket differs from a new one.
control::PackedOptions read_options(int socket, int family);
// Call it once before the socket connects, and once afterwards.
enum class Handshake : bool { to_come, done };
void apply_options(int socket, int family, const control::PackedOptions& options,
                   unsigned agreed_scale, Handshake handshake);
// For a spliced socket. Linux does not start the keep-alive timer at the end of a simultaneous
// open.
void start_keep_alive(int socket);

}  // namespace holdfast::client
