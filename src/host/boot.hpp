// Times as they are stored. The time of day can be set, so it is used only after a reboot.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "ports/time.hpp"

namespace holdfast::host {

struct Moment {
  std::uint64_t boot = 0;
  std::int64_t monotonic_ms = 0;
  std::int64_t wall_ms = 0;
};

// Rounded up, so that no deadline comes early.
inline std::int64_t to_milliseconds(ports::Time time) {
  return std::chrono::ceil<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

// Whatever a store holds, the result leaves room for arithmetic.
inline ports::Time from_milliseconds(std::int64_t count) {
  constexpr std::chrono::milliseconds kFurthest = std::chrono::years(200);
  return ports::Time(std::clamp(std::chrono::milliseconds(count), -kFurthest, kFurthest));
}

// One boot of the host, and how its two clocks now differ.
struct Boot {
  [[nodiscard]] Moment moment_of(ports::Time time) const {
    return {id, to_milliseconds(time), to_milliseconds(time) + began_ms};
  }
  // One from before this boot is negative.
  [[nodiscard]] ports::Time time_of(const Moment& moment) const {
    return moment.boot == id ? from_milliseconds(moment.monotonic_ms) : time_of_day(moment.wall_ms);
  }
  [[nodiscard]] ports::Time time_of_day(std::int64_t wall_ms) const {
    return from_milliseconds(std::clamp(wall_ms, INT64_MIN / 2, INT64_MAX / 2) - began_ms);
  }

  std::uint64_t id = 0;
  std::int64_t began_ms = 0;  // The time of day at which the monotonic clock was zero.
};

// Reads both clocks.
Boot this_boot();

}  // namespace holdfast::host
