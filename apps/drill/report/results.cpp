#include "report/results.hpp"

#include <algorithm>
#include <cmath>

#include "judge/verdicts.hpp"

namespace drill {
namespace {

Json seconds_or_null(std::optional<Nanos> time) { return time ? Json(to_seconds(*time)) : Json(); }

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

// The end of the first 200 ms in which both bytes and requests flow at 90% of the steady rate.
std::optional<Nanos> time_to_full_rate(const Observations& seen, Nanos back) {
  const std::vector<Sample>& samples = seen.samples;
  for (std::size_t i = 0; i + 2 < samples.size(); ++i) {
    const Rates rates(samples[i], samples[i + 2]);
    if (samples[i].time >= back && rates.mbit_per_s >= 0.9 * seen.steady.mbit_per_s &&
        rates.requests_per_s >= 0.9 * seen.steady.requests_per_s) {
      return samples[i + 2].time - back;
    }
  }
  return {};
}

Json describe_recovery(const Mark::Result& result, bool seamless) {
  const Histogram& resume = seamless ? result.stall : result.resume;
  return {{"waiting", result.waiting.load()},
          {"never_resumed", result.waiting - static_cast<std::int64_t>(result.resume.count())},
          {"resume_p50_s", to_seconds(resume.quantile(0.5))},
          {"resume_p999_s", to_seconds(resume.quantile(0.999))},
          {"resume_max_s", to_seconds(resume.max())},
          {"stall_p999_s", to_seconds(result.stall.quantile(0.999))},
          {"stall_max_s", to_seconds(result.stall.max())}};
}

void add_outage(Json& out, const Observations& seen, const Incident& incident) {
  const Mark& mark = *incident.mark;
  Json classes;
  for (std::size_t index = 0; index < seen.scenario.classes.size(); ++index) {
    classes[seen.scenario.classes[index].name] =
        describe_recovery(mark.classes.at(index), incident.seamless);
  }
  out["outage_s"] = to_seconds(mark.back - mark.began);
  for (const char* figure : {"resume_p999_s", "resume_max_s", "stall_p999_s", "stall_max_s"}) {
    for (const Json& recovery : classes) out[figure] = std::max(out[figure], recovery[figure]);
  }
  for (const char* figure : {"waiting", "never_resumed"}) {
    std::int64_t sum = 0;
    for (const Json& recovery : classes) sum += recovery[figure].get<std::int64_t>();
    out[figure] = sum;
  }
  out["all_spliced_s"] = seconds_or_null(incident.all_spliced);
  out["throughput_90_s"] = seconds_or_null(time_to_full_rate(seen, mark.back));
  out["classes"] = classes;
}

void add_incidents(Json& result, const Observations& seen) {
  result["faults"] = result["events"] = result["problems"] = Json::array();
  for (const Incident& incident : seen.incidents) {
    const std::string_view kind = name_of(incident.fault.kind);
    Json out{{"kind", kind}, {"at_s", to_seconds(incident.began - seen.board.start)}};
    if (incident.mark != nullptr && incident.mark->back != 0) {
      add_outage(out, seen, incident);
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
  for (const Verdict& verdict : judge(seen.scenario, seen.board, seen.wire)) {
    violations += verdict.violations;
    result["promises"].push_back({{"promise", verdict.promise},
                                  {"judged", verdict.judged},
                                  {"violations", verdict.violations},
                                  {"examples", verdict.examples}});
  }
  result["promise_violations"] = violations;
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
