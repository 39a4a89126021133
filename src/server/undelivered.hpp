// Input that may not be handled is kept as rows of the application's, for a person to look at.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "server/context.hpp"
#include "server/row_table.hpp"

namespace holdfast::server {

constexpr std::string_view kUndelivered = "holdfast/undelivered/";

inline bool has_undelivered(const RowTable& table) {
  return !table.list(stored_key(KeySpace::application, kUndelivered)).empty();
}

inline std::string undelivered_prefix(std::uint64_t connection) {
  return fmt::format("{}{}/", kUndelivered, connection);
}

// These are stored keys. A connection's messages are in order, and its other input is last.
inline std::string undelivered_message_key(std::uint64_t connection, std::uint64_t sequence) {
  return stored_key(KeySpace::application,
                    fmt::format("{}{:020}", undelivered_prefix(connection), sequence));
}

inline std::string undelivered_input_key(std::uint64_t connection) {
  return stored_key(KeySpace::application, undelivered_prefix(connection) + "input");
}

// Says that rows may have been lost. No connection has the id zero.
inline std::string damage_key(std::uint64_t opening) {
  return stored_key(KeySpace::application,
                    fmt::format("{}damage-{:016x}", undelivered_prefix(0), opening));
}

// Outside a callback.
inline void keep_undelivered(Context& context, std::string key, std::string_view value) {
  const auto lock = context.companion != nullptr ? context.companion->lock_table()
                                                 : std::unique_lock<std::mutex>();
  context.table.insert(std::move(key), value);
  context.table.keep_changes();
}

}  // namespace holdfast::server
