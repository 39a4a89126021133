#include "scenario/scenario.hpp"

#include <algorithm>

namespace drill {

int PeerTcp::retries2() const {
  const auto found = sysctls.find("net.ipv4.tcp_retries2");
  return found == sysctls.end() ? 0 : std::stoi(found->second);
}

std::uint64_t Scenario::sessions() const {
  std::uint64_t total = 0;
  for (const TrafficClass& traffic : classes) total += traffic.count;
  return total;
}

std::uint32_t Scenario::host_of(std::size_t class_index, std::uint32_t rank) const {
  for (std::size_t index = 0; index < class_index; ++index) rank += classes.at(index).count;
  return rank % hosts;
}

std::uint32_t Scenario::sessions_at(std::uint32_t host, std::size_t class_index) const {
  const std::uint32_t first_rank = (host + hosts - host_of(class_index, 0)) % hosts;
  return (classes.at(class_index).count + hosts - 1 - first_rank) / hosts;
}

HostsPart part_of(std::uint32_t host, const Fault& fault, const Scenario& scenario) {
  const double lag_s = fault.spread_s * host / std::max(scenario.hosts_struck_by(fault) - 1, 1U);
  const bool has_outage = fault.for_s > 0 || fault.kind == FaultKind::reboot ||
                          (fault.kind == FaultKind::kill && !fault.standby);
  HostsPart part{fault};
  part.fault.spread_s = 0;
  (has_outage ? part.fault.for_s : part.delay_s) += lag_s;
  return part;
}

void note_table_losses(std::vector<Fault>& faults) {
  constexpr double kTogetherSeconds = 1;  // A kill and a restart both take a moment.
  for (Fault& fault : faults) {
    const auto drops_meanwhile = [&](const Fault& other) {
      const double after_s = other.at_s - fault.at_s;
      return other.kind == FaultKind::drop_state && after_s > -kTogetherSeconds &&
             (!fault.returns || after_s < fault.longest_s() + kTogetherSeconds);
    };
    fault.loses_table =
        fault.kind == FaultKind::reboot || fault.drop_state ||
        (fault.kind == FaultKind::kill && std::ranges::any_of(faults, drops_meanwhile));
  }
}

}  // namespace drill
