// The product's store and its rule of admission, behind the engine's port. A batch is written at
// once, and reported as durable at a time that the schedule chooses.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "network.hpp"
#include "ports/journal.hpp"
#include "recovery/admission.hpp"
#include "store/store.hpp"

namespace holdfast::simulated {

class Refused : public std::exception {};

class Journal final : public ports::Journal {
 public:
  struct Start {
    std::filesystem::path directory;
    bool mirrored = false;
    bool takes_over = false;
    bool accepts_loss = false;
  };

  // Throws Refused, and what the store does.
  Journal(const Start& start, recovery::Witness& witness, Network& network, ports::Loaded& loaded);

  // For the batches that start from now on.
  void set_sync_time(Duration time) { sync_time_ = time; }
  [[nodiscard]] Time synced_at() const { return synced_at_; }

  void changed(ports::StoredSession& session) override;
  void forget(ports::StoredSession& session) override;
  void put(const ports::StoredRow& row) override;
  void erase(const ports::StoredRow& row) override;
  void append_record(std::uint64_t session, std::string_view bytes) override;
  std::span<const Record> records() override;
  void release_records(std::size_t count, bool with_effects) override;
  [[nodiscard]] Time due() const override { return store_->due(); }
  void start_batch(Time now) override;
  bool finish_batch() override;

 private:
  void load(store::SavedSession saved, ports::Loaded& loaded);
  void keep(std::uint64_t id, std::uint32_t flags, std::string_view bytes);
  void note_change(store::SavedSession& saved);

  recovery::Witness& witness_;
  Network& network_;
  std::map<std::uint64_t, store::SavedSession> rows_;
  std::map<std::uint64_t, ports::StoredSession*> changed_;
  std::unique_ptr<store::Lease> lease_;
  std::optional<store::Store> store_;
  std::uint64_t base_ = 0;
  Duration sync_time_{};
  Time synced_at_ = kNever;
};

}  // namespace holdfast::simulated
