// From what recovery has found to what the engine starts with.
#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "host/journal.hpp"
#include "ports/undelivered.hpp"

namespace holdfast::host {

void require_no_steps(const store::Recovered& found) {
  for (const store::SavedSession& each : found.sessions) {
    if (const auto key = OwnKey::of(each); !key || key->space != KeySpace::message) continue;
    throw store::Unusable("the store has messages that wait for steps, which a handler would skip");
  }
}

void require_no_handler(const store::Recovered& found) {
  bool had_steps = false;
  for (const store::SavedSession& each : found.sessions) {
    const auto key = OwnKey::of(each);
    had_steps |= key && key->space == KeySpace::number;
    if (each.has(store::kRow) || !has_handlers_timer(each)) continue;
    throw store::Unusable("the store has a handler's timers, which steps would never run");
  }
  // Release 0.5.0 let steps serve from such a store, so they may go on.
  if (!had_steps && found.records.released < found.records.end) {
    throw store::Unusable(
        "the store has records that wait for on_records, which steps do not have");
  }
}

void Journal::load(ports::Loaded& loaded) {
  if (!format_.steps) require_no_steps(found_);
  if (lacks_handler_) {
    require_no_handler(found_);
    const std::uint64_t left = store_.records().end() - store_.records().released();
    if (left > 0) log("{} records wait for a handler's on_records", left);
  }
  registry_.store_is_open(store_, found_);
  loaded.stale = opening_.is_stale();
  loaded.accepted = opening_.was_accepted();
  loaded.may_repeat = opening_.may_repeat();
  loaded.next_row_id = first_row_id();
  for (store::SavedSession& saved : std::exchange(found_.sessions, {})) {
    load(std::move(saved), loaded);
  }
  load_rows_of_sessions(loaded);

  own_rows_.put({KeySpace::lineage}, store::bytes_of(opening_.begin(store_)));
  loaded.sealed = opening_.is_sealed();
  if (const auto lost = opening_.report_lost_records()) {
    log("the store is an old copy, and lacks up to {} records that the back end had not taken",
        *lost);
  }
  for (const auto& [key, row] : own_rows_.list(KeySpace::number)) {
    if (row.state.size() < sizeof(std::uint64_t)) throw store::Unusable("a row is cut short");
    loaded.next_number = std::max(loaded.next_number, store::load<std::uint64_t>(row.state.view()));
  }
  for (const auto& [key, row] : own_rows_.list(KeySpace::overtaking)) {
    if (row.state.size() < sizeof(Moment)) throw store::Unusable("a row is cut short");
    loaded.overtaken_before = format_.boot.time_of(store::load<Moment>(row.state.view()));
  }
  if (opening_.least_number() > loaded.next_number) {
    reserve_numbers(loaded.next_number = opening_.least_number());
  }
  if (loaded.may_repeat) {
    for (ports::StoredRow* const row : loaded.rows) {
      if (row->due != ports::kNever && !std::exchange(row->may_repeat, true)) changed(*row);
    }
  }
  if (found_.is_damaged()) report_damage(loaded);
  if (loaded.stale) found_stale();
  found_ = {};
}

void Journal::load(store::SavedSession saved, ports::Loaded& loaded) {
  if (saved.has(store::kRow)) {
    const auto key = OwnKey::of(saved);
    return key ? own_rows_.load(*key, std::move(saved))
               : pages_.load(std::move(saved), format_.boot, loaded.rows);
  }
  auto session = std::make_unique<ports::StoredSession>();
  session->progress = format_.progress_of(saved);
  store_.add(session->streams = std::move(saved));
  if (registry_.has_ticket(session->streams)) return loaded.sessions.push_back(std::move(session));
  log("the ticket of session {:016x} is damaged, so it cannot be resumed", session->streams.id);
  store_.forget(session->streams);
}

// The messages of a session that was stale or damaged may have been handled, or may follow a gap.
void Journal::load_rows_of_sessions(ports::Loaded& loaded) {
  std::unordered_map<std::uint64_t, ports::StoredSession*> owners;
  for (const KeySpace space : {KeySpace::message, KeySpace::sent}) {
    for (const auto& [key, row] : own_rows_.list(space)) owners[key.session] = nullptr;
  }
  for (const auto& session : loaded.sessions) {
    if (owners.contains(session->streams.id)) owners[session->streams.id] = session.get();
  }
  std::vector<OwnKey> orphans;
  std::map<std::uint64_t, std::size_t> undelivered;
  for (const auto& [key, row] : own_rows_.list(KeySpace::message)) {
    ports::Carried message = format_.carried_of(row, key.number);
    if (ports::StoredSession* const owner = owners[key.session]) {
      owner->carried.push_back(std::move(message));
      continue;
    }
    keep_undelivered(ports::undelivered_key(key.session, key.number), message.bytes, loaded);
    orphans.push_back(key);
    ++undelivered[key.session];
  }
  for (const auto& [key, row] : own_rows_.list(KeySpace::sent)) {
    if (ports::StoredSession* const owner = owners[key.session]) {
      sent_lists_.load_row(*owner, key.number, row.state.view());
    } else {
      orphans.push_back(key);
    }
  }
  for (const auto& session : loaded.sessions) sent_lists_.load(*session);
  for (const OwnKey& key : orphans) own_rows_.erase(key);
  for (const auto& [session, count] : undelivered) {
    log("{} messages of a stale or damaged session are kept under {}", count,
        ports::undelivered_prefix(session));
  }
}

void Journal::keep_undelivered(std::string_view key, std::string_view value,
                               ports::Loaded& loaded) {
  loaded.rows.push_back(&put({loaded.next_row_id++, key, value}));
}

void Journal::report_damage(ports::Loaded& loaded) {
  std::size_t sessions = 0;
  std::size_t rows = 0;
  for (const store::SavedSession& each : found_.doubted) {
    if (each.origin.peer_port == 0) {
      rows += std::max<std::size_t>(each.origin.most_rows, 1);
    } else {
      registry_.reset(each);
      ++sessions;
    }
  }
  const std::size_t missing = reset_missing();
  log("the store is damaged ({} lost batches, {} bad entries): resetting {} sessions",
      found_.lost_batches, found_.damaged_entries, sessions + missing);
  const std::size_t vanished = found_.vanished.size();
  rows += (vanished - std::min(missing, vanished)) * pages_.rows_in_a_page();
  if (rows > 0) log("up to {} rows of the table are lost", rows);
  // A log line alone would be gone with the next start. Nothing lists the rows of a lost batch.
  if (rows > 0 || found_.lost_batches > 0) {
    keep_undelivered(ports::damage_key(store_.opening()), "", loaded);
  }
}

void Journal::found_stale() {
  if (const std::size_t missing = reset_missing(); missing > 0) {
    log("resetting {} sessions that this copy of the store lacks", missing);
  }
}

// A session that the store lacks would otherwise wait out its hold time. Worse, one whose first
// image is damaged would be offered as new, although its batch's records have survived.
std::size_t Journal::reset_missing() {
  if (std::exchange(has_reset_missing_, true)) return 0;
  std::unordered_set<std::uint64_t> stored;
  for (const store::SavedSession* const each : store_.sessions()) stored.insert(each->id);
  return registry_.reset_missing([&](std::uint64_t id) { return stored.contains(id); });
}

}  // namespace holdfast::host
