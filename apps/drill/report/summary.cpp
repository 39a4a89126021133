#include "report/summary.hpp"

#include "report/console.hpp"

namespace drill {
namespace {

const fmt::text_style kBad = fmt::fg(fmt::terminal_color::red) | fmt::emphasis::bold;
const fmt::text_style kGood = fmt::fg(fmt::terminal_color::green);

double number(const Json& object, const char* key) { return object.at(key); }
std::string text(const Json& object, const char* key) { return object.at(key); }

void print_steady(const Json& result) {
  say(fmt::format("\n{}: {} sessions, {} lost, {} answered a last request", text(result, "system"),
                  with_commas(result["sessions"]), with_commas(result["sessions_lost"]),
                  with_commas(result["last_answers"])),
      fmt::emphasis::bold);
  say(fmt::format(
      "  {} Mbit/s, {} requests/s, latency p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms",
      with_commas(result["mbit_per_s"]), with_commas(result["requests_per_s"]),
      number(result, "latency_p50_ms"), number(result, "latency_p99_ms"),
      number(result, "latency_p999_ms")));
  if (!result.contains("cpu")) return;
  if (const double dropped = number(result["rig"], "packets_dropped"); dropped > 0) {
    say(fmt::format("  the rig could not keep up, and dropped {} packets", with_commas(dropped)),
        kBad);
  }
  const Json& cpu = result["cpu"];
  const bool disturbed =
      cpu["own_cores"] && number(cpu, "other_tasks") > 0.15 * number(cpu, "gateway_busy");
  say(fmt::format(
      "  gateway side: {:.2f} cores busy, {:.3f} CPU seconds per Gbit, {:.1f} MB/s to disk{}",
      number(cpu, "gateway_busy"), number(result, "cpu_seconds_per_gbit"),
      number(result, "disk_bytes_per_s") / 1e6,
      disturbed ? fmt::format(" ({:.2f} cores went to other tasks)", number(cpu, "other_tasks"))
                : ""));
}

void print_faults(const Json& faults) {
  if (faults.empty()) return;
  constexpr std::string_view kRow = "  {:<12}{:>10}{:>9}{:>14}{:>10}{:>10}{:>14}{:>10}{:>13}{:>10}";
  say("");
  say(fmt::format(kRow, "fault", "outage", "waiting", "resume p99.9", "floor", "worst",
                  "second reply", "backlog", "all spliced", "90% rate"));
  for (const Json& fault : faults) {
    const auto time = [&](const char* key, const char* unknown = "never") {
      return fault[key].is_null() ? unknown : fmt::format("{:.3f} s", number(fault, key));
    };
    say(fmt::format(kRow, text(fault, "kind"), time("outage_s"), with_commas(fault["waiting"]),
                    time("resume_p999_s"), time("floor_s"), time("resume_max_s"),
                    time("second_reply_p99_s"), time("backlog_p99_s", "-"),
                    time("all_spliced_s", "-"), time("throughput_90_s", "-")));
    if (!fault.contains("hosts")) continue;
    say(fmt::format("    half of the hosts resumed in {}, 90% in {}, and the last in {}",
                    time("hosts_half_s"), time("hosts_90_s"), time("hosts_last_s")));
  }
}

void print_verdicts(const Json& result) {
  say("");
  int promise = 0;
  for (const Json& verdict : result["promises"]) {
    const std::string head = fmt::format("  promise {}, {}: ", ++promise, text(verdict, "promise"));
    if (!verdict["judged"]) {
      say(head + "not judged in this run");
    } else if (verdict["violations"] == 0) {
      say(head + "held", kGood);
    } else {
      say(fmt::format("{}BROKEN for {} sessions", head, with_commas(verdict["violations"])), kBad);
    }
    const Json& examples = verdict["examples"];
    for (std::size_t i = 0; i < std::min<std::size_t>(examples.size(), 4); ++i) {
      say("      " + examples[i].get<std::string>());
    }
  }
  for (const Json& excuse : result["excuses"]) {
    if (excuse["used"] == 0) continue;
    say(fmt::format("  {} at {:.1f} s excuses {} losses, of {} at most: {}", text(excuse, "fault"),
                    number(excuse, "at_s"), with_commas(excuse["used"]),
                    with_commas(excuse["budget"]), text(excuse, "excuse")));
  }
  if (result.value("long_waits", 0) != 0) {
    say(fmt::format("  {} replies took over 3 s with no fault in progress, and one took {:.1f} s",
                    with_commas(result["long_waits"]), number(result, "longest_wait_s")),
        kBad);
  }
  for (const Json& problem : result["problems"]) say("  " + problem.get<std::string>(), kBad);
}

}  // namespace

void print_summary(const Json& result) {
  print_steady(result);
  print_faults(result["faults"]);
  print_verdicts(result);
}

void print_logs(const Json& result) {
  const Json logs = result.value("logs", Json::object());
  for (const auto& [program, tail] : logs.items()) {
    if (tail.get<std::string>().empty()) continue;
    say(fmt::format("\nThe end of the {}'s log:\n{}", program, tail.get<std::string>()));
  }
}

}  // namespace drill
