// Runs each part of a front in a process of its own, and replaces one that ends, hangs or is
// stopped. See journal/one-command.md.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <functional>

namespace holdfast::front {

// From SIGUSR1 until SIGUSR2. A part that is started meanwhile inherits it.
inline std::atomic<bool> requests_are_held;

// Runs in a forked child, and gives its exit status. `has_started_before` is true once an earlier
// process of that part has served or stood by.
using RunPart = std::function<int(std::size_t part, bool has_started_before)>;

// Returns the exit status, after SIGTERM or SIGINT, or once it is plain that no part can start. The
// parts die with this process. REQUIRES: it has no other thread.
int supervise(std::size_t parts, std::chrono::milliseconds hang_limit, const RunPart& run);

}  // namespace holdfast::front
