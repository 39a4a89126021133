#include "rig/network.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cmath>

#include "rig/addresses.hpp"
#include "rig/errand.hpp"
#include "tun.hpp"

namespace drill {
namespace {

// The lanes' queues together hold a wake-up for every session at once, so the rig drops nothing.
constexpr std::uint64_t kSpareQueueSlots = 8192;
constexpr std::uint64_t kMostQueueSlots = 32767;  // The kernel's limit.

// Each lane has a queue on every device, and the kernel holds a machine-wide lock for a while to
// close each. So a small scenario gets few.
std::size_t count_lanes(const Scenario& scenario, const CorePlan& cores, const Part& part) {
  constexpr std::size_t kMostBetweenMachines = 4;  // Whose cores may differ.
  constexpr double kLanesPerTerminalCore = 16;
  constexpr double kSessionsPerLane = 2000;
  double load = 0;
  for (const TrafficClass& traffic : scenario.classes) load += estimated_cores(traffic);
  const double wanted = std::max(load * kLanesPerTerminalCore,
                                 static_cast<double>(scenario.sessions()) / kSessionsPerLane);
  const std::size_t most =
      part.is_whole() ? std::clamp<std::size_t>(cores.rig.size() / 2, 1, 8) : kMostBetweenMachines;
  return static_cast<std::size_t>(std::min(std::ceil(wanted), static_cast<double>(most)));
}

std::string raise_tun(std::uint64_t sessions) {
  return fmt::format(R"(
ip link set lo up
ip link set wan addrgenmode none txqueuelen {}
tc qdisc replace dev wan root noqueue
ip link set wan up
)",
                     std::min(sessions + kSpareQueueSlots, kMostQueueSlots));
}

std::string routers_end(std::uint32_t host) {
  return host == 0 ? "lan" : fmt::format("lan{}", host);
}

}  // namespace

Network::Network(const Scenario& scenario, CorePlan cores, const Part& part)
    : scenario_(scenario),
      flows_(scenario),
      cores_(std::move(cores)),
      lanes_(count_lanes(scenario, cores_, part)),
      hosts_(part.has_hosts() ? scenario.hosts : 0) {
  if (part.has_hosts()) build_router();
  const std::size_t classes = part.has_terminals() ? scenario.classes.size() : 0;
  for (std::size_t index = 0; index < classes; ++index) build_terminals(index);
  for (std::uint32_t index = 0; index < hosts_.size(); ++index) replace_host(index);
}

void Network::build_router() {
  router_.set({{"net.ipv4.ip_forward", "1"}, {"net.ipv6.conf.all.forwarding", "1"}});
  router_.inside([&] {
    for (LaneEnds& lane : lanes_)
      lane.router = open_tun_queue("wan", scenario_.gateway.offload, O_NONBLOCK);
  });
  // The black holes keep the router silent while the host is unplugged.
  run_shell(router_, raise_tun(scenario_.sessions()) + R"(
ip route add 198.19.0.0/16 dev wan
ip route add fd42:1::/64 dev wan
ip route add blackhole 198.18.0.0/15
ip route add blackhole fd42::/16
)");
}

void Network::build_terminals(std::size_t class_index) {
  const TrafficClass& traffic = scenario_.classes[class_index];
  const Namespace& space = terminals_.emplace_back(traffic.count);
  space.set({{"net.ipv4.tcp_no_metrics_save", "1"}, {"net.ipv6.ip_nonlocal_bind", "1"}});
  space.set(traffic.tcp.sysctls);
  space.inside([&] {
    for (LaneEnds& lane : lanes_)
      lane.classes.push_back(open_tun_queue("wan", scenario_.gateway.offload, O_NONBLOCK));
  });
  run_shell(space,
            raise_tun(traffic.count) +
                fmt::format("ip route add local {} dev lo\nip route add {} dev wan",
                            class_prefix(scenario_.addresses != 0 ? 0 : class_index, traffic.ipv6),
                            traffic.ipv6 ? "fd42::/48" : "198.18.0.0/16"));
}

void Network::replace_host(std::uint32_t index) {
  auto host = std::make_shared<const Namespace>(scenario_.sessions() / scenario_.hosts);
  host->set({{"net.core.somaxconn", "65535"}, {"net.ipv4.tcp_max_syn_backlog", "65535"}});
  host->set(scenario_.gateway.sysctls);
  run_shell(router_, fmt::format(R"(
ip link add {0} address 02:00:00:00:00:01 type veth peer eth0 address 02:00:00:00:00:02 netns {1}
ip link set {0} addrgenmode none up
ip address add {2}1/24 dev {0}
ip address add {3}1/64 dev {0} nodad
ip neighbour replace {2}2 lladdr 02:00:00:00:00:02 dev {0}
ip neighbour replace {3}2 lladdr 02:00:00:00:00:02 dev {0}
)",
                                 routers_end(index), host->path(), lan_prefix(index, false),
                                 lan_prefix(index, true)));
  run_shell(*host, "ip link set lo up; ip link set eth0 addrgenmode none");
  if (!scenario_.gateway.offload) {
    run_shell(router_, fmt::format("ethtool -K {} tx off rx off", routers_end(index)));
    run_shell(*host, "ethtool -K eth0 tx off rx off");
  }
  // A veth receives on the sender's core. Steering moves the filter's and the kernel's work on
  // incoming packets to the gateway's cores, as a network card's interrupts would.
  if (cores_.separate()) {
    Cores receivers = cores_.working;
    receivers.resize(std::min(receivers.size(), scenario_.gateway.receive_cores));
    run_shell(*host, fmt::format(R"(unshare --mount sh -ec 'mount -t sysfs sysfs /sys
for queue in /sys/class/net/eth0/queues/rx-*; do echo {} > $queue/rps_cpus; done')",
                                 to_mask(receivers)));
  }
  const std::scoped_lock lock(host_mutex_);
  hosts_.at(index) = std::move(host);
}

// The addresses come last: a packet that arrived before the way back exists would draw errors.
void Network::raise_host_link(std::uint32_t index) const {
  run_shell(*host(index), fmt::format(R"(ip -batch - <<END
link set eth0 up
neighbour replace {1}1 lladdr 02:00:00:00:00:01 dev eth0
neighbour replace {2}1 lladdr 02:00:00:00:00:01 dev eth0
route add 198.19.0.0/16 via {1}1 dev eth0 onlink congctl {0}
route add fd42:1::/64 via {2}1 dev eth0 onlink congctl {0}
address add {1}2/24 dev eth0
address add {2}2/64 dev eth0 nodad
END)",
                                      scenario_.gateway.congestion, lan_prefix(index, false),
                                      lan_prefix(index, true)));
  // The router's end drops everything until the kernel has noticed its carrier, which takes a
  // second or more on a busy machine.
  run_shell(router_, fmt::format("until ip link show {} | grep -q 'state UP'; do sleep 0.005; done",
                                 routers_end(index)));
}

void Network::unplug_host(std::uint32_t index) {
  run_shell(router_, "ip link delete " + routers_end(index));
}

const Namespace& Network::terminals(std::size_t class_index) const {
  return terminals_.at(class_index);
}

std::shared_ptr<const Namespace> Network::host(std::uint32_t index) const {
  const std::scoped_lock lock(host_mutex_);
  return hosts_.at(index);
}

Network::Hosts Network::hosts() const {
  const std::scoped_lock lock(host_mutex_);
  return hosts_;
}

TcpCounters Network::gateway_counters() const {
  TcpCounters totals;
  for (const auto& host : hosts()) add_tcp_counters(*host, totals);
  return totals;
}

TcpCounters Network::terminal_counters() const {
  TcpCounters totals;
  for (const Namespace& space : terminals_) add_tcp_counters(space, totals);
  return totals;
}

std::int64_t Network::overflows() const {
  std::int64_t total = hosts().empty() ? 0 : transmit_drops(router_);
  for (const Namespace& space : terminals_) total += transmit_drops(space);
  return total;
}

}  // namespace drill
