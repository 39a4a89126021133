// What can make a peer wait, on disk, for `holdfast why` and `holdfast verify`.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "daemon/sys/common.hpp"
#include "daemon/sys/rolling_log.hpp"

namespace holdfast::daemon {

enum class EventKind : u8 {
  // The stalls of one owner.
  frozen,
  slow_sync,
  slow_handling,
  no_commits,  // All that can be seen of one that does not publish.
  held_back,
  set_aside,
  // Moments in the life of a store.
  owner_started,
  owner_died,
  owner_left,
  owner_replaced,
  // Of a whole service.
  recovery,
  pacing,
  drain,
  daemon_started,
};
constexpr std::size_t kStallKinds = 6;

const char* name_of(EventKind kind);

struct Event {
  [[nodiscard]] Millis ended() const { return began + duration; }
  [[nodiscard]] bool is_stall() const { return static_cast<std::size_t>(kind) < kStallKinds; }

  EventKind kind{};
  std::string service;
  Millis began = 0;  // By the wall clock.
  Millis duration = 0;
  bool is_over = true;  // If not, the duration is the least that it had.
  u64 store_id = 0;     // Zero if it concerns the whole service.
  pid_t pid = 0;
};

// A sentence, without its full stop.
std::string explain(const Event& event);

// Safe from any thread.
class EventLog {
 public:
  static constexpr std::size_t kFileBytes = std::size_t{2} << 20;

  explicit EventLog(const std::filesystem::path& state_dir, std::size_t file_bytes = kFileBytes)
      : lines_(state_dir / "events", file_bytes) {}

  // An event that is not over is recorded again when it is, with the same beginning.
  void record(const Event& event);
  // The last word on each event that reaches to `since`, by their beginnings. `latest` is later
  // word on some.
  std::vector<Event> read(Millis since, const std::vector<Event>& latest = {});

 private:
  RollingLog lines_;
};

}  // namespace holdfast::daemon
