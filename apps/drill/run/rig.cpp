#include "run/rig.hpp"

#include "report/live_view.hpp"
#include "terminals/upstream.hpp"

namespace drill {
namespace {

// The readings at the end of the steady window must be over before the first fault strikes.
constexpr double kReadingSeconds = 0.05;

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

Rig::Rig(const Scenario& plan, const System& tested, const Part& own, CorePlan divided,
         const std::filesystem::path& directory, const std::filesystem::path& segment_log,
         FirstError& error)
    : scenario(plan),
      system(tested),
      part(own),
      cores(std::move(divided)),
      network(scenario, cores, part),
      terminals(part.has_terminals() ? Terminals(scenario,
                                                 [&](Setting& setting) {
                                                   place_terminals(network, system, setting);
                                                 })
                                     : Terminals(scenario)),
      board(terminals.board()),
      liaison(part.is_whole() ? nullptr : std::make_unique<Liaison>(scenario, part, board, error)),
      line(scenario, network, part, error),
      links(scenario, line),
      hosts(part.has_hosts() ? make_hosts({scenario, system, network, cores, directory})
                             : std::deque<Host>()),
      judge(scenario, board, line, watchers_of(hosts), segment_log),
      upstream(part.has_terminals() ? run_upstream(scenario, network.terminals(0), board)
                                    : std::jthread()) {}

// All sessions open at once, and close at once, as real terminals would not. So the bottlenecks are
// bypassed before and after.
void Rig::start_traffic() {
  const double quiet_s = scenario.faults.empty() ? scenario.duration_s : scenario.faults[0].at_s;
  line.set_narrow(true);
  terminals.start(std::max(quiet_s - kReadingSeconds, 0.0));
}

void Rig::end_traffic() {
  line.set_narrow(false);
  announce(board, "every session makes a last request and closes");
  terminals.finish();
  upstream = {};
  judge.finish();
}

void Rig::on_hosts(std::uint32_t count, FirstError& error, const std::function<void(Host&)>& work) {
  const auto work_on = [&](std::uint32_t index) { error.catch_from([&] { work(hosts[index]); }); };
  std::vector<std::jthread> others;
  for (std::uint32_t index = 1; index < count; ++index) others.emplace_back(work_on, index);
  work_on(0);
}

}  // namespace drill
