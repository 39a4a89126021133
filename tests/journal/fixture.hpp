#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <map>

#include "engine/rows.hpp"
#include "host/journal.hpp"

namespace holdfast::host {

using namespace std::chrono_literals;

// A host with no daemon, which admits any store.
class NoRegistry final : public Registry {
 public:
  [[nodiscard]] Boot boot() const override { return clocks; }
  [[nodiscard]] std::uint64_t time_of_day_us() const override { return 1; }
  [[nodiscard]] recovery::Admission admission() const override { return {{}, true}; }
  Admitted admit(const store::Recovered& found) override { return {{{}, true}, copy_of(found)}; }
  void store_is_open(store::Store& /*store*/, const store::Recovered& /*found*/) override {}
  [[nodiscard]] std::uint64_t mark(Mark /*kind*/) override { return 0; }
  void set_mark(Mark /*kind*/, std::uint64_t /*value*/) override {}
  [[nodiscard]] bool swap_mark(Mark /*kind*/, std::uint64_t /*from*/,
                               std::uint64_t /*to*/) override {
    return false;
  }
  void check_fence(bool /*in_doubt*/) override {}
  void batch_is_durable(std::uint64_t /*position*/) override {}
  [[nodiscard]] bool has_ticket(const store::SavedSession& /*session*/) const override {
    return true;
  }
  void reset(const store::SavedSession& /*session*/) override {}
  std::size_t reset_missing(const std::function<bool(std::uint64_t)>& /*is_stored*/) override {
    return 0;
  }

  Boot clocks{.id = 1, .began_ms = 1'000'000};
};

// A journal and its rows, in a temporary directory.
class JournalTest : public testing::Test {
 protected:
  JournalTest() {
    std::string name = testing::TempDir() + "holdfast-journal-XXXXXX";
    path = mkdtemp(name.data());
  }

  ~JournalTest() override {
    close();
    std::filesystem::remove_all(path);
  }

  // Also a crash: what was not committed is dropped.
  void close() {
    rows.reset();
    journal.reset();
    lease.reset();
    loaded = {};
  }

  void open(bool steps = true) {
    close();
    lease = store::Lease::try_acquire(path);
    const auto keep_line = [this](std::string_view line) { log.append(line) += '\n'; };
    journal.emplace(Journal::Setup{.lease = *lease, .log = keep_line, .steps = steps}, registry,
                    loaded);
    rows.emplace(*journal, deadlines.emplace(horizon), loaded);
  }

  void commit(bool last = false) {
    journal->start_batch(store::Clock::now(), last);
    while (!journal->finish_batch()) await(journal->store());
  }

  static store::Gate open_gate() {
    return {assessor_for({{}, true}), [](const store::Recovered&) {}};
  }

  // Writes these entries as they are, like an earlier release.
  void write_entries(std::vector<store::SavedSession> entries) {
    close();
    const auto held = store::Lease::try_acquire(path);
    store::Recovered found;
    store::Store bare(*held, open_gate(), found);
    for (store::SavedSession& entry : entries) bare.add(entry);
    bare.commit(store::Clock::now());
    for (std::vector<store::Durable> durable; !bare.finish(durable);) await(bare);
  }

  // Creates the session if it is new. Either way it goes into the next batch.
  ports::StoredSession& change(std::uint64_t id) {
    auto& all = loaded.sessions;
    auto at = std::ranges::find(all, id, [](const auto& each) { return each->streams.id; });
    if (at == all.end()) at = all.insert(at, std::make_unique<ports::StoredSession>());
    (*at)->streams.id = id;
    journal->changed(**at);
    return **at;
  }

  // After all that is dead has been erased.
  bool stays_on_disk(std::string_view text) {
    close();
    store::erase_dead_data(path, open_gate(), {});
    return std::ranges::any_of(store::kFileNames, [&](const char* name) {
      return read_file(AT_FDCWD, path / name).find(text) != std::string::npos;
    });
  }

  static void await(const store::Store& busy) {
    pollfd event{.fd = busy.event_fd(), .events = POLLIN};
    poll(&event, 1, -1);
  }

  std::filesystem::path path;
  std::string log;
  NoRegistry registry;
  order::InputHorizon horizon;
  std::optional<engine::Deadlines> deadlines;
  std::unique_ptr<store::Lease> lease;
  ports::Loaded loaded;
  std::optional<Journal> journal;
  std::optional<engine::Rows> rows;
};

}  // namespace holdfast::host
