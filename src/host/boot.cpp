#include "host/boot.hpp"

#include <fstream>
#include <string>

#include "base/random.hpp"
#include "store/format.hpp"

namespace holdfast::host {

Boot this_boot() {
  static const std::uint64_t id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text.empty() ? random_id() : store::checksum(text);
  }();
  const auto uptime = ports::Time::clock::now().time_since_epoch();
  const auto began = std::chrono::system_clock::now().time_since_epoch() - uptime;
  return {id, std::chrono::ceil<std::chrono::milliseconds>(began).count()};
}

}  // namespace holdfast::host
