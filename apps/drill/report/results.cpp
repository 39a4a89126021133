#include "report/results.hpp"

#include <algorithm>
#include <cmath>

#include "judge/long_waits.hpp"
#include "judge/verdicts.hpp"
#include "report/recovery.hpp"

namespace drill {
namespace {

void add_latency(Json& out, const Histogram& latency, std::int64_t cut_short) {
  out["latency_p50_ms"] = to_millis(latency.quantile(0.5));
  out["latency_p99_ms"] = to_millis(latency.quantile(0.99));
  out["latency_p999_ms"] = to_millis(latency.quantile(0.999));
  out["latency_samples"] = latency.count();
  out["latency_cut_short"] = cut_short;
}

Json describe_class(const TrafficClass& traffic, const Board& board, const ClassTally& tally) {
  Json out{
      {"sessions", traffic.count},
      {"connections", tally.connections.load()},
      {"connect_max_s", to_seconds(tally.connect.max())},
      {"requests", tally.replies.load()},
      {"pushes", tally.pushes.load()},
      {"bytes_in", tally.bytes_in.load()},
      {"bytes_out", tally.bytes_out.load()},
      {"last_answers", tally.last_answers.load()},
      {"last_reset_s",
       tally.last_reset_at == 0 ? Json() : Json(to_seconds(tally.last_reset_at - board.start))}};
  add_latency(out, tally.latency, tally.cut_short);
  for (std::size_t how = 0; how < kEndingNames.size(); ++how) {
    out["endings"][std::string(kEndingNames.at(how))] = tally.endings.at(how).count();
  }
  return out;
}

void add_incidents(Json& result, const Observations& seen) {
  result["faults"] = result["events"] = result["problems"] = Json::array();
  for (const Incident& incident : seen.incidents) {
    const std::string_view kind = name_of(incident.fault.kind);
    Json out{{"kind", kind}, {"at_s", to_seconds(incident.began - seen.board.start)}};
    if (incident.mark != nullptr && incident.mark->back != 0) {
      add_recovery(out, seen, incident);
      result["faults"].push_back(out);
    } else {
      out["for_s"] = to_seconds(incident.ended - incident.began);
      result["events"].push_back(out);
    }
    if (!incident.problem.empty()) {
      result["problems"].push_back(
          fmt::format("{} at {:.1f} s: {}", kind, out["at_s"].get<double>(), incident.problem));
    }
  }
}

void add_verdicts(Json& result, const Observations& seen) {
  std::int64_t violations = 0;
  Excuses excuses(seen.scenario, seen.incidents, seen.wire);
  for (const Verdict& verdict : judge(seen.scenario, seen.board, seen.wire, excuses)) {
    violations += verdict.violations;
    result["promises"].push_back({{"promise", verdict.promise},
                                  {"judged", verdict.judged},
                                  {"violations", verdict.violations},
                                  {"examples", verdict.examples}});
  }
  result["promise_violations"] = violations;
  result["excuses"] = Json::array();
  for (const Excuse& excuse : excuses.all()) {
    result["excuses"].push_back({{"fault", name_of(excuse.incident->fault.kind)},
                                 {"at_s", to_seconds(excuse.incident->began - seen.board.start)},
                                 {"excuse", excuse.name},
                                 {"used", excuse.used},
                                 {"budget", excuse.budget}});
  }
}

void add_long_waits(Json& result, const Observations& seen) {
  const Board& board = seen.board;
  const LongWaits found =
      find_long_waits(seen.scenario, seen.incidents, board.start, board.waits.listed());
  result["long_waits"] = found.count;
  result["longest_wait_s"] = to_seconds(found.longest);
  if (found.longest <= LongWaits::kIntolerable) return;
  result["problems"].push_back(
      fmt::format("{} waited {:.1f} s with no fault in progress, for its reply at {:.1f} s",
                  name_of(found.worst.flow, seen.scenario), to_seconds(found.longest),
                  to_seconds(found.worst.ended - board.start)));
}

Json describe_timeline(const Observations& seen) {
  Json columns;
  for (std::size_t i = 1; i < seen.samples.size(); ++i) {
    const Sample& sample = seen.samples[i];
    const Rates rates(seen.samples[i - 1], sample);
    columns["t_s"].push_back(std::round(to_millis(sample.time - seen.board.start)) / 1000);
    columns["mbit_per_s"].push_back(std::round(rates.mbit_per_s * 100) / 100);
    columns["requests_per_s"].push_back(std::lround(rates.requests_per_s));
    columns["open"].push_back(sample.open);
    columns["waiting"].push_back(sample.waiting);
  }
  return columns;
}

}  // namespace

Json describe_run(const Observations& seen) {
  const Board& board = seen.board;
  Json result{{"scenario", seen.scenario.name},
              {"system", ""},
              {"seed", seen.scenario.seed},
              {"started_unix_s", to_seconds(board.start + now(CLOCK_REALTIME) - now())},
              {"sessions", seen.scenario.sessions()},
              {"sessions_lost", board.lost()},
              {"last_answers", board.total(&ClassTally::last_answers)},
              {"last_request_s", to_seconds(board.stop - board.start)},
              {"promise_violations", 0},
              {"mbit_per_s", seen.steady.mbit_per_s},
              {"inbound_mbit_per_s", seen.steady.inbound_mbit_per_s},
              {"requests_per_s", seen.steady.requests_per_s}};
  if (seen.scenario.relays()) result["payments"] = board.payments.load();
  Histogram latency;
  std::int64_t cut_short = 0;
  Histogram lag;
  Json classes;
  for (std::size_t index = 0; index < seen.scenario.classes.size(); ++index) {
    const TrafficClass& traffic = seen.scenario.classes[index];
    const ClassTally& tally = board.classes.at(index);
    classes[traffic.name] = describe_class(traffic, board, tally);
    lag.add_all(tally.lag);
    if (traffic.bulk || traffic.read_bytes_per_s != 0) continue;
    latency.add_all(tally.latency);
    cut_short += tally.cut_short;
  }
  add_latency(result, latency, cut_short);
  add_verdicts(result, seen);
  add_incidents(result, seen);
  result["classes"] = classes;
  result["rig"]["timer_lag_p99_ms"] = to_millis(lag.quantile(0.99));
  if (seen.wire != nullptr) {
    add_long_waits(result, seen);  // Elsewhere the drill knows neither the link nor every fault.
    result["rig"]["acks_checked"] = seen.wire->segments_checked.load();
    if (seen.wire->segments_checked == 0) {
      result["problems"].push_back("the router saw no acknowledgment to judge");
    }
  }
  result["timeline"] = describe_timeline(seen);
  return result;
}

bool passed(const Json& result) {
  return result.at("promise_violations") == 0 && result.at("problems").empty();
}

std::string to_text(const Json& result) {
  return result.dump(1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace drill
