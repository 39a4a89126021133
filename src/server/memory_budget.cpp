#include "server/memory_budget.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "base/memory_limit.hpp"

namespace holdfast::server {

std::uint64_t memory_budget(const ServerOptions& options, unsigned stores) {
  return options.max_memory != 0 ? options.max_memory
                                 : share_of_memory(options, memory_limit(), stores);
}

// The other three quarters are for buffers that have room to grow, for the batches, and for the
// logs that recovery reads.
std::uint64_t share_of_memory(const ServerOptions& options, std::uint64_t limit, unsigned stores) {
  if (options.max_memory != 0) return options.max_memory;
  limit /= stores;
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit own{}; getrlimit(resource, &own) == 0) limit = std::min(limit, own.rlim_cur);
  }
  return limit / 4;
}

}  // namespace holdfast::server
