#include "daemon/sessions/ended_outages.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kSweepLagMs = 1000;  // A listener may have gone this long before a sweep shows it.

}  // namespace

void EndedOutages::add(const filter::Entry& entry) {
  const protocol::Session& s = entry.session;
  if (s.facts.agreed.outbound) return;
  Found& found = found_.at(s.service);
  if (s.store_id == 0) {
    if (protocol::is_on_offer(s)) found.unclaimed.push_back({entry.flow, s.facts.id, s.born_at});
  } else if (s.reason == Reason::hold_expired) {
    protocol::raise(found.expired_at, s.changed_at);
  } else if (s.reason == Reason::reset_by_operator) {
    protocol::raise(found.reset_at, s.changed_at);
  }
}

std::vector<protocol::Call> EndedOutages::take_resets(const Census& census,
                                                      const ServiceSet& listened,
                                                      const ServiceSet& drained) {
  std::vector<protocol::Call> resets;
  for (u32 service = 0; service < filter::kMaxServices; ++service) {
    const Found found = std::exchange(found_.at(service), {});
    Millis& absent_since = absent_since_.at(service);
    if (listened.test(service)) {
      absent_since = 0;
      continue;
    }
    if (absent_since == 0) absent_since = census.began_at - kSweepLagMs;
    const bool is_drained = drained.test(service);
    if (census.services.at(service).awaited != 0 && !is_drained) continue;
    const bool expired = !is_drained && found.expired_at >= absent_since;
    for (const Connection& each : found.unclaimed) {
      // The operator has spared those that were there already.
      const bool came_after_reset =
          found.reset_at >= absent_since && each.born_at >= found.reset_at;
      if (!expired && !came_after_reset && !is_drained) continue;
      resets.push_back({.flow = each.flow,
                        .flags = protocol::kIfHeld,
                        .reason = expired ? Reason::hold_expired : Reason::reset_by_operator,
                        .id = each.id});
    }
  }
  return resets;
}

}  // namespace holdfast::daemon
