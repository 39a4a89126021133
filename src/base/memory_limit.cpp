#include "base/memory_limit.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace holdfast {

std::uint64_t memory_limit(const std::filesystem::path& root) {
  std::uint64_t limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  const auto descend = [&](const char* mount, const std::filesystem::path& own, const char* file) {
    std::filesystem::path group = root / mount;
    for (const auto& name : own) {
      group /= name.relative_path();
      if (std::uint64_t most = 0; std::ifstream(group / file) >> most) {
        limit = std::min(limit, most);
      }
    }
  };
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string id, controller, own; std::getline(groups, id, ':') &&
                                        std::getline(groups, controller, ':') &&
                                        std::getline(groups, own);) {
    if (controller.empty()) descend("sys/fs/cgroup", own, "memory.max");
    // Without swap, a group that is past this one is throttled until it stands still.
    if (controller.empty()) descend("sys/fs/cgroup", own, "memory.high");
    if (controller == "memory") descend("sys/fs/cgroup/memory", own, "memory.limit_in_bytes");
  }
  return limit;
}

}  // namespace holdfast
