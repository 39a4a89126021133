// What cannot be delivered is kept as rows under these keys, for a person to settle.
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

// For what a handler has sent and the peer has not acknowledged, numbered from 1.
inline std::string undelivered_output_key(std::uint64_t session, std::uint64_t number) {
  return fmt::format("{}output-{:020}", undelivered_prefix(session), number);
}

// Says that rows may have been lost. No session has the id zero.
inline std::string damage_key(std::uint64_t opening) {
  return fmt::format("{}damage-{:016x}", undelivered_prefix(0), opening);
}

}  // namespace holdfast::ports
