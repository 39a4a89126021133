#include "run/rig.hpp"

#include "terminals/upstream.hpp"

namespace drill {
namespace {

void place_terminals(const Network& network, const System& system, Setting& setting) {
  const bool ipv6 = setting.traffic.ipv6;
  network.terminals(setting.class_index).enter();
  for (std::uint32_t host = 0; host < setting.scenario.hosts; ++host) {
    setting.gateways.push_back(gateway_address(host, ipv6));
  }
  setting.source = [ipv6, shared = setting.scenario.addresses](Flow flow) {
    return source_of(flow, ipv6, shared);
  };
  setting.flows = network.flows();
  setting.reconnect = system.terminals_reconnect;
}

// A lone host has the run's directory to itself.
std::deque<Host> make_hosts(const Stage& common) {
  std::deque<Host> hosts;
  for (std::uint32_t index = 0; index < common.scenario.hosts; ++index) {
    Stage stage = common;
    stage.host = index;
    if (common.scenario.hosts > 1) stage.directory /= fmt::format("host-{}", index);
    create_directory(stage.directory);
    hosts.emplace_back(std::move(stage));
  }
  return hosts;
}

std::vector<Watcher*> watchers_of(std::deque<Host>& hosts) {
  std::vector<Watcher*> watchers;
  watchers.reserve(hosts.size());
  for (Host& host : hosts) watchers.push_back(&host.watcher);
  return watchers;
}

}  // namespace

Rig::Rig(const Scenario& plan, const System& tested, CorePlan divided,
         const std::filesystem::path& directory)
    : scenario(plan),
      system(tested),
      cores(std::move(divided)),
      network(scenario, cores),
      terminals(scenario, [&](Setting& setting) { place_terminals(network, system, setting); }),
      board(terminals.board()),
      line(scenario, network),
      links(scenario, line),
      hosts(make_hosts({scenario, system, network, cores, directory})),
      judge(scenario, board, line, watchers_of(hosts)),
      upstream(run_upstream(scenario, network.terminals(0), board)) {}

void Rig::on_hosts(std::uint32_t count, FirstError& error, const std::function<void(Host&)>& work) {
  const auto work_on = [&](std::uint32_t index) { error.catch_from([&] { work(hosts[index]); }); };
  std::vector<std::jthread> others;
  for (std::uint32_t index = 1; index < count; ++index) others.emplace_back(work_on, index);
  work_on(0);
}

}  // namespace drill
