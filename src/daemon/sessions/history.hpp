// Why each session was reset, on disk, for the operator to look up.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <unordered_set>
#include <vector>

#include "daemon/sys/common.hpp"
#include "daemon/sys/rolling_log.hpp"
#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::daemon {

struct Reset {
  Millis wall_time = 0;
  std::string service;
  Address peer;
  Address local;
  u64 id = 0;
  std::string reason;
};

using ResetCounts = std::map<std::string, u64>;  // By reason.

// "3 hold_expired, 1 aborted".
std::string describe(const ResetCounts& counts);
u64 total(const ResetCounts& counts);
ResetCounts operator-(ResetCounts later, const ResetCounts& earlier);

// Safe from any thread. Recording a reset never waits for the disk.
class History {
 public:
  static constexpr std::size_t kFileBytes = std::size_t{32} << 20;
  static constexpr Millis kGenerationMs = 180'000;

  explicit History(const std::filesystem::path& state_dir, std::size_t file_bytes = kFileBytes);

  // A session that has been recorded, even by the previous daemon, is skipped.
  void record(const std::vector<Reset>& resets);
  [[nodiscard]] bool has(u64 id);
  // Bounds the memory of ids. REQUIRES: has() was asked about every tombstone since the last call.
  void forget_unasked(Millis time);

  // Oldest first.
  void read(const std::function<void(const Reset&)>& visit);
  // Since this daemon started.
  [[nodiscard]] ResetCounts counts(const std::string& service) const;

 private:
  bool knows(u64 id);

  RollingLog lines_;
  mutable std::mutex mutex_;
  // The ids last asked about in the previous generation, and in this one.
  std::array<std::unordered_set<u64>, 2> recent_;
  Millis generation_began_at_ = now();
  bool loaded_ = false;
  std::map<std::string, ResetCounts> counts_;
};

}  // namespace holdfast::daemon
