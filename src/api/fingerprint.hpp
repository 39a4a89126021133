#pragma once

#include <cstdint>

namespace holdfast::api {

// Usually differs between two releases of a program, and is the same when one restarts by itself.
// It covers the executable, the arguments, the files that those name, and a worker's supervisor.
std::uint64_t program_fingerprint(bool is_worker);

}  // namespace holdfast::api
