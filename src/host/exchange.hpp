#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <unordered_map>
#include <utility>
#include <vector>

#include "client/stream_core.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/server.hpp"
#include "host/capacity.hpp"
#include "host/debts.hpp"
#include "host/hellos.hpp"
#include "host/lookups.hpp"
#include "host/newcomers.hpp"
#include "host/poller.hpp"
#include "host/prober.hpp"
#include "host/read_buffer.hpp"
#include "host/rounds.hpp"
#include "host/sleepers.hpp"
#include "server/log.hpp"
#include "store/store.hpp"

namespace holdfast::host {

class Line;

// What a batch holds of a line.
struct Saving {
  std::uint64_t id = 0;
  client::Saved streams;
  bool input_is_over = false;
};

// What each line waits for, by session id. An id whose line has gone is skipped.
struct Agenda {
  using Queue = std::deque<std::pair<Time, std::uint64_t>>;  // In the order of time.

  // The engine has yet to hear that these have changed.
  std::vector<std::uint64_t> news;
  // Their sockets died while the filter still holds them, so they are resumed again.
  std::vector<std::uint64_t> detached;
  // When to ask about things that raise no event, such as acknowledgments.
  Queue reviews;
  // When their ACKs stop waiting for a reply.
  Queue acks;
  // When their time for a TLS handshake ends.
  Queue handshakes;
  // These are in the latest batch.
  std::vector<Saving> saving;
  // While this is set, a session that has been answered since its resume is not read. Its peer
  // sends a whole outage's backlog next, which would hold up the others' first replies.
  bool first_replies_only = false;
  std::vector<std::uint64_t> put_off;
  // For LateReplies, since the Resumer last looked.
  bool has_late_reply = false;
  bool has_late_step = false;
  // The last turn had no time left for their TLS records, so they go first in the next.
  std::vector<std::uint64_t> out_of_time;
};

// A connection that was accepted or dialled, and that the engine has yet to take.
struct NewSession {
  Session session;
  std::uint16_t upstream_place = 0;
  std::optional<Address> dialled;  // The kernel may have connected it to another address.
};

// Makes a long call that uses no line. Other threads may take and commit steps meanwhile.
using Aside = std::function<void(const std::function<void()>&)>;

// Where one store's lines meet: what they share with each other and with the parts of the Wire.
struct Exchange {
  [[nodiscard]] Line* find(std::uint64_t id) const {
    const auto found = lines.find(id);
    return found == lines.end() ? nullptr : found->second;
  }

  const ServerOptions& options;
  const server::Log& log;
  Owner& owner;
  Poller& poller;
  store::Store& store;  // It has to hear of trims, and asks for them ahead of a checkpoint.

  std::unordered_map<std::uint64_t, Line*> lines;  // The engine owns them.
  Sleepers sleepers;                               // They have none yet.
  std::deque<NewSession> new_sessions;
  Capacity capacity;
  Agenda agenda;
  ReadBuffer read_buffer;
  Lookups lookups;
  Newcomers newcomers;
  Hellos hellos;
  Debts debts;
  Prober prober;
  Rounds rounds{options.batch_interval};
  std::size_t most_room = std::size_t{1} << 20;  // See ports::Wire::release().

  Time now = Clock::now();  // When this turn began.
  Time last_turn;
  Time polled_at;    // Whatever the poller reports next has happened since.
  Time left_at;      // The last stall of the process or its disk began then,
  Time returned_at;  // and ended then.
  std::function<bool(const Address&)> admits;  // Whether a terminal may have a new session.
  Aside aside = [](const auto& call) { call(); };
  Time next_tls_complaint;
  Clock::duration tls_time{};  // Spent on input in this turn.
};

}  // namespace holdfast::host
