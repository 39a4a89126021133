// Input that may not be handled is kept as rows under these keys, for a person to settle.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

namespace holdfast::engine {

inline std::string undelivered_key(std::uint64_t session, std::uint64_t sequence) {
  return fmt::format("holdfast/undelivered/{}/{:020}", session, sequence);
}

// For what follows the last whole message.
inline std::string undelivered_input_key(std::uint64_t session) {
  return fmt::format("holdfast/undelivered/{}/input", session);
}

}  // namespace holdfast::engine
