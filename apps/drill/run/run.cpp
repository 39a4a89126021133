#include "run/run.hpp"

#include <algorithm>
#include <stdexcept>

#include "report/live_view.hpp"
#include "report/timeline.hpp"
#include "report/workers.hpp"
#include "run/faults.hpp"
#include "run/readings.hpp"
#include "run/soak.hpp"
#include "run/supervision.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

// The readings at the end of the steady window must be over before the first fault strikes.
constexpr double kReadingSeconds = 0.05;

// A host's programs answer only to the faults that struck it.
void add_mishaps(Json& result, Host& host, Nanos start, std::deque<Incident> incidents) {
  constexpr std::size_t kMostExamples = 5;
  std::erase_if(incidents,
                [&](const Incident& each) { return host.stage.host >= each.fault.hosts; });
  const Mishaps::Found found = host.gateway.mishaps().found();
  const auto count = [&](const char* key, Exit::Of of) {
    result[key] = result.value(key, 0) + std::ranges::count(found.exits, of, &Exit::of);
  };
  count("gateway_exits", Exit::Of::gateway);
  count("worker_exits", Exit::Of::worker);
  std::vector<Exit> exits = unexplained(found.exits, incidents);
  exits.resize(std::min(exits.size(), kMostExamples));
  const auto complain = [&](std::string_view text) {
    result["problems"].push_back(host.about(text));
  };
  for (const Exit& exit : exits) {
    complain(fmt::format("{} at {:.1f} s, and no fault explains it", exit.describe(),
                         to_seconds(exit.time - start)));
  }
  if (!found.damaged_records.empty()) complain(found.damaged_records);
  const bool restored = std::ranges::any_of(
      incidents, [](const Incident& each) { return each.fault.store == StoreOnReturn::old_copy; });
  if (found.lost_records.size() > (restored ? found.lacked_records : 0)) {
    complain(fmt::format("{} records are lost, more than a restore explains",
                         found.lost_records.size()));
  }
}

// The logs are those of the first host that had a mishap, or else of the first of all.
void add_hosts(Json& result, Rig& rig, const std::deque<Incident>& incidents) {
  const Host* troubled = nullptr;
  std::string gateway_logs;
  for (Host& host : rig.hosts) {
    const std::size_t problems = result["problems"].size();
    add_mishaps(result, host, rig.board.start, incidents);
    if (troubled == nullptr && result["problems"].size() > problems) troubled = &host;
    gateway_logs += host.gateway.log().since(0);
  }
  add_workers(result, gateway_logs, rig.board.start);
  const Host& shown = troubled != nullptr ? *troubled : rig.hosts.front();
  result["hosts"] = rig.hosts.size();
  result["logs"] = {{"gateway", shown.gateway.log().tail()}, {"daemon", shown.daemon.log().tail()}};
}

void add_bottleneck(Json& out, const DelayLine::NarrowLinks& links) {
  if (links.empty()) return;
  for (const bool from_gateway : {false, true}) {
    Bottleneck::Tally sum;
    for (const auto& link : links) {
      const auto [carried, dropped] = link->way(from_gateway).tally();
      sum = {sum.carried + carried, sum.dropped + dropped};
    }
    out["bottleneck"][from_gateway ? "outbound" : "inbound"] = {{"carried", sum.carried},
                                                                {"dropped", sum.dropped}};
  }
}

void open_for_business(Rig& rig, FirstError& error) {
  rig.on_hosts(rig.scenario.hosts, error, [](Host& host) {
    host.boot();
    host.gateway.start();
    if (!host.gateway.await(kServing)) {
      throw std::runtime_error(
          host.about("the gateway did not start:\n" + host.gateway.log().tail()));
    }
  });
  error.throw_if_any();
  try {
    rig.terminals.connect();
  } catch (const std::runtime_error& failure) {
    throw std::runtime_error(
        fmt::format("{}\n{}", failure.what(), rig.hosts[0].gateway.log().tail()));
  }
}

Json play(Rig& rig, Faults& faults, FirstError& error) {
  const Scenario& scenario = rig.scenario;
  const Board& board = rig.board;
  const double quiet_s = scenario.faults.empty() ? scenario.duration_s : scenario.faults[0].at_s;
  // All sessions open at once, and close at once, as real terminals would not.
  rig.line.set_narrow(true);
  rig.terminals.start(std::max(quiet_s - kReadingSeconds, 0.0));
  Timeline timeline(board);
  Supervision supervision(rig, error);
  const Reading from = take_reading(rig, board.steady_from);
  const Reading to = take_reading(rig, board.steady_until);
  for (const Fault& fault : scenario.faults) {
    sleep_until(board.start + from_seconds(fault.at_s));
    faults.start(fault);
  }
  sleep_until(board.start + from_seconds(scenario.duration_s));
  faults.finish();
  const SoakReadings holdings = soak(rig, faults);
  rig.line.set_narrow(false);
  announce(board, "every session makes a last request and closes");
  rig.terminals.finish();
  const std::vector<Sample>& samples = timeline.finish();
  rig.upstream = {};
  rig.judge.finish();
  supervision.finish();

  Json result = describe_run({scenario,
                              board,
                              samples,
                              {from.sample, to.sample},
                              faults.incidents(),
                              &rig.judge.findings()});
  result["system"] = rig.system.name;
  add_cpu(result, rig.cores, from, to);
  add_disk(result, from, to);
  add_tcp(result, rig.network, from, to);
  result["rig"]["packets_dropped"] = rig.network.overflows();
  add_bottleneck(result, rig.line.shared());
  for (std::size_t index = 0; index < scenario.classes.size(); ++index) {
    add_bottleneck(result["classes"][scenario.classes[index].name], rig.line.branches(index));
  }
  add_hosts(result, rig, faults.incidents());
  add_growth(result, holdings);
  return result;
}

}  // namespace

Json run_scenario(const Scenario& scenario, const System& system,
                  const std::filesystem::path& directory) {
  const CorePlan cores =
      CorePlan::divide(usable_cores(), scenario.gateway.spare_cores, scenario.gateway.cores);
  pin_to(cores.rig);
  Rig rig(scenario, system, cores, directory);
  FirstError error;
  open_for_business(rig, error);
  Faults faults(rig, error);
  try {
    return play(rig, faults, error);
  } catch (const std::exception&) {
    interrupt();
    faults.finish();  // If another thread failed, its error is the cause.
    throw;
  }
}

}  // namespace drill
