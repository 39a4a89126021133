// Where the time of a store's recovery goes. docs/performance.md describes the line that it gives.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "holdfast/unique_fd.hpp"

namespace holdfast::phases {

using Clock = std::chrono::steady_clock;

enum class Phase : std::uint8_t {
  fork,
  lease,
  read,
  mirror,
  rewrite,
  load,
  judge,
  commit,
  waiting,  // The sessions whose peers were waiting have their sockets.
  all,
};

// What a thread is about. Sending counts the time on a processor, and the others the time asleep.
enum class Activity : std::uint8_t { sending, disk, idle };

struct Reading {
  Clock::time_point time;
  Clock::duration running{};
  Clock::duration queued{};  // It could have run, and had no processor.
};

// Records the phases of the thread that makes it, for as long as it lives. On a thread without
// one, reach() and Spell do nothing and make no system call.
class Timetable {
 public:
  // The recovery was asked for at that time, perhaps in another process.
  explicit Timetable(Clock::time_point origin);
  Timetable(const Timetable&) = delete;
  Timetable& operator=(const Timetable&) = delete;
  ~Timetable();

  // Forgets all so far, as a standby does when its turn comes.
  void restart();
  [[nodiscard]] std::size_t sessions(Phase phase) const;
  [[nodiscard]] std::string line() const;

 private:
  friend class Spell;
  friend void reach(Phase phase, std::size_t sessions);

  using Spent = std::array<Clock::duration, 3>;  // By Activity.
  struct Entry {
    Reading reading;
    Spent spent;
    std::size_t sessions;
  };

  [[nodiscard]] Reading read() const;

  UniqueFd schedstat_;
  Reading origin_;
  Spent spent_{};
  std::array<std::optional<Entry>, static_cast<std::size_t>(Phase::all) + 1> entries_;
};

// The phase has ended, having dealt with so many sessions. The last such call counts.
void reach(Phase phase, std::size_t sessions = 0);

// Puts its own lifetime down to that activity.
class Spell {
 public:
  explicit Spell(Activity activity);
  Spell(const Spell&) = delete;
  Spell& operator=(const Spell&) = delete;
  ~Spell();

 private:
  Activity activity_;
  std::optional<Reading> began_;
};

}  // namespace holdfast::phases
