#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <cstdlib>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "base/file.hpp"
#include "disk.hpp"
#include "store/directory.hpp"
#include "store/store.hpp"

namespace holdfast::store {

// What a test compares of its sessions, by id.
using Contents = std::map<std::uint64_t, std::string>;

// Every file of a store, by name.
using Files = std::map<std::string, std::string>;

inline Key key_of(char filler) {
  Key key;
  key.bytes.fill(static_cast<std::byte>(filler));
  return key;
}

// A store in a temporary directory, on a clock that the test moves.
class StoreTest : public testing::Test {
 protected:
  StoreTest() {
    std::string name = testing::TempDir() + "holdfast-store-XXXXXX";
    root = mkdtemp(name.data());
    path = root / "store";
  }

  ~StoreTest() override {
    close();
    disk.reset();
    std::filesystem::remove_all(root);
  }

  // Also a crash: what was not committed is dropped.
  void close() {
    store.reset();
    lease.reset();
    sessions.clear();
  }

  void open(Follower* follower = nullptr) {
    close();
    lease = Lease::try_acquire(path);
    store.emplace(*lease, gate, found, keys, limits, follower, mirror);
    for (SavedSession& saved : found.sessions) store->add(sessions[saved.id] = saved);
    now = Clock::now();
  }

  // Creates the session if it is new. Either way it goes into the next batch.
  SavedSession& change(std::uint64_t id) {
    const auto [place, is_new] = sessions.try_emplace(id, SavedSession{.id = id});
    if (is_new) {
      place->second.origin.peer_port = static_cast<std::uint16_t>(id);
      store->add(place->second);
    }
    store->changed(place->second);
    return place->second;
  }

  void forget(std::uint64_t id) {
    store->forget(sessions.at(id));
    sessions.erase(id);
  }

  void await_event() {
    pollfd event{.fd = store->event_fd(), .events = POLLIN};
    poll(&event, 1, -1);
  }

  std::vector<Durable> finish() {
    std::vector<Durable> durable;
    while (!store->finish(durable)) await_event();
    return durable;
  }

  std::vector<Durable> commit() {
    store->commit(now);
    return finish();
  }

  // Lets time pass until the store has nothing more to write.
  void settle() {
    while (store->due() != Clock::time_point::max()) {
      now = std::max(now, store->due());
      commit();
    }
  }

  // Runs a checkpoint to its end.
  void checkpoint() {
    store->trimmed();
    settle();
  }

  // Closes the store as if the sync of its last batch had never returned.
  void close_before_sync() {
    close();
    std::filesystem::remove(path / "lease");
  }

  // Releases up to `limit` records, and gives each as "number:bytes" or "number damaged".
  std::vector<std::string> read_records(std::size_t limit = SIZE_MAX) {
    std::vector<std::string> texts;
    while (texts.size() < limit && !store->records().peek().empty()) {
      const Record record = store->records().peek().front();
      texts.push_back(std::to_string(record.number) +
                      (record.damaged ? " damaged" : ":" + std::string(record.bytes)));
      store->records().release(1);
    }
    return texts;
  }

  [[nodiscard]] Contents contents() const { return contents_of(sessions); }

  static Contents contents_of(const std::map<std::uint64_t, SavedSession>& all) {
    Contents result;
    for (const auto& [id, s] : all) {
      result[id] = (std::ostringstream()
                    << "port " << s.origin.peer_port << " state " << s.state.view() << " in "
                    << s.input.begin() << ':' << s.input.view() << " out " << s.output.begin()
                    << ':' << s.output.view() << " flags " << s.flags << " timer " << s.timer_ms)
                       .str();
      if (s.version != 0) result[id] += " version " + std::to_string(s.version);
      for (const auto& [tag, bytes] : s.extras)
        result[id] += " " + std::to_string(tag) + "=" + bytes;
    }
    return result;
  }

  [[nodiscard]] std::string file(const std::string& name) const {
    return read_file(AT_FDCWD, path / name);
  }

  void set_file(const std::string& name, std::string_view bytes) const {
    write_at(open_file(AT_FDCWD, path / name, O_WRONLY | O_CREAT | O_TRUNC).get(), bytes, 0);
  }

  void flip_bit(const std::string& name, std::size_t offset) const {
    std::string bytes = file(name);
    bytes.at(offset) ^= 0x10;
    set_file(name, bytes);
  }

  static std::vector<std::string> files(const std::filesystem::path& directory) {
    if (!exists(directory)) return {};
    return list_directory(open_directory(directory).get());
  }
  [[nodiscard]] std::vector<std::string> files() const { return files(path); }

  static Files all_files(const std::filesystem::path& directory) {
    Files result;
    for (const std::string& name : files(directory)) {
      if (!is_directory(directory / name)) result[name] = read_file(AT_FDCWD, directory / name);
    }
    return result;
  }
  [[nodiscard]] Files all_files() const { return all_files(path); }

  void restore(const Files& copy, const std::filesystem::path& directory) {
    close();
    std::filesystem::remove_all(directory);
    make_directory(directory);
    for (const auto& [name, bytes] : copy) set_file(directory / name, bytes);
  }
  void restore(const Files& copy) { restore(copy, path); }

  static bool on_disk(std::string_view text, const std::filesystem::path& directory) {
    // A file may be renamed between the listing and its reading, so the listing must hold still.
    for (;;) {
      const std::vector<std::string> names = files(directory);
      for (const std::string& name : names) {
        if (read_file(AT_FDCWD, directory / name).find(text) != std::string::npos) return true;
      }
      if (names == files(directory)) return false;
    }
  }
  [[nodiscard]] bool on_disk(std::string_view text) const { return on_disk(text, path); }

  // For what the thread that writes does by the real clock.
  static bool eventually(const std::function<bool()>& condition) {
    for (int tries = 0; tries < 4000 && !condition(); ++tries) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    return condition();
  }

  std::filesystem::path root;
  std::filesystem::path path;
  std::filesystem::path mirror;  // None, unless the test sets it.
  Gate gate{[](const Recovered&) { return Standing(); }, [](const Recovered&) {}};
  Keys keys;
  Limits limits;
  Clock::time_point now;
  std::unique_ptr<Lease> lease;
  Recovered found;
  std::map<std::uint64_t, SavedSession> sessions;
  std::optional<Store> store;
};

}  // namespace holdfast::store
