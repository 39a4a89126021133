// The table, added up by service.
#pragma once

#include <array>
#include <bitset>
#include <functional>

#include "daemon/datapath/setup.hpp"

namespace holdfast::daemon {

// A session's state as the operator sees it. A live one whose owner is gone counts as held, though
// the filter may not have noticed yet; so does one that a new socket is just being spliced into.
enum class State : u8 { live, held, unprotected, ended };
inline constexpr std::array kStateNames{"live", "held", "unprotected", "ended"};
inline const char* name_of(State state) { return kStateNames.at(static_cast<u8>(state)); }

State state_of(const protocol::Session& session, bool owner_alive);
// Whether it is held, and its ticket may never have been stored.
bool is_orphan(const protocol::Session& session, bool owner_alive);
// Input that has arrived and is not committed.
u64 uncommitted_bytes(const protocol::Session& session);

struct Tally {
  std::array<u64, kStateNames.size()> by_state{};
  u64 provisional = 0;  // Held since a refill.
  // Inbound, and live or held for an application that has had it, unlike a health check's.
  u64 awaited = 0;
  u64 queued = 0;  // The inbound ones that are held, and that no store has claimed.
  u64 unprotected_inbound = 0;
  u64 uncommitted_bytes = 0;
  Millis commit_lag = 0;                     // The longest wait for a commit, among live sessions.
  Millis first_held_at = protocol::kNever;   // Among the held.
  Millis first_deadline = protocol::kNever;  // Among the held.
  u64 resumed = 0;  // Live again since the `since` that the census was given.
  Millis last_resumed_at = 0;

  [[nodiscard]] u64 count(State state) const { return by_state.at(static_cast<u8>(state)); }
};

using ByService = std::array<Millis, filter::kMaxServices>;
using ServiceSet = std::bitset<filter::kMaxServices>;

ServiceSet drained_services(const Setup& setup);
// For a table that no sweep has seen yet.
void write_first_prospects(const Setup& setup);

struct Census {
  std::array<Tally, filter::kMaxServices> services{};
  u64 entries = 0;
  Millis began_at = 0;
};

using SessionVisitor = std::function<void(const filter::Entry&, bool owner_alive)>;

// Calls `visit` for every entry of the table.
void visit_sessions(const Tables& tables, const SessionVisitor& visit);
// The same for the sessions with upstreams, or at least those that have not ended.
void visit_outbound_sessions(const Tables& tables, const SessionVisitor& visit);

// `since` is when each service's present recovery began, or zero.
Census take_census(const Tables& tables, const ByService& since, const SessionVisitor& visit = {});

// Tells the filter which services should refuse a SYN that finds no listener. One that listened
// before the census or listens now is not among them, since the census may have missed a session.
// Nor is one whose new owner is about to listen.
void write_prospects(const Setup& setup, const Census& census, const ServiceSet& listened,
                     const std::vector<std::string>& sysctls_off);

}  // namespace holdfast::daemon
