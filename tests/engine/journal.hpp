// The product's journal, store and rule of admission. A batch is written at once, and reported as
// durable at a time that the schedule chooses.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "host/journal.hpp"
#include "network.hpp"

namespace holdfast::simulated {

class Refused : public std::exception {};

// What the daemon keeps of the store.
struct Marks {
  std::uint64_t boot = 1;
  std::map<Mark, std::uint64_t> values;
  std::optional<std::uint64_t> high_water;  // The back end keeps this one.
};

class Journal final : public ports::Journal, private host::Registry {
 public:
  struct Start {
    std::filesystem::path directory;
    std::filesystem::path mirror;
    bool steps = true;
    bool takes_over = false;
    bool accepts_loss = false;
    store::Follower* follower = nullptr;
  };

  // Throws Refused, and what the store does.
  Journal(const Start& start, Marks& marks, Network& network, ports::Loaded& loaded);

  // For the batches that start from now on.
  void set_sync_time(Duration time) { sync_time_ = time; }
  void note_all_judged() { real_.note_all_judged(); }
  [[nodiscard]] Time synced_at() const { return synced_at_; }
  [[nodiscard]] std::uint64_t position() const { return position_; }
  [[nodiscard]] std::uint64_t started() const { return started_; }
  [[nodiscard]] std::uint64_t finished() const { return finished_; }

  void changed(ports::StoredSession& session) override { real_.changed(session); }
  void forget(ports::StoredSession& session) override { real_.forget(session); }
  void carry(std::uint64_t session, const ports::Carried& message) override {
    real_.carry(session, message);
  }
  void drop_carried(std::uint64_t session, std::uint64_t sequence) override {
    real_.drop_carried(session, sequence);
  }
  void reserve_numbers(std::uint64_t next) override { real_.reserve_numbers(next); }
  void note_overtaking(Time before) override { real_.note_overtaking(before); }
  ports::StoredRow& put(const ports::StoredRow& row) override { return real_.put(row); }
  void changed(ports::StoredRow& row) override { real_.changed(row); }
  void erase(ports::StoredRow& row) override { real_.erase(row); }
  std::vector<std::uint64_t> take_settled_rows() override { return {}; }
  void append_record(std::uint64_t session, std::string_view bytes) override {
    real_.append_record(session, bytes);
  }
  std::span<const Record> records() override { return real_.records(); }
  void release_records(std::size_t count, bool with_effects) override;
  std::size_t doubt_records(const std::function<bool(std::uint64_t)>& refused) override {
    return real_.doubt_records(refused);
  }
  [[nodiscard]] std::uint64_t backlog_bytes() const override { return real_.backlog_bytes(); }
  [[nodiscard]] std::optional<std::uint64_t> room() const override { return std::nullopt; }
  [[nodiscard]] bool has_changes() const override { return real_.has_changes(); }
  [[nodiscard]] Time due() const override { return real_.due(); }
  void start_batch(Time now, bool last) override;
  bool finish_batch() override;

 private:
  [[nodiscard]] host::Boot boot() const override { return {.id = marks_.boot}; }
  [[nodiscard]] std::uint64_t time_of_day_us() const override {
    return machine::now().time_since_epoch() / 1us;
  }
  [[nodiscard]] recovery::Admission admission() const override;
  Admitted admit(const store::Recovered& found) override;
  void store_is_open(store::Store& store, const store::Recovered& found) override;
  [[nodiscard]] std::uint64_t mark(Mark kind) override { return marks_.values[kind]; }
  void set_mark(Mark kind, std::uint64_t value) override;
  [[nodiscard]] bool swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) override;
  void check_fence(bool /*in_doubt*/) override {}  // The wire ignores a process that is fenced.
  void batch_is_durable(std::uint64_t position) override { position_ = position; }
  [[nodiscard]] bool has_ticket(const store::SavedSession& /*session*/) const override {
    return true;
  }
  // The wire resets a connection that no store has.
  void reset(const store::SavedSession& /*session*/) override {}
  std::size_t reset_missing(const std::function<bool(std::uint64_t)>& /*is_stored*/) override {
    return 0;
  }

  Marks& marks_;
  Network& network_;
  bool accepts_loss_;
  std::unique_ptr<store::Lease> lease_;
  host::Journal real_;
  Duration sync_time_{};
  Time synced_at_ = kNever;
  std::uint64_t position_ = 0;
  std::uint64_t started_ = 0;
  std::uint64_t finished_ = 0;
};

}  // namespace holdfast::simulated
