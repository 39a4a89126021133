#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/random.hpp"
#include "holdfast/server.hpp"
#include "host/roster.hpp"
#include "server/callback_thread.hpp"
#include "server/siblings.hpp"
#include "watch/pulse.hpp"

namespace holdfast::server {

// What a supervisor and a worker decide for a shard. A single Server needs little of it.
struct Role {
  std::function<void()> on_standing_by;
  std::function<void()> on_serving;
  // Throws if the process has no descriptors left for that many stored sessions.
  std::function<void(std::size_t sessions)> on_loaded;
  std::uint64_t undivided_memory = 0;  // What options.max_memory is a share of, if anything.
  Siblings siblings;
  bool takes_steps = false;
  // When the supervisor began to start it.
  std::optional<std::chrono::steady_clock::time_point> asked_at;
  std::optional<host::Seat> seat;            // If it is a gateway's worker.
  std::uint64_t new_store_id = random_id();  // In case there is no store yet.
  std::shared_ptr<watch::Pulse> pulse = std::make_shared<watch::Pulse>();
  std::recursive_mutex* callbacks = nullptr;  // Held for each, if the process has several shards.
  CallbackThread* callback_thread = nullptr;  // Runs each, unless the shard's own thread does.
};

// What an interpreter, such as Python's, needs of every worker that this process starts.
struct Interpreter {
  std::function<void()> on_worker_start;
  std::function<void()> on_worker_end;
};
// With one, all callbacks of a worker run on its first thread. Call it before serve().
void set_interpreter(std::optional<Interpreter> hooks);

// What a worker tells its supervisor of one shard. An exit status could be the application's own.
enum class News : std::uint8_t {
  standing_by,
  serving,
  fenced,   // It is ending, which says nothing against its store.
  refused,  // It is ending, since another copy of its store is being served.
  crowded,  // It is ending, since its sessions need a process of their own.
  gone,     // It has ended, and the worker goes on with its other shards.
};

struct Assignment {
  ServerOptions options;
  Role role;
  std::function<void(News)> tell;
};

// The body of a worker process: runs a Server for each store, on a thread each, until SIGTERM or
// SIGINT or until all have ended. Returns the exit status, having logged any failure.
int run_worker(const std::vector<Assignment>& assignments, const Handler& handler);

}  // namespace holdfast::server
