// Which row of a session that has ended may still give its waiting messages, as pure functions.
//
// The peer was acknowledged for those messages, so they must be handled, and only once. An ended
// record therefore goes on vouching for a row, but only while no more has been consumed than that
// row says. It cannot wait for a confirmation to learn of more, as a live session's record does,
// because the application may delete the row in place of saving it. journal/ended-streams.md
#pragma once

#include <cstdint>
#include <optional>

#include "control/version_rule.hpp"

namespace holdfast::client {

// The state in which a successor takes an ended record. Nothing unless it vouches for that row.
constexpr std::optional<control::VersionState> after_loading_ended(control::VersionState record,
                                                                   std::uint64_t loaded) {
  const protocol::Reason why = record.ended;
  if (why == protocol::Reason::none || !record.versioned) return {};
  record.ended = protocol::Reason::none;
  record = control::after_load(record, loaded);
  if (record.ended != protocol::Reason::none) return {};
  record.ended = why;
  return record;
}

// The state in which the Stream of that incarnation leaves an ended record. `row` is the version of
// a durable row that accounts for all that the Stream has consumed, if there is one.
constexpr control::VersionState vouching_for(control::VersionState record,
                                             std::uint32_t incarnation,
                                             std::optional<std::uint64_t> row) {
  if (record.ended == protocol::Reason::none) return record;
  // A Stream that has been overtaken may have handled what its successor's row still holds.
  record.versioned = row && incarnation == record.incarnation;
  if (record.versioned) record.version = control::as_recorded(row.value_or(0));
  return record;
}

}  // namespace holdfast::client
