#pragma once

#include <cstdint>
#include <functional>

#include "base/random.hpp"
#include "holdfast/server.hpp"
#include "server/siblings.hpp"

namespace holdfast::server {

// What a supervisor decides for a worker. A single Server needs little of it.
struct Role {
  std::function<void()> on_standing_by;
  std::function<void()> on_serving;
  bool spare = false;                  // It also ends once its store is empty.
  std::uint64_t undivided_memory = 0;  // What options.max_memory is a share of, if anything.
  Siblings siblings;
  bool takes_steps = false;
  std::uint64_t new_store_id = random_id();  // In case there is no store yet.
};

// The body of a worker process: runs a Server until SIGTERM or SIGINT. Throws as Server::run().
// The result is true if a spare store has become empty.
bool run_worker(ServerOptions options, const Handler& handler, Role role);

}  // namespace holdfast::server
