#include "server/moment.hpp"

#include <algorithm>
#include <fstream>
#include <string>

#include "base/random.hpp"
#include "store/format.hpp"

namespace holdfast::server {

using std::chrono::milliseconds;
using WallClock = std::chrono::system_clock;

std::uint64_t this_boot() {
  static const std::uint64_t boot = [] {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id.empty() ? random_id() : store::checksum(id);
  }();
  return boot;
}

Moment Moment::of(Clock::time_point time) {
  const auto wall = WallClock::now().time_since_epoch() + (time - Clock::now());
  return {this_boot(), ceil<milliseconds>(time.time_since_epoch()).count(),
          ceil<milliseconds>(wall).count()};
}

Clock::time_point Moment::time() const {
  if (boot == this_boot()) return Clock::time_point(milliseconds(monotonic_ms));
  const auto now = floor<milliseconds>(WallClock::now().time_since_epoch());
  return Clock::now() + std::clamp(milliseconds(wall_ms) - now, -kLongestTimer, kLongestTimer);
}

}  // namespace holdfast::server
