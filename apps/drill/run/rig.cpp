#include "run/rig.hpp"

#include "terminals/upstream.hpp"

namespace drill {

Rig::Rig(const Scenario& plan, const System& system, const CorePlan& cores,
         const std::filesystem::path& directory)
    : scenario(plan),
      network(scenario, cores),
      terminals(scenario,
                [&](Setting& setting) {
                  const bool ipv6 = setting.traffic.ipv6;
                  network.terminals(setting.class_index).enter();
                  setting.gateway = gateway_address(ipv6);
                  setting.source = [ipv6, shared = scenario.addresses](Flow flow) {
                    return source_of(flow, ipv6, shared);
                  };
                  setting.flows = network.flows();
                  setting.reconnect = system.terminals_reconnect;
                }),
      board(terminals.board()),
      stage{scenario, system, network, cores, directory},
      watcher(directory),
      line(scenario, network),
      conditions(scenario, line, watcher.disk()),
      judge(scenario, board, line, watcher),
      upstream(run_upstream(scenario, network.terminals(0), board)),
      daemon(stage),
      proxy(stage),
      gateway(stage, watcher) {}

void Rig::boot() {
  daemon.start();
  network.raise_host_link();
  proxy.start();
}

void Rig::drop_table() {
  const std::scoped_lock turn(daemon.turn());
  daemon.drop_state();
}

}  // namespace drill
