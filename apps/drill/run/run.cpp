#include "run/run.hpp"

#include <algorithm>
#include <stdexcept>

#include "report/console.hpp"
#include "rig/census.hpp"
#include "rig/sandbox.hpp"
#include "run/faults.hpp"
#include "run/growth.hpp"

namespace drill {
namespace {

// The readings at the end of the steady window must be over before the first fault strikes.
constexpr double kReadingSeconds = 0.05;

struct Reading {
  Sample sample;
  CoreTimes gateway_cores;
  CoreTimes rig_cores;
  double process_s = 0;
  TcpCounters gateway_tcp;
  TcpCounters terminal_tcp;
};

Reading take_reading(const Rig& rig, Nanos time) {
  sleep_until(time);
  Reading reading{Sample::of(rig.board), read_core_times(rig.stage.cores.gateway),
                  read_core_times(rig.stage.cores.rig)};
  for (const ProcessFacts& process : list_processes_in(*rig.network.host())) {
    reading.process_s += process.cpu_s;
  }
  reading.gateway_tcp = rig.network.gateway_counters();
  reading.terminal_tcp = rig.network.terminal_counters();
  return reading;
}

TcpCounters operator-(TcpCounters later, const TcpCounters& earlier) {
  for (const auto& [name, value] : earlier) later[name] -= value;
  return later;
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

std::vector<std::optional<Holdings>> soak(Rig& rig, Faults& faults) {
  std::vector<std::optional<Holdings>> readings;
  for (const std::vector<Fault>& step : draw_soak(rig.scenario)) {
    for (const Fault& fault : step) faults.start(fault);
    faults.finish();
    sleep_for(from_seconds(rig.scenario.soak.gap_s));
    // Faults back to back would add up to one long outage, which no promise covers.
    wait_until(now() + 10 * kSecond, [&] { return rig.board.total(&ClassTally::waiting) == 0; });
    readings.push_back(Holdings::of(rig));
  }
  return readings;
}

void add_growth(Json& result, const std::vector<std::optional<Holdings>>& attempts) {
  std::vector<Holdings> readings;
  for (const std::optional<Holdings>& attempt : attempts) {
    if (attempt) readings.push_back(*attempt);
  }
  if (const std::size_t missed = attempts.size() - readings.size(); missed != 0) {
    result["problems"].push_back(fmt::format("the daemon gave no status after {} steps", missed));
  }
  for (const auto& [resource, growth] : find_growth(readings)) {
    result["growth"][resource] = {
        {"early", growth.early}, {"late", growth.late}, {"grew", growth.grew}};
    if (growth.grew) {
      result["problems"].push_back(
          fmt::format("{} grew from {} to {}", resource, growth.early, growth.late));
    }
  }
}

void add_mishaps(Json& result, Rig& rig, const std::deque<Incident>& incidents) {
  constexpr std::size_t kMostExamples = 5;
  const Mishaps::Found found = rig.gateway.mishaps().found();
  result["gateway_exits"] = std::ranges::count(found.exits, Exit::Of::gateway, &Exit::of);
  result["worker_exits"] = std::ranges::count(found.exits, Exit::Of::worker, &Exit::of);
  std::vector<Exit> exits = unexplained(found.exits, incidents);
  exits.resize(std::min(exits.size(), kMostExamples));
  for (const Exit& exit : exits) {
    result["problems"].push_back(fmt::format("{} at {:.1f} s, and no fault explains it",
                                             exit.describe(),
                                             to_seconds(exit.time - rig.board.start)));
  }
  if (!found.damaged_records.empty()) result["problems"].push_back(found.damaged_records);
}

void add_bottleneck(Json& result, const DelayLine& line) {
  for (const bool from_gateway : {false, true}) {
    if (const Bottleneck* bottleneck = line.bottleneck(from_gateway)) {
      const auto [carried, dropped] = bottleneck->tally();
      result["bottleneck"][from_gateway ? "outbound" : "inbound"] = {{"carried", carried},
                                                                     {"dropped", dropped}};
    }
  }
}

void open_for_business(Rig& rig) {
  rig.boot();
  rig.gateway.start();
  if (!rig.gateway.await(kServing)) {
    throw std::runtime_error("the gateway did not start:\n" + rig.gateway.log().tail());
  }
  try {
    rig.terminals.connect();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}\n{}", error.what(), rig.gateway.log().tail()));
  }
}

Json play(Rig& rig, Faults& faults) {
  const Scenario& scenario = rig.scenario;
  const Board& board = rig.board;
  const double quiet_s = scenario.faults.empty() ? scenario.duration_s : scenario.faults[0].at_s;
  // All sessions open at once, and close at once, as real terminals would not.
  rig.line.set_narrow(true);
  rig.terminals.start(std::max(quiet_s - kReadingSeconds, 0.0));
  Timeline timeline(board, [&] { faults.supervise(); });
  const Reading from = take_reading(rig, board.steady_from);
  const Reading to = take_reading(rig, board.steady_until);
  for (const Fault& fault : scenario.faults) {
    sleep_until(board.start + from_seconds(fault.at_s));
    faults.start(fault);
  }
  sleep_until(board.start + from_seconds(scenario.duration_s));
  faults.finish();
  const auto holdings = soak(rig, faults);
  rig.line.set_narrow(false);
  announce(board, "every session makes a last request and closes");
  rig.terminals.finish();
  const std::vector<Sample>& samples = timeline.finish();
  rig.judge.finish();
  faults.supervise();
  faults.finish();

  Json result = describe_run({scenario,
                              board,
                              samples,
                              {from.sample, to.sample},
                              faults.incidents(),
                              &rig.judge.findings()});
  result["system"] = rig.stage.system.name;
  add_cpu(result, rig.stage.cores, from, to);
  result["tcp"] = {{"steady",
                    {{"gateway", to.gateway_tcp - from.gateway_tcp},
                     {"terminals", to.terminal_tcp - from.terminal_tcp}}},
                   {"total",
                    {{"gateway", rig.network.gateway_counters()},
                     {"terminals", rig.network.terminal_counters()}}}};
  result["rig"]["packets_dropped"] = rig.network.overflows();
  add_bottleneck(result, rig.line);
  add_mishaps(result, rig, faults.incidents());
  add_growth(result, holdings);
  result["logs"] = {{"gateway", rig.gateway.log().tail()}, {"daemon", rig.daemon.log().tail()}};
  return result;
}

}  // namespace

Json run_scenario(const Scenario& scenario, const System& system,
                  const std::filesystem::path& directory) {
  const CorePlan cores = CorePlan::make();
  pin_to(cores.rig);
  Rig rig(scenario, system, cores, directory);
  open_for_business(rig);
  Faults faults(rig);
  try {
    return play(rig, faults);
  } catch (const std::exception&) {
    interrupt();
    faults.finish();  // If a fault failed, its error is the cause.
    throw;
  }
}

}  // namespace drill
