// Input that may not be handled is kept as rows under these keys, for a person to settle.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::ports {

constexpr std::string_view kUndelivered = "holdfast/undelivered/";

inline std::string undelivered_prefix(std::uint64_t session) {
  return fmt::format("{}{}/", kUndelivered, session);
}

inline std::string undelivered_key(std::uint64_t session, std::uint64_t sequence) {
  return fmt::format("{}{:020}", undelivered_prefix(session), sequence);
}

// For what follows the last whole message.
inline std::string undelivered_input_key(std::uint64_t session) {
  return undelivered_prefix(session) + "input";
}

// Says that rows may have been lost. No session has the id zero.
inline std::string damage_key(std::uint64_t opening) {
  return fmt::format("{}damage-{:016x}", undelivered_prefix(0), opening);
}

}  // namespace holdfast::ports
