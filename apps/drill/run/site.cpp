#include "run/site.hpp"

#include "report/core_log.hpp"
#include "report/timeline.hpp"
#include "run/readings.hpp"

namespace drill {
namespace {

std::deque<Incident> read_incidents(const Rig& rig, const Json& told) {
  std::deque<Incident> incidents;
  for (const Json& each : told) {
    const auto time = [&](const char* key) { return rig.liaison->to_own(each.at(key)); };
    Incident& incident =
        incidents.emplace_back(Incident{.fault = rig.scenario.faults.at(incidents.size()),
                                        .began = time("began"),
                                        .ended = time("ended"),
                                        .seamless = each.at("seamless"),
                                        .replaced = time("replaced")});
    if (each.contains("mark")) incident.mark = &rig.board.marks.at(each["mark"]);
    if (each.contains("all_spliced")) incident.all_spliced = each["all_spliced"].get<Nanos>();
  }
  return incidents;
}

// Only the host sees the syncs, and so only it can judge promise 1.
void add_hosts_findings(Json& result, const Json& host) {
  result["promises"][0] = host.at("promises").at(0);
  result["promise_violations"] = result["promise_violations"].get<std::int64_t>() +
                                 result["promises"][0].at("violations").get<std::int64_t>();
  for (const Json& problem : host.at("problems")) result["problems"].push_back(problem);
  for (const char* key : {"system", "hosts", "cpu_seconds_per_gbit", "cpu", "disk_bytes_per_s",
                          "gateway_exits", "worker_exits", "logs"}) {
    result[key] = host.at(key);
  }
  for (const char* period : {"steady", "total"}) {
    result["tcp"][period]["gateway"] = host.at("tcp").at(period).at("gateway");
  }
  result["cores"]["gateway"] = host.at("cores").at("gateway");
  Json& rig = result["rig"];
  rig["acks_checked"] = host.at("rig").at("acks_checked");
  rig["packets_dropped"] = rig["packets_dropped"].get<std::int64_t>() +
                           host.at("rig").at("packets_dropped").get<std::int64_t>();
  for (std::size_t index = 0; index < result["faults"].size(); ++index) {
    result["faults"][index]["workers"] = host.at("faults").at(index).at("workers");
  }
}

// Quantiles cannot be added up, so the fleet's are taken from these.
void add_times(Json& result, const Rig& rig, const std::deque<Incident>& incidents) {
  auto fault = result["faults"].begin();
  for (const Incident& incident : incidents) {
    if (incident.mark == nullptr || incident.mark->back == 0) continue;
    (*fault)["number"] = incident.fault.number;
    for (std::size_t index = 0; index < rig.scenario.classes.size(); ++index) {
      const Mark::Result& seen = incident.mark->classes.at(index);
      (*fault)["classes"][rig.scenario.classes[index].name]["times"] = {
          {"resume", (incident.seamless ? seen.stall : seen.resume).in_seconds()},
          {"second_reply", seen.second_reply.in_seconds()},
          {"backlog", seen.backlog.in_seconds()}};
    }
    ++fault;
  }
}

}  // namespace

Json hosts_report(const Rig& rig, const std::deque<Incident>& incidents, Json result) {
  Json report{{"result", std::move(result)}, {"incidents", Json::array()}};
  for (const Incident& incident : incidents) {
    Json each{{"began", incident.began},
              {"ended", incident.ended},
              {"seamless", incident.seamless},
              {"replaced", incident.replaced}};
    if (incident.mark != nullptr) each["mark"] = incident.mark - rig.board.marks.data();
    if (incident.all_spliced) each["all_spliced"] = *incident.all_spliced;
    report["incidents"].push_back(each);
  }
  return report;
}

Json play_site(Rig& rig) {
  rig.liaison->await_start();
  rig.start_traffic();
  Timeline timeline(rig.board);
  CoreLog cores(rig.board.start, rig.cores);
  const Reading from = take_reading(rig, rig.board.steady_from);
  const Reading to = take_reading(rig, rig.board.steady_until);
  rig.liaison->await_stop();
  rig.end_traffic();
  const std::vector<Sample>& samples = timeline.finish();
  const Json report = rig.liaison->await_report();
  const std::deque<Incident> incidents = read_incidents(rig, report.at("incidents"));

  Json result = describe_run({rig.scenario,
                              rig.board,
                              samples,
                              {from.sample, to.sample},
                              incidents,
                              &rig.judge.findings()});
  result["host"] = rig.part.index;
  result["cores"] = cores.finish();
  add_tcp(result, rig.network, from, to);
  add_links(result, rig);
  add_hosts_findings(result, report.at("result"));
  add_times(result, rig, incidents);
  return result;
}

}  // namespace drill
