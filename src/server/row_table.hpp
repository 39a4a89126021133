#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "holdfast/table.hpp"
#include "order/input_horizon.hpp"
#include "server/poller.hpp"
#include "store/store.hpp"

namespace holdfast::server {

// The first byte of a stored key says whose row it is.
enum class KeySpace : char {
  application = 'a',
  lineage = 'l',
  message = 'm',
  number = 'n',
  sent = 's'
};

// A flag of a stored row or session. See DueRow::may_repeat.
constexpr std::uint32_t kMayRepeat = 1U << 22;

constexpr const char* kMessagesWaitForSteps =
    "the store has messages that wait for steps, which a handler would skip";

inline std::string stored_key(KeySpace space, std::string_view key = {}) {
  return std::string(1, static_cast<char>(space)).append(key);
}

// Empty if it is no row.
std::string_view stored_key_of(const store::SavedSession& saved);

// Throws std::length_error.
void check_row_size(std::string_view key, std::string_view value);

// The store saves a row as it does a session. A row is never changed, but replaced by one with
// another id.
struct StoredRow {
  [[nodiscard]] std::uint64_t id() const { return saved.id; }
  [[nodiscard]] std::string_view key() const;  // Without its space.
  [[nodiscard]] std::string_view value() const { return saved.state.view(); }
  [[nodiscard]] bool stale() const { return saved.has(store::kFoundStale); }
  [[nodiscard]] bool may_repeat() const { return saved.has(store::kFoundStale | kMayRepeat); }
  [[nodiscard]] bool was_loaded() const { return put_at == kAtOnce; }
  [[nodiscard]] Clock::time_point first_due() const { return due - put_off; }

  store::SavedSession saved;
  Clock::time_point due = kNever;
  Clock::time_point put_at = kAtOnce;
  Clock::duration put_off{};  // By retries.
};

// One store's table, on its event loop's thread.
class RowTable final : public Table {
 public:
  // Takes the rows out of `found`.
  RowTable(store::Store& store, store::Recovered& found);

  void put(std::string_view key, std::string_view value, Delay due) override;
  [[nodiscard]] std::optional<std::string> get(std::string_view key) override;
  std::optional<std::string> take(std::string_view key) override;
  [[nodiscard]] std::vector<Row> rows(std::string_view prefix) override;

  // These take stored keys.
  StoredRow& insert(std::string key, std::string_view value, Delay due = {});
  void erase(std::string key);
  [[nodiscard]] const StoredRow* find(std::string_view key) const;
  [[nodiscard]] std::vector<const StoredRow*> list(std::string_view prefix) const;

  [[nodiscard]] bool has_changes() const { return !replaced_.empty(); }
  // One of these follows any changes, ahead of the next batch.
  void keep_changes();
  void undo_changes();

  // A row cannot be due before it is durable, since a crash would give it another id.
  void batch_has_started() { unbatched_from_ = next_id_; }
  void batch_is_durable(Clock::time_point now);

  // The rows that were loaded are from an old copy of the store.
  void mark_stale();
  // Nothing shows that they are not.
  void mark_repeats();

  // Rows are not due until this has been called, and input from an outage has had time to come.
  void start_clock(Clock::time_point now, bool after_outage);
  [[nodiscard]] Clock::time_point due(const order::InputHorizon& horizon) const;
  [[nodiscard]] bool has_due_times() const { return !schedule_.empty() || !unsynced_.empty(); }
  // Calls `on_due` once for each of some rows whose time has come. The rows stay.
  void run_due(Clock::time_point now, const order::InputHorizon& horizon,
               const std::function<void(const StoredRow&)>& on_due);
  // Makes a row that run_due() has given due again at that time.
  void retry_at(const StoredRow& row, Clock::time_point time);

 private:
  using Rows = std::map<std::string, std::unique_ptr<StoredRow>, std::less<>>;

  void load(store::SavedSession saved);
  std::unique_ptr<StoredRow> exchange(const std::string& key, std::unique_ptr<StoredRow> row);

  store::Store& store_;
  std::uint64_t next_id_;
  std::uint64_t unsynced_from_;  // The ids from here up to the next.
  std::uint64_t unbatched_from_;
  Rows rows_;
  std::vector<std::pair<std::string, std::unique_ptr<StoredRow>>> replaced_;
  std::map<std::pair<Clock::time_point, std::uint64_t>, const StoredRow*> schedule_;
  std::map<std::uint64_t, StoredRow*> unsynced_;  // Those that have due times, by id.
  Clock::time_point not_before_ = kNever;
  Clock::time_point back_at_ = kAtOnce;  // From the outage before this process.
  bool stale_ = false;
};

}  // namespace holdfast::server
