#include "daemon/sessions/expiring_holds.hpp"

#include "protocol/phase.hpp"

namespace holdfast::daemon {

void ExpiringHolds::add(const filter::Entry& entry, Millis time) {
  const protocol::Session& s = entry.session;
  if (!protocol::is_overdue(s, time + HoldRule::kStepMs)) return;
  found_.push_back(
      {{.flow = entry.flow, .id = s.facts.id}, s.service, s.store_id, s.held_at, s.deadline});
}

void ExpiringHolds::prolong(const HoldRule& rule, Datapath& datapath) {
  const auto setup = datapath.setup();
  const Millis time = now();
  std::vector<protocol::Call> calls;
  for (const Found& each : std::exchange(found_, {})) {
    const auto service = setup->services.find(each.service);
    if (service == setup->services.end()) continue;
    const auto deadline = rule.next_deadline(
        {each.store_id, service->second.name},
        {each.held_at, each.deadline, Millis{service->second.hold_seconds} * 1000}, time);
    if (deadline) calls.emplace_back(each.call).delay_ms = static_cast<u32>(*deadline - time);
  }
  if (!calls.empty()) datapath.call_widely(protocol::Op::extend, calls);
}

}  // namespace holdfast::daemon
