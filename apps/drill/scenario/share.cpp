#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "scenario/scenario.hpp"

namespace drill {
namespace {

void check_that_it_divides(const Scenario& scenario) {
  const auto refuse = [](std::string_view what) {
    throw std::runtime_error(fmt::format("a run on separate machines cannot have {}", what));
  };
  if (scenario.soak.faults != 0) refuse("a soak");
  for (const Fault& fault : scenario.faults) {
    if (fault.harms_links() || fault.where != "gateway") refuse("a fault outside the host");
  }
  for (const TrafficClass& traffic : scenario.classes) {
    if (traffic.bottleneck && scenario.hosts > 1) refuse("a class's bottleneck for several hosts");
    if (traffic.count < scenario.hosts) refuse("a class with fewer sessions than there are hosts");
  }
}

}  // namespace

Scenario share_of(std::uint32_t host, const Scenario& scenario) {
  if (host >= scenario.hosts) {
    throw std::runtime_error(fmt::format("--index must be under hosts = {}", scenario.hosts));
  }
  check_that_it_divides(scenario);
  Scenario share = scenario;
  share.hosts = 1;
  share.other_hosts = scenario.hosts - 1;
  share.seed += host;
  for (std::size_t index = 0; index < share.classes.size(); ++index) {
    share.classes[index].count = scenario.sessions_at(host, index);
  }
  if (share.bottleneck) {
    share.bottleneck->packets_per_s /= scenario.hosts;
    share.bottleneck->mbit_per_s /= scenario.hosts;
  }
  share.faults.clear();
  for (std::size_t number = 0; number < scenario.faults.size(); ++number) {
    if (host >= scenario.faults[number].hosts) continue;
    HostsPart part = part_of(host, scenario.faults[number], scenario);
    part.fault.at_s += part.delay_s;
    part.fault.hosts = kMaxHosts;
    part.fault.number = number;
    share.faults.push_back(part.fault);
  }
  std::ranges::stable_sort(share.faults, {}, &Fault::at_s);
  return share;
}

}  // namespace drill
