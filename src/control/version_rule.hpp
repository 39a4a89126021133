// The one rule that decides whether a store is current, as pure functions. Offsets show how long a
// stream is and not what it holds, so each saved state of a session has a version instead, and the
// session's record keeps the last version that was released. docs/ticket-format.md states the rule.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/facts.hpp"

namespace holdfast::control {

// A version is an incarnation followed by a count. Each owner that loads a session begins a new
// incarnation, so no two owners give out the same version. Incarnation zero means "no version".
constexpr unsigned kCountBits = 40;
// Every version fits a signed 64-bit column of a database.
constexpr std::uint32_t kLastIncarnation = (1U << (63 - kCountBits)) - 1;

constexpr std::uint32_t incarnation_of(std::uint64_t version) {
  return static_cast<std::uint32_t>(version >> kCountBits);
}

constexpr std::uint64_t as_recorded(std::uint64_t version) {
  return incarnation_of(version) == 0 ? 0 : version;
}

// The part of a record that the rule reads and writes. It changes as a whole, by compare-and-swap
// from what the writer last saw, so an owner that has been overtaken changes nothing.
struct VersionState {
  std::uint64_t version = 0;      // Zero until one is confirmed.
  std::uint32_t incarnation = 1;  // The present owner's.
  // False while the owner may release input and output without confirming a version. Only a table
  // that was not lost can admit such a session's store, by its offsets.
  bool versioned = false;
  protocol::Reason ended = protocol::Reason::none;

  friend bool operator==(const VersionState&, const VersionState&) = default;
};

// The owner has promised versions and confirmed none, so nothing has been released, and the session
// may be given to a successor as a new one.
constexpr bool is_unsaved(const VersionState& record) {
  return record.versioned && record.version == 0;
}

// The first state of a record for a session that is offered as new and has none. It may have had
// one that was lost, and a store may yet come back with that one's versions. So the incarnation
// starts above any that counts from one, and rises with the clock, over a cycle of 35 minutes.
constexpr VersionState state_of_offered(std::uint64_t monotonic_ms) {
  constexpr std::uint32_t kSpan = 1U << 21;
  return {.incarnation = kSpan + static_cast<std::uint32_t>(monotonic_ms % kSpan)};
}

// Whether a store that holds `loaded` has everything that was released. A higher version was saved
// and not confirmed, and only the last owner's is known to continue the recorded one.
constexpr bool continues(const VersionState& record, std::uint64_t loaded) {
  return loaded == record.version ||
         (loaded > record.version && incarnation_of(loaded) == record.incarnation);
}

// The state in which a successor takes the record, for a store that was loaded with that version.
// If the result has ended, the store is refused.
constexpr VersionState after_load(VersionState record, std::uint64_t loaded) {
  if (record.ended != protocol::Reason::none) return record;
  loaded = as_recorded(loaded);
  const std::uint32_t highest = std::max(record.incarnation, incarnation_of(loaded));
  if ((record.versioned && !continues(record, loaded)) || highest >= kLastIncarnation) {
    record.ended = protocol::Reason::stale_store;
    return record;
  }
  record.version = record.versioned ? loaded : 0;
  record.incarnation = highest + 1;
  return record;
}

// Where an owner's versions start. The incarnations of offered sessions come round again, so theirs
// start at the clock, above all that an earlier owner of that incarnation saved.
constexpr std::uint64_t version_before_first(const VersionState& record,
                                             std::uint64_t monotonic_ms) {
  const bool may_repeat = record.incarnation >= state_of_offered(0).incarnation;
  return std::uint64_t{record.incarnation} << kCountBits |
         (may_repeat ? monotonic_ms % (std::uint64_t{1} << (kCountBits - 1)) : 0);
}

// The version for the owner's next save, after it has given out `last`.
constexpr std::uint64_t version_after(const VersionState& record, std::uint64_t last) {
  return std::max(last, std::uint64_t{record.incarnation} << kCountBits) + 1;
}

// The state once `version` is durable. Nothing if this owner cannot have given that version out.
constexpr std::optional<VersionState> after_confirm(VersionState record, std::uint64_t version) {
  if (incarnation_of(version) != record.incarnation || version < record.version) return {};
  record.version = version;
  record.versioned = true;
  return record;
}

}  // namespace holdfast::control
