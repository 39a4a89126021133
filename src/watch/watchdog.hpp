#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string_view>

#include "watch/stall.hpp"

namespace holdfast::watch {

enum class Verdict : std::uint8_t { turning, frozen, hung };

inline std::string_view describe(Verdict verdict) {
  return verdict == Verdict::hung ? "hangs" : "is frozen";
}

// Watches one loop, for a supervisor, a standby or systemd. The limit is the loop's own.
class Watchdog {
 public:
  // How often to call judge(). More calls cost nothing.
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  Watchdog() = default;
  // With a `deference`, it leaves the first move to another watcher.
  explicit Watchdog(Duration deference) : deference_(deference) {}

  Verdict judge(const Pulse& pulse, pid_t process);

 private:
  Duration deference_{};
  Time next_look_;
  Stall stall_;
  Stall stillness_;  // Of the whole process, which shows a freeze that /proc does not.
};

// Tells the next server of that store that this loop hung, unless another has the store already.
void report_hang(const Pulse& pulse, const std::filesystem::path& store);

}  // namespace holdfast::watch
