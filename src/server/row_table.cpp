#include "server/row_table.hpp"

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "base/random.hpp"
#include "server/moment.hpp"

namespace holdfast::server {
namespace {

constexpr std::size_t kDueAtOnce = 256;

// A row's section is this, and then its stored key. The rest of that Moment is in the entry's timer
// field, where zero means that the row is never due.
struct DueTime {
  std::uint64_t boot = 0;
  std::int64_t monotonic_ms = 0;
};

std::string_view section_of(const store::SavedSession& saved) {
  const auto found = saved.extras.find(store::kRowSection);
  return found == saved.extras.end() ? std::string_view() : found->second;
}

Clock::time_point due_time_of(const store::SavedSession& saved) {
  if (saved.timer_ms == 0) return kNever;
  const auto time = store::load<DueTime>(section_of(saved));
  return Moment{time.boot, time.monotonic_ms, static_cast<std::int64_t>(saved.timer_ms)}.time();
}

// In place, since other threads may be reading the key.
void set_due_time(StoredRow& row, Clock::time_point due) {
  const Moment moment = Moment::of(due);
  row.due = due;
  row.saved.timer_ms = moment.wall_ms;
  const DueTime time{moment.boot, moment.monotonic_ms};
  std::ranges::copy(store::bytes_of(time), row.saved.extras.at(store::kRowSection).begin());
  row.saved.extras_changed = true;
}

bool is_in_store(const StoredRow& row) { return row.saved.index != store::SavedSession::kNowhere; }

}  // namespace

void check_row_size(std::string_view key, std::string_view value) {
  if (key.size() <= Table::kMaxKey && value.size() <= Table::kMaxValue) return;
  throw std::length_error(fmt::format("a row of {} and {} bytes is over the limits of {} and {}",
                                      key.size(), value.size(), Table::kMaxKey, Table::kMaxValue));
}

std::string_view stored_key_of(const store::SavedSession& saved) {
  const std::string_view section = section_of(saved);
  return section.substr(std::min(section.size(), sizeof(DueTime)));
}

std::string_view StoredRow::key() const { return stored_key_of(saved).substr(1); }

RowTable::RowTable(store::Store& store, store::Recovered& found)
    : store_(store),
      next_id_((random_id() >> 1) + 1),
      unsynced_from_(next_id_),
      unbatched_from_(next_id_) {
  const auto is_session = [](const store::SavedSession& each) { return !each.has(store::kRow); };
  const auto rows = std::ranges::partition(found.sessions, is_session);
  for (store::SavedSession& saved : rows) load(std::move(saved));
  found.sessions.erase(rows.begin(), rows.end());
}

void RowTable::load(store::SavedSession saved) {
  const std::string key(stored_key_of(saved));
  if (key.empty()) throw store::Unusable("a row has no key");
  const Clock::time_point due = due_time_of(saved);
  auto row = std::make_unique<StoredRow>(StoredRow{std::move(saved), due});
  store_.add(row->saved);
  if (const auto twin = exchange(key, std::move(row))) store_.forget(twin->saved);
}

void RowTable::put(std::string_view key, std::string_view value, Delay due) {
  check_row_size(key, value);
  insert(stored_key(KeySpace::application, key), value, due);
}

std::optional<std::string> RowTable::get(std::string_view key) {
  const StoredRow* const row = find(stored_key(KeySpace::application, key));
  return row == nullptr ? std::nullopt : std::optional<std::string>(row->value());
}

std::optional<std::string> RowTable::take(std::string_view key) {
  std::optional<std::string> value = get(key);
  if (value) erase(stored_key(KeySpace::application, key));
  return value;
}

std::vector<Row> RowTable::rows(std::string_view prefix) {
  std::vector<Row> copies;
  for (const StoredRow* row : list(stored_key(KeySpace::application, prefix))) {
    copies.push_back({std::string(row->key()), std::string(row->value())});
  }
  return copies;
}

StoredRow& RowTable::insert(std::string key, std::string_view value, Delay due) {
  auto row = std::make_unique<StoredRow>();
  store::SavedSession& saved = row->saved;
  saved.id = next_id_++;
  saved.flags = store::kRow;
  saved.state.assign(value);
  saved.extras[store::kRowSection].append(store::bytes_of(DueTime{})).append(key);
  if (due) {
    row->put_at = Clock::now();
    set_due_time(*row, row->put_at + std::clamp(*due, {}, kLongestTimer));
  }
  StoredRow& made = *row;
  auto old = exchange(key, std::move(row));
  replaced_.emplace_back(std::move(key), std::move(old));
  return made;
}

void RowTable::erase(std::string key) {
  if (auto old = exchange(key, nullptr)) replaced_.emplace_back(std::move(key), std::move(old));
}

std::unique_ptr<StoredRow> RowTable::exchange(const std::string& key,
                                              std::unique_ptr<StoredRow> row) {
  const auto place = rows_.try_emplace(key).first;
  place->second.swap(row);
  if (row && row->due != kNever) {
    schedule_.erase({row->due, row->id()});
    unsynced_.erase(row->id());
  }
  if (StoredRow* const now = place->second.get(); now == nullptr) {
    rows_.erase(place);
  } else if (now->due != kNever && now->id() >= unsynced_from_ && now->id() < next_id_) {
    unsynced_.emplace(now->id(), now);
  } else if (now->due != kNever) {
    schedule_.emplace(std::pair(now->due, now->id()), now);
  }
  return row;
}

void RowTable::batch_is_durable(Clock::time_point now) {
  unsynced_from_ = unbatched_from_;
  while (!unsynced_.empty() && unsynced_.begin()->first < unsynced_from_) {
    StoredRow* const row = unsynced_.extract(unsynced_.begin()).mapped();
    // What was sent when it was put leaves only now. After a stall, the peer gets its whole time.
    if (now - row->put_at > kAway) {
      set_due_time(*row, row->due + (now - row->put_at));
      store_.changed(row->saved);
    }
    schedule_.emplace(std::pair(row->due, row->id()), row);
  }
}

const StoredRow* RowTable::find(std::string_view key) const {
  const auto found = rows_.find(key);
  return found == rows_.end() ? nullptr : found->second.get();
}

std::vector<const StoredRow*> RowTable::list(std::string_view prefix) const {
  std::vector<const StoredRow*> listed;
  for (auto at = rows_.lower_bound(prefix); at != rows_.end() && at->first.starts_with(prefix);) {
    listed.push_back((at++)->second.get());
  }
  return listed;
}

void RowTable::keep_changes() {
  for (const auto& [key, old] : replaced_) {
    if (old && is_in_store(*old)) store_.forget(old->saved);
    const auto now = rows_.find(key);
    if (now != rows_.end() && !is_in_store(*now->second)) store_.add(now->second->saved);
  }
  replaced_.clear();
}

void RowTable::undo_changes() {
  for (; !replaced_.empty(); replaced_.pop_back()) {
    exchange(replaced_.back().first, std::move(replaced_.back().second));
  }
}

void RowTable::mark_stale() {
  if (std::exchange(stale_, true)) return;
  for (const auto& row : rows_ | std::views::values) {
    row->saved.flags |= store::kFoundStale;
    store_.changed(row->saved);
  }
}

void RowTable::mark_repeats() {
  for (const auto& row : rows_ | std::views::values) {
    if (row->due == kNever) continue;
    row->saved.flags |= kMayRepeat;
    store_.changed(row->saved);
  }
}

void RowTable::start_clock(Clock::time_point now, bool after_outage) {
  not_before_ = now;
  if (after_outage) back_at_ = now;
}

Clock::time_point RowTable::due(const order::InputHorizon& horizon) const {
  if (schedule_.empty()) return kNever;
  const order::Deadline first{.due = schedule_.begin()->first.first, .back_at = back_at_};
  return std::max(horizon.passes_at(first), not_before_);
}

void RowTable::run_due(Clock::time_point now, const order::InputHorizon& horizon,
                       const std::function<void(const StoredRow&)>& on_due) {
  for (std::size_t left = kDueAtOnce; left > 0 && due(horizon) <= now; --left) {
    on_due(*schedule_.extract(schedule_.begin()).mapped());
  }
}

void RowTable::retry_at(const StoredRow& row, Clock::time_point time) {
  const std::string key = stored_key(KeySpace::application, row.key());
  std::unique_ptr<StoredRow> moved = exchange(key, nullptr);
  moved->put_off += time - moved->due;
  moved->due = time;
  exchange(key, std::move(moved));
}

}  // namespace holdfast::server
