#pragma once

#include <cstdint>

#include "server/poller.hpp"

namespace holdfast::server {

// Differs from one boot of the host to the next.
std::uint64_t this_boot();

// A time as it is stored. The time of day can be set, so it is used only after a reboot.
struct Moment {
  static Moment of(Clock::time_point time);
  // One from before the boot is negative.
  [[nodiscard]] Clock::time_point time() const;

  std::uint64_t boot = 0;
  std::int64_t monotonic_ms = 0;
  std::int64_t wall_ms = 0;
};

}  // namespace holdfast::server
