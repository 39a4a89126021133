#pragma once

#include <cstdint>

#include "holdfast/server.hpp"

namespace holdfast::server {

// options.max_memory, or its default for one of this many stores.
std::uint64_t memory_budget(const ServerOptions& options, unsigned stores = 1);

}  // namespace holdfast::server
