#pragma once

#include <functional>

#include "holdfast/server.hpp"
#include "server/siblings.hpp"

namespace holdfast::server {

// The body of a worker process: runs a Server until SIGTERM or SIGINT. Throws as Server::run().
// A spare store's also ends once it is empty, and then the result is true.
bool run_worker(ServerOptions options, const Handler& handler, bool spare,
                std::uint64_t undivided_memory, Siblings siblings,
                std::function<void()> on_standing_by, std::function<void()> on_serving);

}  // namespace holdfast::server
