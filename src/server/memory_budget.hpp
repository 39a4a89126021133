#pragma once

#include <cstdint>

#include "holdfast/server.hpp"

namespace holdfast::server {

// options.max_memory, or its default for one of this many stores.
std::uint64_t memory_budget(const ServerOptions& options, unsigned stores = 1);
// The same, for a caller that has memory_limit() already. That reads several files.
std::uint64_t share_of_memory(const ServerOptions& options, std::uint64_t limit, unsigned stores);

}  // namespace holdfast::server
