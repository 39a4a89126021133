#include "run/run.hpp"

#include <algorithm>
#include <stdexcept>

#include "report/core_log.hpp"
#include "report/timeline.hpp"
#include "report/workers.hpp"
#include "run/faults.hpp"
#include "run/readings.hpp"
#include "run/site.hpp"
#include "run/soak.hpp"
#include "run/supervision.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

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

void await_the_fleets_start(const Part& part) {
  if (const Nanos late = now() - part.start; late > 0) {
    throw std::runtime_error(
        fmt::format("the sessions were open only {:.1f} s after --start", to_seconds(late)));
  }
  sleep_until(part.start);
}

Json play(Rig& rig, Faults& faults, FirstError& error) {
  const Scenario& scenario = rig.scenario;
  const Board& board = rig.board;
  rig.start_traffic();
  Timeline timeline(board);
  CoreLog cores(board.start, rig.cores);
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
  rig.end_traffic();
  const std::vector<Sample>& samples = timeline.finish();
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
  result["cores"] = cores.finish();
  add_links(result, rig);
  add_hosts(result, rig, faults.incidents());
  add_growth(result, holdings);
  return result;
}

Json play_hosts(Rig& rig, FirstError& error) {
  open_for_business(rig, error);
  if (rig.part.start != 0) await_the_fleets_start(rig.part);
  Faults faults(rig, error);
  Json result;
  error.catch_from([&] { result = play(rig, faults, error); });
  faults.finish();
  if (rig.liaison) rig.liaison->deliver(hosts_report(rig, faults.incidents(), result));
  return result;
}

}  // namespace

Json run_scenario(const Scenario& scenario, const System& system, const Part& part,
                  const std::filesystem::path& directory,
                  const std::filesystem::path& segment_log) {
  const Cores all = usable_cores();
  const CorePlan cores =
      part.is_whole() ? CorePlan::divide(all, scenario.gateway.spare_cores, scenario.gateway.cores)
                      : CorePlan{all, all, all};
  pin_to(cores.rig);
  FirstError error;
  Json result;
  // If another thread has failed, this one is only interrupted, and that one's error is the cause.
  error.catch_from([&] {
    Rig rig(scenario, system, part, cores, directory, segment_log, error);
    error.catch_from([&] { result = part.has_hosts() ? play_hosts(rig, error) : play_site(rig); });
  });
  error.throw_if_any();
  return result;
}

}  // namespace drill
