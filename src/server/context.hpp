#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <utility>
#include <vector>

#include "base/descriptors.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/server.hpp"
#include "order/input_horizon.hpp"
#include "server/companion.hpp"
#include "server/crash_guard.hpp"
#include "server/debts.hpp"
#include "server/lineage.hpp"
#include "server/log.hpp"
#include "server/newcomers.hpp"
#include "server/poller.hpp"
#include "server/probation.hpp"
#include "server/row_table.hpp"
#include "server/undo_log.hpp"
#include "store/store.hpp"

namespace holdfast::server {

class Link;

// Who needs a turn, by session id. An id whose session has ended is skipped.
struct Agenda {
  // Served at once, a little each. A session with more to do moves to `bulk`.
  std::deque<std::uint64_t> quick;
  // Served in rotation, and only while the next batch is small enough to sync quickly.
  std::deque<std::uint64_t> bulk;
  // While set, a session that has been answered since its resume gets no turn, and is put off. Its
  // peer sends a whole outage's backlog next, which would hold up the others' first replies.
  bool first_replies_only = false;
  std::vector<std::uint64_t> put_off;
  // Their sockets died while the shim still holds them, so they are resumed again.
  std::vector<std::uint64_t> detached;
  // Inside TLS, and changed since the last batch.
  std::vector<std::uint64_t> unsealed;
  std::set<std::pair<Clock::time_point, std::uint64_t>> timers;
  // When to ask how much output is acknowledged, in order.
  std::deque<std::pair<Clock::time_point, std::uint64_t>> trims;
};

// How many sessions a worker can have. It leaves the store the descriptors that it needs.
inline std::size_t most_sockets() {
  constexpr std::size_t kSpareDescriptors = 64;
  return std::max(descriptor_limit(), 2 * kSpareDescriptors) - kSpareDescriptors;
}

// Null if the options have none.
inline const Framing* framing_for(const ServerOptions& options, bool outbound) {
  if (outbound && options.upstream_framing) return &*options.upstream_framing;
  return options.framing ? &*options.framing : nullptr;
}

// How near the unreleased records are to their limit.
enum class Backlog : std::uint8_t {
  low,
  high,  // A session waits once it has appended more than its share of the room that was left.
  full,  // Every session waits.
};

// What the parts of one event loop share.
struct Context {
  [[nodiscard]] Link* find(std::uint64_t id) const {
    const auto found = links.find(id);
    return found == links.end() ? nullptr : found->second.get();
  }

  Server& server;
  const ServerOptions& options;
  const Handler& handler;
  const Log& log;
  Owner& owner;
  store::Store& store;
  RowTable& table;
  Lineage& lineage;
  Companion* companion;  // Or null.
  CrashGuard guard;
  UndoLog undo;

  Probation probation;
  Poller poller;
  Agenda agenda;
  order::InputHorizon horizon;
  Newcomers newcomers;
  Debts debts;
  std::set<std::uint64_t> outbound;  // The links to upstreams.
  std::unordered_map<std::uint64_t, std::unique_ptr<Link>> links;
  std::vector<char> read_buffer;
  Clock::time_point now;
  Clock::time_point polled_at;  // Whatever the poller reports next has happened since.
  Clock::time_point started = now;
  Clock::time_point next_tls_complaint;
  std::uint64_t next_batch = 1;  // Counts the batches that this process has started.
  std::uint64_t synced_batch = 0;
  std::size_t batch_bytes = 0;  // Roughly what the next batch holds so far.
  std::size_t bulk_budget = 0;  // Bulk sessions wait once batch_bytes has reached this.
  std::size_t most_sockets = 0;
  std::size_t sockets = 0;
  Backlog backlog = Backlog::low;
  bool is_draining = false;
};

}  // namespace holdfast::server
