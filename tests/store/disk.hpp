// The disk under the store's tests, made by wrapping its system calls at link time.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <latch>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "store/ranges.hpp"

namespace holdfast::store {

struct Disk {
  static constexpr int kShortWrite = -1;

  // Ends every fault.
  void reset();
  // The files of `directory` may hold this many bytes in all.
  void limit(const std::filesystem::path& directory, std::uint64_t bytes);
  // The errors, the stall and the hook then concern only the files of that directory.
  void confine_faults_to(const std::filesystem::path& directory);
  // That file is read in place of /etc/fstab.
  static void list_mounts_in(const std::filesystem::path& file);
  // Called ahead of each write, sync, rename, removal and truncation, and halfway through a write.
  void before_each_change(std::function<void()> hook);
  // Called with each file whose data is about to be synced.
  static void at_each_sync(std::function<void(const std::filesystem::path&)> hook);
  // Runs it while no hook does.
  static auto locked(const auto& action) {
    const std::scoped_lock guard(lock());
    return action();
  }
  static std::recursive_mutex& lock();

  std::atomic<int> write_error = 0;  // For batches.
  std::atomic<int> sync_error = 0;
  std::atomic<int> refuses_lease = 0;  // The error for a write to that file.
  std::atomic<bool> refuses_to_reserve = false;
  std::optional<Range> unreadable;      // Of log-0. Set it while no store is open.
  std::atomic<bool> bad_lease = false;  // Its first block is unreadable until it is overwritten.
  std::atomic<int> failing_reads = 0;   // So many fail from now on, whatever their file.

  std::atomic<std::latch*> stall = nullptr;  // Each change waits for it.
  std::atomic<int> stalled = 0;              // So many have.

  // Each sync and each dropping of cached pages so far, as "sync log-0".
  static std::vector<std::string> calls();

  std::atomic<int> loops_reads = 0;  // By the first thread, where the faults are confined.
  std::atomic<std::uint64_t> dropped_from = 0;  // The last dropping of cached pages had this range.
  std::atomic<std::uint64_t> dropped_length = 0;
  std::atomic<int> batch_writes = 0;
  std::atomic<int> syncs = 0;
  std::atomic<std::uint64_t> written = 0;
  std::atomic<std::uint64_t> read = 0;
  std::atomic<std::uint64_t> checksummed = 0;
};

extern Disk disk;

}  // namespace holdfast::store
