#include "after/session_table.hpp"

#include <utility>

#include "common/program.hpp"

namespace payments {

SessionTable::Loaded SessionTable::load() {
  const Rows rows = database_.query(
      "SELECT id, snapshot FROM sessions WHERE gateway = $1::text AND worker = $2::bigint",
      {gateway_, worker_});
  Loaded loaded;
  loaded.snapshots.reserve(rows.size());
  for (int row = 0; row < rows.size(); ++row) {
    try {
      loaded.snapshots.push_back(holdfast::Snapshot::decode(rows.bytes(row, 1)));
    } catch (const std::system_error& error) {
      const Id id = loaded.damaged.emplace_back(rows.number(row, 0));
      log("dropping session " + std::to_string(id) + ": " + error.what());
      erase(id);
    }
  }
  return loaded;
}

std::vector<Posting> SessionTable::load_unanswered(const std::vector<Id>& links) {
  const Rows rows = database_.query(
      "SELECT id, session, link, terminal, stan, amount FROM postings"
      " WHERE code IS NULL AND link = ANY ($1::bigint[])",
      {links});
  std::vector<Posting> postings;
  postings.reserve(rows.size());
  for (int row = 0; row < rows.size(); ++row) {
    postings.push_back({rows.number(row, 0), rows.number(row, 1), rows.number(row, 2),
                        std::string(rows.bytes(row, 3)), std::string(rows.bytes(row, 4)),
                        rows.number(row, 5)});
  }
  return postings;
}

void SessionTable::save(holdfast::Stream& stream) {
  if (!stream.changed()) return;
  const holdfast::Snapshot snapshot = stream.snapshot();
  batch_.saved.push_back(snapshot.ticket.id());
  batch_.snapshots.push_back(snapshot.encode());
  batch_.confirmations.push_back({&stream, snapshot.version});
}

void SessionTable::erase(Id id) {
  batch_.erased.push_back(id);
  std::erase_if(committed_, [id](const auto& each) { return each.stream->ticket().id() == id; });
}

void SessionTable::keep_undelivered(Id id, std::string_view input) {
  batch_.undelivered.push_back(id);
  batch_.inputs.emplace_back(input);
}

void SessionTable::write() {
  if (!batch_.undelivered.empty()) {
    database_.run("INSERT INTO undelivered SELECT * FROM unnest($1::bigint[], $2::bytea[])",
                  {batch_.undelivered, batch_.inputs});
  }
  if (!batch_.saved.empty()) {
    // Nearly all are updates, and ON CONFLICT would lock and log each of those rows twice.
    database_.run(
        "WITH updated AS ("
        "   UPDATE sessions SET snapshot = batch.snapshot"
        "   FROM unnest($3::bigint[], $4::bytea[]) AS batch (id, snapshot)"
        "   WHERE sessions.id = batch.id RETURNING batch.id)"
        " INSERT INTO sessions (id, gateway, worker, snapshot)"
        " SELECT id, $1::text, $2::bigint, snapshot"
        " FROM unnest($3::bigint[], $4::bytea[]) AS batch (id, snapshot)"
        " WHERE id NOT IN (SELECT id FROM updated)",
        {gateway_, worker_, batch_.saved, batch_.snapshots});
  }
  if (!batch_.erased.empty()) {
    database_.run("DELETE FROM sessions WHERE id = ANY ($1::bigint[])", {batch_.erased});
  }
}

void SessionTable::end_batch() {
  committed_.insert(committed_.end(), batch_.confirmations.begin(), batch_.confirmations.end());
  batch_ = {};
}

std::vector<holdfast::Stream*> SessionTable::confirm(holdfast::Owner& owner) {
  holdfast::Stream::confirm(owner, committed_);
  std::vector<holdfast::Stream*> broken;
  for (const auto& each : std::exchange(committed_, {})) {
    if (each.stream->error()) broken.push_back(each.stream);
  }
  return broken;
}

}  // namespace payments
