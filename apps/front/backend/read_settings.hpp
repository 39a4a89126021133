#pragma once

#include "backend/settings.hpp"
#include "holdfast/server.hpp"
#include "section.hpp"

namespace holdfast::front {

// `top` is the whole file, from which `server` has been read. The file's keys replace `dialect`'s.
BackendSettings read_backend(const Section& top, Dialect dialect, const ServerOptions& server);

}  // namespace holdfast::front
