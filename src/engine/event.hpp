#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string_view>
#include <system_error>

#include "holdfast/record.hpp"
#include "ports/time.hpp"

namespace holdfast::engine {

using ports::Duration;
using ports::kNever;
using ports::Time;

// What events come from. Each subject gives its own in order.
struct Subject {
  enum class Type : std::uint8_t { session, row, records };

  static Subject session(std::uint64_t id) { return {Type::session, id}; }
  static Subject row(std::uint64_t id) { return {Type::row, id}; }
  static Subject records() { return {Type::records, 0}; }
  friend auto operator<=>(const Subject&, const Subject&) = default;

  Type type = Type::session;
  std::uint64_t id = 0;
};

enum class Kind : std::uint8_t {
  none,
  opened,  // A session's first event.
  message,
  ended,  // The peer has sent a FIN, and all of its messages are done.
  timer,
  closed,  // A session's last event.
  due,     // A row's time has come.
  records,
};

// The same in every delivery, also after a crash.
struct EventId {
  friend auto operator<=>(const EventId&, const EventId&) = default;

  Subject subject;
  Kind kind = Kind::none;
  std::uint64_t sequence = 0;  // A message's number from 1, or that of the first record.
};

// Its views last until the next call of the engine or its shard.
struct Event {
  EventId id;
  Time since = kNever;     // When a message arrived, or the deadline of a timer or a row.
  std::string_view bytes;  // A message, a row's value, or the input that a closed session left.
  std::string_view key;
  std::string_view state;
  std::span<const Record> records;
  std::error_code reason;  // Of a closed session.
  bool from_upstream = false;
  bool stale = false;  // A row that another copy of the store may have dealt with.
  unsigned deliveries = 0;
};

}  // namespace holdfast::engine
