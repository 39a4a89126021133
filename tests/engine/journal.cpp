#include "journal.hpp"

#include <algorithm>
#include <array>
#include <ranges>

namespace holdfast::simulated {
namespace {

// These layouts are the simulation's own, and last only for a schedule.
constexpr std::uint64_t kOpeningId = 1;
using Words = std::array<std::uint64_t, 8>;

std::uint64_t word_of(Time time) { return time.time_since_epoch().count(); }
Time time_of(std::uint64_t word) { return Time(Duration(word)); }

std::string encode(const ports::Progress& progress) {
  const auto& [settled, ahead, last, since, timer, opened, ended, aborted, stale] = progress;
  std::string bytes(store::bytes_of(
      Words{settled, last, word_of(since), word_of(timer), opened, ended, aborted, stale}));
  for (const auto& [size, done] : ahead) bytes += store::bytes_of(size << 1 | (done ? 1 : 0));
  return bytes;
}

ports::Progress decode(std::string_view bytes) {
  const auto [settled, last, since, timer, opened, ended, aborted, stale] =
      store::load<Words>(bytes);
  ports::Progress progress{settled,     {},         last,         time_of(since), time_of(timer),
                           opened != 0, ended != 0, aborted != 0, stale != 0};
  for (std::size_t at = sizeof(Words); at < bytes.size(); at += sizeof(std::uint32_t)) {
    const auto word = store::load<std::uint32_t>(bytes, at);
    progress.ahead.push_back({word >> 1, (word & 1) != 0});
  }
  return progress;
}

recovery::Copy copy_of(const store::Recovered& found) {
  recovery::Copy copy{.sequence = found.last ? found.last->header.sequence : 0};
  const auto row = std::ranges::find(found.sessions, kOpeningId, &store::SavedSession::id);
  if (row != found.sessions.end()) copy.last = store::load<recovery::Opening>(row->state.view());
  return copy;
}

}  // namespace

Journal::Journal(const Start& start, recovery::Witness& witness, Network& network,
                 ports::Loaded& loaded)
    : witness_(witness),
      network_(network),
      lease_(start.takes_over ? store::Lease::take_over(start.directory, [] {})
                              : store::Lease::try_acquire(start.directory)) {
  require(lease_ != nullptr, "lease: a dead process still has it");
  const recovery::Admission admission(witness, false);
  const store::Gate gate{
      .refutes = [&](const store::Recovered& each) { return admission.refutes(copy_of(each)); },
      .admit =
          [&](const store::Recovered& best) {
            const bool admitted = admission.verdict(copy_of(best)) == recovery::Verdict::admitted;
            if (!admitted && !start.accepts_loss) throw Refused();
          }};
  store::Recovered found;
  store_.emplace(*lease_, found, Keys{}, store::Limits{}, nullptr, gate,
                 start.mirrored ? start.directory / store::kInnerMirror : "");
  machine::let_threads_finish();
  require(!found.is_damaged(), "damage: a store on a sound disk has some");

  const recovery::Copy copy = copy_of(found);
  const recovery::Opening opening = admission.next_opening(copy, word_of(machine::now()), {});
  witness.mark = std::max(witness.mark, copy.position());
  base_ = opening.base;
  loaded.stale = admission.is_stale(copy);
  loaded.next_row_id = opening.start;
  for (store::SavedSession& saved : found.sessions) load(std::move(saved), loaded);
  keep(kOpeningId, store::kRow, store::bytes_of(opening));
}

void Journal::load(store::SavedSession saved, ports::Loaded& loaded) {
  const std::uint64_t id = saved.id;
  if (!saved.has(store::kRow)) {
    network_.connections.at(id).durable_input = saved.input.end();
    network_.connections.at(id).durable_output = saved.output.end();
    auto& session = *loaded.sessions.emplace_back(std::make_unique<ports::StoredSession>());
    session.progress = decode(saved.extras.at(store::kStepsSection));
    return store_->add(session.streams = std::move(saved));
  }
  if (id != kOpeningId) {
    const auto words = store::load<Words>(saved.state.view());
    const std::string text(saved.state.view().substr(sizeof words));
    loaded.rows.push_back({id, text.substr(0, words[0]), text.substr(words[0]), time_of(words[1]),
                           saved.has(store::kFoundStale)});
  }
  store_->add(rows_[id] = std::move(saved));
}

void Journal::note_change(store::SavedSession& saved) {
  saved.index == store::SavedSession::kNowhere ? store_->add(saved) : store_->changed(saved);
}

void Journal::keep(std::uint64_t id, std::uint32_t flags, std::string_view bytes) {
  store::SavedSession& saved = rows_[id];
  saved.id = id;
  saved.flags = flags;
  saved.state.assign(bytes);
  note_change(saved);
}

void Journal::changed(ports::StoredSession& session) {
  changed_[session.streams.id] = &session;
  note_change(session.streams);
}

void Journal::forget(ports::StoredSession& session) {
  changed_.erase(session.streams.id);
  store_->forget(session.streams);
}

void Journal::put(const ports::StoredRow& row) {
  const std::string head(store::bytes_of(Words{row.key.size(), word_of(row.due)}));
  keep(row.id, store::kRow | (row.stale ? store::kFoundStale : 0), head + row.key + row.value);
}

void Journal::erase(const ports::StoredRow& row) { store_->forget(rows_.extract(row.id).mapped()); }

void Journal::append_record(std::uint64_t session, std::string_view bytes) {
  store_->records().append(session, bytes);
}

std::span<const Record> Journal::records() { return store_->records().peek(); }

void Journal::release_records(std::size_t count, bool with_effects) {
  while (count > 0) {
    const std::size_t some = std::min(count, records().size());
    store_->records().release(some, with_effects);
    count -= some;
  }
  machine::let_threads_finish();
}

void Journal::start_batch(Time now) {
  for (ports::StoredSession* session : changed_ | std::views::values) {
    session->streams.extras[store::kStepsSection] = encode(session->progress);
    session->streams.extras_changed = true;
  }
  changed_.clear();
  store_->commit(now);
  machine::let_threads_finish();
  synced_at_ = now + sync_time_;
}

bool Journal::finish_batch() {
  if (machine::now() < synced_at_) return false;
  synced_at_ = kNever;
  std::vector<store::Durable> sessions;
  while (!store_->finish(sessions)) machine::let_threads_finish();
  machine::let_threads_finish();
  witness_.mark = std::max(witness_.mark, base_ + store_->last_change());
  for (const store::Durable& each : sessions) {
    const auto peer = network_.connections.find(each.id);
    if (peer == network_.connections.end() || lease_->fenced()) continue;
    peer->second.durable_input = each.input_end;
    peer->second.durable_output = each.output_end;
  }
  return true;
}

}  // namespace holdfast::simulated
