// The engine's journal, on a store. It needs no daemon, so a simulation can run it too.
#pragma once

#include <fmt/format.h>
#include <algorithm>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "host/opening.hpp"
#include "host/own_rows.hpp"
#include "host/row_pages.hpp"
#include "host/sent_lists.hpp"
#include "host/session_format.hpp"
#include "ports/journal.hpp"
#include "store/follower.hpp"

namespace holdfast::host {

// Throws store::Unusable if a handler must not serve from it.
void require_no_steps(const store::Recovered& found);
// The same if steps must not.
void require_no_handler(const store::Recovered& found);

class Journal final : public ports::Journal {
 public:
  struct Setup {
    const store::Lease& lease;
    Keys keys;
    store::Limits limits;
    store::Follower* follower = nullptr;
    std::filesystem::path mirror;
    std::function<void(std::string_view)> log;
    bool steps = false;
    bool lacks_handler = false;  // Nothing runs timers or takes records.
  };

  // Opens the store, and fills `loaded`. Throws what the store and the registry do.
  Journal(const Setup& setup, Registry& registry, ports::Loaded& loaded);
  Journal(const Journal&) = delete;
  Journal& operator=(const Journal&) = delete;
  ~Journal() override = default;

  void changed(ports::StoredSession& session) override;
  void forget(ports::StoredSession& session) override;
  void carry(std::uint64_t session, const ports::Carried& message) override;
  void drop_carried(std::uint64_t session, std::uint64_t sequence) override;
  void reserve_numbers(std::uint64_t next) override;
  void note_overtaking(ports::Time before) override;
  ports::StoredRow& put(const ports::StoredRow& row) override;
  void changed(ports::StoredRow& row) override;
  void erase(ports::StoredRow& row) override { pages_.erase(row); }
  std::vector<std::uint64_t> take_settled_rows() override;

  void append_record(std::uint64_t session, std::string_view bytes) override;
  std::span<const Record> records() override { return store_.records().peek(); }
  void release_records(std::size_t count, bool with_effects) override;
  std::size_t doubt_records(const std::function<bool(std::uint64_t)>& refused) override;
  [[nodiscard]] std::uint64_t backlog_bytes() const override;
  [[nodiscard]] std::optional<std::uint64_t> room() const override { return store_.room(); }

  [[nodiscard]] bool has_changes() const override { return store_.has_changes(); }
  [[nodiscard]] ports::Time due() const override { return std::max(store_.due(), not_before_); }
  void start_batch(ports::Time now, bool last) override;
  bool finish_batch() override;

  [[nodiscard]] store::Store& store() { return store_; }
  [[nodiscard]] const store::Store& store() const { return store_; }
  // How far the batch that finished last took each entry.
  [[nodiscard]] std::span<const store::Durable> durable() const { return durable_; }
  void start_no_batch_before(ports::Time time) { not_before_ = time; }
  // False until the next opening needs no operator.
  [[nodiscard]] bool is_settled() const { return opening_.is_settled(); }
  // Every session that was loaded has its verdict.
  void note_all_judged() { opening_.note_all_judged(); }
  // A session's verdict has shown the store to be an old copy. Resets the sessions that it lacks.
  void found_stale();

 private:
  template <typename... Args>
  void log(fmt::format_string<Args...> format, Args&&... args) const {
    if (log_) log_(fmt::format(format, std::forward<Args>(args)...));
  }

  // journal_loading.cpp
  void load(ports::Loaded& loaded);
  void load(store::SavedSession saved, ports::Loaded& loaded);
  void load_rows_of_sessions(ports::Loaded& loaded);
  void keep_undelivered(std::string_view key, std::string_view value, ports::Loaded& loaded);
  void report_damage(ports::Loaded& loaded);
  std::size_t reset_missing();

  const store::Lease& lease_;
  Registry& registry_;
  std::function<void(std::string_view)> log_;
  bool lacks_handler_;
  SessionFormat format_;
  Opening opening_;
  store::Recovered found_;  // Until it is loaded.
  store::Store store_;
  RowPages pages_{store_};
  OwnRows own_rows_{store_};
  SentLists sent_lists_{own_rows_};

  std::vector<ports::StoredSession*> changed_;  // Null for one that has been forgotten since.
  std::vector<store::Durable> durable_;
  std::optional<std::uint64_t> settlements_seen_;
  std::vector<std::uint64_t> settling_;  // The rows whose requests go with the next batch.
  std::vector<std::uint64_t> settled_;   // And with the one in flight.
  ports::Time not_before_;
  bool has_reset_missing_ = false;
  bool told_disk_full_ = false;
};

}  // namespace holdfast::host
