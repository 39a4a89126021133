#include "server/memory_budget.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace holdfast::server {
namespace {

// The host's memory, or the least limit of the process's control group and of those above it.
std::uint64_t shared_memory_limit() {
  std::uint64_t limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path group = "/sys/fs/cgroup";
    for (const auto& name : std::filesystem::path(line.substr(3))) {
      group /= name.relative_path();
      if (std::uint64_t most = 0; std::ifstream(group / "memory.max") >> most) {
        limit = std::min(limit, most);
      }
    }
  }
  return limit;
}

}  // namespace

// The other three quarters are for buffers that have room to grow, for the batches, and for the
// logs that recovery reads.
std::uint64_t memory_budget(const ServerOptions& options, unsigned stores) {
  if (options.max_memory != 0) return options.max_memory;
  std::uint64_t limit = shared_memory_limit() / stores;
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit own{}; getrlimit(resource, &own) == 0) limit = std::min(limit, own.rlim_cur);
  }
  return limit / 4;
}

}  // namespace holdfast::server
