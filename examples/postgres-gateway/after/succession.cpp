#include "after/succession.hpp"

#include <poll.h>

#include <algorithm>
#include <iostream>

namespace payments {
namespace {

constexpr int kMillisecondsBetweenLooks = 20;

std::uint64_t store_id_of(Database& database, const Options& options) {
  const Rows rows =
      database.query("SELECT store_id FROM gateways WHERE name = $1::text", {options.name});
  if (rows.size() == 0) throw std::runtime_error("the database has no gateway " + options.name);
  return rows.number(0, 0);
}

}  // namespace

holdfast::Owner become_owner(Database& database, const Options& options,
                             holdfast::IfTaken if_taken) {
  database.query("INSERT INTO gateways (name) VALUES ($1::text) ON CONFLICT DO NOTHING",
                 {options.name});
  holdfast::Owner owner({.port = options.listen.port,
                         .store_id = store_id_of(database, options),
                         .if_taken = if_taken});
  if (!owner.active()) log("standing by");
  while (!owner.active()) {
    pollfd events{.fd = owner.event_fd(), .events = POLLIN};
    poll(&events, 1, kMillisecondsBetweenLooks);
    owner.process_events();
    // The daemon's own notice of a crash comes only when the kernel has closed every socket.
    try {
      owner.take_if_free();
    } catch (const std::system_error& error) {
      if (error.code() != holdfast::Errc::store_taken && error.code() != holdfast::Errc::no_daemon)
        throw;
    }
  }
  return owner;
}

std::vector<Id> replace_writers(Database& database, const Options& options,
                                holdfast::Owner& owner) {
  // This process may have been replaced while it waited, and must not fence its own successor.
  const auto require_active = [&] {
    owner.process_events();
    if (!owner.active()) throw std::runtime_error("fenced: a successor took over");
  };
  std::vector<Id> writers;
  database.transact([&] {
    require_active();
    // A frozen predecessor may be in mid-transaction, and would keep its locks for ever.
    database.run(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"
        " AND datname = current_database() AND application_name = $1::text"
        " AND state <> 'idle'",
        {options.name});
    database.run("SELECT FROM gateways WHERE name = $1::text FOR UPDATE", {options.name});
    require_active();
    // Every batch starts by updating its writer's row. So this waits for those under way, and no
    // later one can commit.
    database.run("DELETE FROM writers WHERE gateway = $1::text", {options.name});
    const Rows needed =
        database.run("SELECT coalesce(max(worker) + 1, 0) FROM sessions WHERE gateway = $1::text",
                     {options.name});
    writers = add_writers(database, options.name, std::max(options.threads, needed.number(0, 0)));
  });
  return writers;
}

std::size_t put_waiting_first(holdfast::Owner& owner, std::vector<holdfast::Stream*>& streams) {
  std::ranges::partition(streams, [](const auto* stream) { return stream->ticket().outbound(); });
  std::vector<holdfast::ResumeRequest> requests;
  requests.reserve(streams.size());
  for (const holdfast::Stream* stream : streams) requests.push_back(stream->resume_request());
  const std::vector<bool> waiting = owner.waiting(requests);
  std::size_t first = 0;
  for (std::size_t at = 0; at < streams.size(); ++at) {
    if (waiting[at] || streams[at]->ticket().outbound()) std::swap(streams[first++], streams[at]);
  }
  return first;
}

int dry_run(const Options& options) {
  Database database(options.database, options.name + " (dry run)");
  holdfast::Owner owner(
      {.port = options.listen.port, .store_id = store_id_of(database, options), .observer = true});
  const Rows rows =
      database.query("SELECT snapshot FROM sessions WHERE gateway = $1::text", {options.name});
  std::vector<holdfast::ResumeRequest> requests;
  std::vector<std::string_view> blobs;
  int lost = 0;
  for (int row = 0; row < rows.size(); ++row) {
    try {
      const holdfast::Stream stream(holdfast::Snapshot::decode(rows.bytes(row, 0)));
      requests.push_back(stream.resume_request());
      blobs.push_back(rows.bytes(row, 0));
    } catch (const std::system_error&) {
      ++lost;
    }
  }
  const std::vector<std::error_code> errors = owner.dry_run(requests);
  std::vector<Id> ids;
  std::vector<std::string> refused;
  for (std::size_t i = 0; i < requests.size(); ++i) {
    if (!errors[i]) continue;
    ids.push_back(requests[i].ticket.id());
    refused.emplace_back(blobs[i]);
  }
  // A running gateway may have moved a session on since we read it. Then its row has changed too.
  lost += database
              .query(
                  "SELECT FROM sessions JOIN unnest($1::bigint[], $2::bytea[])"
                  " AS refused (id, snapshot) USING (id, snapshot)",
                  {ids, refused})
              .size();
  std::cout << rows.size() - lost << " of " << rows.size() << " sessions could be resumed\n";
  return lost == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace payments
