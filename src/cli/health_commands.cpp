// `why`, `verify` and `drain`.
#include <map>
#include <thread>

#include "cli/commands.hpp"
#include "cli/moment.hpp"
#include "cli/show.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::cli {
namespace {

using daemon::fail;
using daemon::Millis;
using daemon::now;
using daemon::printable;
using daemon::to_text;
using namespace std::chrono_literals;

// While a host is watched, a problem that can pass may last this long, as a lone crash does.
constexpr Millis kPassingMs = 10'000;

Json request_since(const Options& options) {
  Json request = options.request;
  request["since"] = parse_moment(options.since, daemon::wall_clock());
  return request;
}

Json ask_for_verdict(const Json& request) {
  try {
    return ask(request);
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    const Json problem{
        {"service", ""}, {"kind", "no_daemon"}, {"text", error.what()}, {"final", false}};
    return {{"problems", Json::array({problem})}, {"notes", Json::array()}};
  }
}

// The first verdict that condemns the host, or else the first clean one after the watch.
Json watch_host(const Json& request, Millis length) {
  const Millis until = now() + length;
  for (Millis well_at = now();;) {
    const Millis asked_at = now();
    Json verdict = ask_for_verdict(request);
    const Json& problems = verdict["problems"];
    const bool is_final =
        std::ranges::any_of(problems, [](const Json& each) { return each["final"] == true; });
    if (problems.empty()) well_at = now();
    if (problems.empty() ? asked_at >= until : is_final || asked_at - well_at >= kPassingMs) {
      return verdict;
    }
    // A look counts the whole table, so it gets at most a fifth of a core.
    std::this_thread::sleep_for(std::clamp<Millis>(4 * (now() - asked_at), 500, 4000) * 1ms);
  }
}

void print_findings(const char* label, const Json& findings) {
  for (const Json& each : findings) {
    const std::string service = each["service"];
    fmt::print("{:9}{}{}\n", label, service.empty() ? "" : printable(service) + ": ",
               printable(each["text"].get<std::string>()));
  }
}

// Of the services that are being drained. Throws if none is.
std::uint64_t sessions_left(const Json& request) {
  std::optional<std::uint64_t> left;
  const Json status = ask({{"command", "status"}});
  for (const Json& service : status["services"]) {
    if (service["drain"].is_null()) continue;
    if (request.contains("service") && request["service"] != service["name"]) continue;
    left = left.value_or(0) + service["drain"]["left"].get<std::uint64_t>();
  }
  if (!left) fail("the drain was cancelled");
  return *left;
}

}  // namespace

void why(const Options& options) {
  const Json story = ask(request_since(options));
  if (options.json) return fmt::print("{}\n", to_text(story));
  print_story(story);
}

void verify(const Options& options) {
  const Json request = request_since(options);
  const Json verdict = options.watch == 0 ? ask_for_verdict(request)
                                          : watch_host(request, Millis{options.watch} * 1000);
  const bool is_well = verdict["problems"].empty();
  if (options.json) {
    fmt::print("{}\n", to_text(verdict));
  } else {
    print_findings("note", verdict["notes"]);
    print_findings("problem", verdict["problems"]);
    if (is_well) fmt::print("This host has been well since {}.\n", verdict.value("since", ""));
  }
  if (std::fflush(stdout) != 0) fail("cannot write the output");
  if (!is_well) fail("this host is not well");
}

void drain(const Options& options) {
  if (!options.request.contains("rate")) throw UsageError("give --rate, or --cancel");
  ask(options.request);
  if (options.request["rate"] == 0) return fmt::print("New sessions are accepted again.\n");
  std::uint64_t fewest = UINT64_MAX;
  for (Millis fell_at = now();; std::this_thread::sleep_for(1s)) {
    if (const std::uint64_t left = sessions_left(options.request); left < fewest) {
      fewest = left;
      fell_at = now();
      fmt::print("sessions left: {}\n", left);
      if (std::fflush(stdout) != 0) fail("cannot write the output");
      if (left == 0) return;
    } else if (now() - fell_at >= Millis{options.patience} * 1000) {
      fail(
          "{} sessions are left, and none has closed for {} s. The drain goes on: `holdfast "
          "sessions` lists them, and `holdfast reset` ends them",
          left, options.patience);
    }
  }
}

}  // namespace holdfast::cli
