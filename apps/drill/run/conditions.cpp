#include "run/conditions.hpp"

#include <algorithm>

#include "waiting.hpp"

namespace drill {
namespace {

// Delays add up, and the worse of each chance applies.
Link worsened(const Link& own, const Link& harm) {
  return {own.rtt_ms + harm.rtt_ms,
          own.jitter_ms + harm.jitter_ms,
          std::max(own.loss_percent, harm.loss_percent),
          std::max(own.reorder_percent, harm.reorder_percent),
          std::max(own.duplicate_percent, harm.duplicate_percent),
          std::max(own.corrupt_percent, harm.corrupt_percent)};
}

void apply_to_links(const Scenario& scenario, const std::list<Fault>& faults, DelayLine& line) {
  for (std::size_t index = 0; index < scenario.classes.size(); ++index) {
    Link link = scenario.classes[index].link;
    for (const Fault& fault : faults) {
      if (!fault.strikes(scenario.classes[index])) continue;
      if (fault.kind == FaultKind::link) link = worsened(link, fault.link);
      if (fault.kind == FaultKind::blackout) link.loss_percent = 100;
    }
    line.set_link(index, link);
  }
}

void apply_to_disk(const Scenario& scenario, const std::list<Fault>& faults, DiskState& disk) {
  const auto has = [&](FaultKind kind) {
    return std::ranges::count(faults, kind, &Fault::kind) != 0;
  };
  disk.stalled = has(FaultKind::disk_stall);
  disk.failing = has(FaultKind::disk_fail);
  disk.full = has(FaultKind::disk_full);
  double sync_ms = scenario.gateway.sync_ms;
  for (const Fault& fault : faults) {
    if (fault.kind == FaultKind::disk_slow) sync_ms = std::max(sync_ms, fault.sync_ms);
  }
  disk.sync_delay = from_millis(sync_ms);
}

}  // namespace

Conditions::Conditions(const Scenario& scenario, DelayLine& line)
    : apply_([this, &scenario, &line] { apply_to_links(scenario, in_force_, line); }) {}

Conditions::Conditions(const Scenario& scenario, DiskState& disk)
    : apply_([this, &scenario, &disk] { apply_to_disk(scenario, in_force_, disk); }) {
  disk.bytes_per_s = static_cast<std::int64_t>(scenario.gateway.disk_mb_per_s * 1e6);
  apply_();
}

void Conditions::endure(const Fault& fault) {
  during(fault, [&] { sleep_for(from_seconds(fault.for_s)); });
}

void Conditions::during(const Fault& fault, const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  const auto entry = in_force_.insert(in_force_.end(), fault);
  apply_();
  lock.unlock();
  work();
  lock.lock();
  in_force_.erase(entry);
  apply_();
}

}  // namespace drill
