#include "judge/long_waits.hpp"

#include <algorithm>

namespace drill {
namespace {

bool loses_packets(const Link& link) { return link.loss_percent + link.corrupt_percent > 0; }

bool is_prompt(const Scenario& scenario, const TrafficClass& traffic) {
  const bool is_limited =
      scenario.bottleneck || traffic.bottleneck || scenario.gateway.disk_mb_per_s != 0;
  const bool is_slow =
      traffic.bulk || traffic.read_bytes_per_s != 0 || traffic.read_pause_for_s != 0;
  return !is_limited && !is_slow && !loses_packets(traffic.link);
}

// The time from which this fault no longer explains the wait.
Nanos explains_until(const Incident& incident, const Wait& wait) {
  const Fault& fault = incident.fault;
  // Only the scenario's author knows what a command leaves behind.
  if (fault.kind == FaultKind::run || !fault.returns) return kNever;
  const Nanos over = incident.over();
  const bool unanswered = fault.kind == FaultKind::blackout || fault.kind == FaultKind::reboot ||
                          loses_packets(fault.link);
  // Any TCP's timer then backs off by about as long as it has waited.
  return unanswered ? over + std::max<Nanos>(over - wait.began, 0) : over;
}

// The incidents are in the order in which they began.
Nanos longest_without_a_fault(const TrafficClass& traffic, const std::deque<Incident>& incidents,
                              const Wait& wait, Nanos since) {
  Nanos longest = 0;
  for (const Incident& incident : incidents) {
    if (incident.began >= wait.ended || !incident.fault.strikes(traffic)) continue;
    if (wait.host >= incident.fault.hosts) continue;
    longest = std::max(longest, incident.began - since);
    since = std::max(since, explains_until(incident, wait));
  }
  return std::max(longest, wait.ended - since);
}

}  // namespace

LongWaits find_long_waits(const Scenario& scenario, const std::deque<Incident>& incidents,
                          Nanos start, std::span<const Wait> waits) {
  const Application application = scenario.application.value_or(Application{});
  const Nanos ready = start + from_seconds(application.upstream_opens_at_s);
  LongWaits found;
  for (const Wait& wait : waits) {
    const TrafficClass& traffic = scenario.classes.at(wait.flow.class_index);
    if (!is_prompt(scenario, traffic)) continue;
    const Nanos own = from_millis(traffic.link.rtt_ms + scenario.gateway.sync_ms +
                                  application.upstream_answer_ms +
                                  traffic.split_gap_ms * static_cast<double>(traffic.split.size()));
    const Nanos time =
        longest_without_a_fault(traffic, incidents, wait, std::max(wait.began, ready)) - own;
    if (time <= kResumeLimit) continue;
    ++found.count;
    if (time > found.longest) found = {found.count, time, wait};
  }
  return found;
}

}  // namespace drill
