#include "run/readings.hpp"

#include <algorithm>

#include "waiting.hpp"

namespace drill {
namespace {

void add_bottleneck(Json& out, const std::function<Bottleneck::Tally(bool)>& tally_of) {
  for (const bool from_gateway : {false, true}) {
    const auto [carried, dropped] = tally_of(from_gateway);
    out["bottleneck"][from_gateway ? "outbound" : "inbound"] = {{"carried", carried},
                                                                {"dropped", dropped}};
  }
}

void add_bottlenecks(Json& out, const DelayLine::NarrowLinks& links) {
  if (links.empty()) return;
  add_bottleneck(out, [&](bool from_gateway) {
    Bottleneck::Tally sum;
    for (const auto& link : links) {
      const auto [carried, dropped] = link->way(from_gateway).tally();
      sum = {sum.carried + carried, sum.dropped + dropped};
    }
    return sum;
  });
}

}  // namespace

Reading take_reading(const Rig& rig, Nanos time) {
  sleep_until(time);
  Reading reading{Sample::of(rig.board), read_core_times(rig.cores.gateway),
                  read_core_times(rig.cores.rig)};
  for (const ProcessFacts& process : list_processes_in(rig.network.hosts())) {
    reading.process_s += process.cpu_s;
  }
  for (const Host& host : rig.hosts) reading.disk_bytes += host.watcher.disk().bytes_written;
  reading.gateway_tcp = rig.network.gateway_counters();
  reading.terminal_tcp = rig.network.terminal_counters();
  return reading;
}

// Whatever keeps the gateway's cores from idling is the gateway's cost. Where it has no cores of
// its own, only the time of its processes can be told apart.
void add_cpu(Json& result, const CorePlan& cores, const Reading& from, const Reading& to) {
  const double seconds = to_seconds(to.sample.time - from.sample.time);
  const auto busy = [&](const Cores& set, CoreTimes Reading::* times) {
    return static_cast<double>(set.size()) - ((to.*times).idle_s - (from.*times).idle_s) / seconds;
  };
  const double processes = (to.process_s - from.process_s) / seconds;
  const double tasks = (to.gateway_cores.task_s - from.gateway_cores.task_s) / seconds;
  const double gateway =
      cores.separate() ? busy(cores.gateway, &Reading::gateway_cores) : processes;
  const double gbit_per_s = Rates(from.sample, to.sample).mbit_per_s / 1000;
  result["cpu_seconds_per_gbit"] = gbit_per_s > 0 ? gateway / gbit_per_s : 0;
  result["cpu"] = {
      {"own_cores", cores.separate()},
      {"gateway_cores", cores.gateway.size()},
      {"gateway_busy", gateway},
      {"gateway_processes", processes},
      {"gateway_softirq", (to.gateway_cores.softirq_s - from.gateway_cores.softirq_s) / seconds},
      {"other_tasks", std::max(0.0, tasks - processes)},
      {"rig_cores", cores.rig.size()},
      {"rig_busy", busy(cores.rig, &Reading::rig_cores)}};
}

void add_disk(Json& result, const Reading& from, const Reading& to) {
  result["disk_bytes_per_s"] = static_cast<double>(to.disk_bytes - from.disk_bytes) /
                               to_seconds(to.sample.time - from.sample.time);
}

void add_tcp(Json& result, const Network& network, const Reading& from, const Reading& to) {
  result["tcp"] = {
      {"steady",
       {{"gateway", difference(to.gateway_tcp, from.gateway_tcp)},
        {"terminals", difference(to.terminal_tcp, from.terminal_tcp)}}},
      {"total",
       {{"gateway", network.gateway_counters()}, {"terminals", network.terminal_counters()}}}};
}

void add_links(Json& result, const Rig& rig) {
  result["rig"]["packets_dropped"] = rig.network.overflows();
  add_bottlenecks(result, rig.line.shared());
  if (const FarBottleneck* far = rig.line.far()) {
    add_bottleneck(result, [&](bool from_gateway) { return far->tally(from_gateway); });
    result["rig"]["link_answer_p50_ms"] = to_millis(far->answer_times().quantile(0.5));
    result["rig"]["link_answer_p99_ms"] = to_millis(far->answer_times().quantile(0.99));
  }
  for (std::size_t index = 0; index < rig.scenario.classes.size(); ++index) {
    add_bottlenecks(result["classes"][rig.scenario.classes[index].name], rig.line.branches(index));
  }
}

}  // namespace drill
