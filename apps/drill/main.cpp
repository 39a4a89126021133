#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <stdexcept>

#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "link/far_bottleneck.hpp"
#include "report/console.hpp"
#include "report/plot.hpp"
#include "report/summary.hpp"
#include "rig/programs.hpp"
#include "rig/sandbox.hpp"
#include "run/remote.hpp"
#include "run/run.hpp"

namespace drill {
namespace {

constexpr int kBroken = 1;
constexpr int kCouldNotRun = 2;

struct Options {
  std::string scenario;
  std::string json;
  std::string plot;
  std::optional<std::uint64_t> seed;
  double scale = 1;
  bool fit = false;

  std::string system = "holdfast";
  std::vector<std::string> against;
  std::string bin = own_directory();
  std::string gateway;
  std::string directory = "/var/tmp";
  bool keep = false;
  std::string segments;

  std::uint32_t index = 0;
  std::string listen;
  std::string link;
  double start = 0;

  std::string connect;
  bool reconnect = false;
  std::vector<std::string> sources;
  std::vector<std::pair<double, double>> outages;
};

CLI::Option* add_scenario_options(CLI::App& command, Options& options) {
  command.add_option("scenario", options.scenario, "The scenario file")->required();
  return command.add_option("--scale", options.scale, "Multiply sessions and workers")
      ->check(CLI::Range(1e-6, 16.0));
}

void add_result_options(CLI::App& command, Options& options) {
  command.add_option("--json", options.json, "Write the results to this file");
  command.add_option("--plot", options.plot, "Draw the timeline in this SVG file");
  command.add_option("--seed", options.seed, "Use this seed instead of the scenario's");
}

void add_common_options(CLI::App& command, Options& options) {
  CLI::Option* factor = add_scenario_options(command, options);
  add_result_options(command, options);
  command.add_flag("--fit", options.fit, "Scale down to what this machine carries")
      ->excludes(factor);
}

void add_program_options(CLI::App& command, Options& options) {
  command.add_option("--bin", options.bin, "Take the programs that are judged from here")
      ->check(CLI::ExistingDirectory);
  command.add_option("--gateway", options.gateway, "Judge this build of the gateway")
      ->check(CLI::ExistingFile);
  command.add_option("--dir", options.directory, "Where the store and logs go")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--keep", options.keep, "Leave the store and logs there");
}

void add_segments_option(CLI::App& command, Options& options) {
  command.add_option("--segments", options.segments, "Write a line for each segment to this file");
}

void add_run_options(CLI::App& command, Options& options) {
  add_common_options(command, options);
  const CLI::IsMember systems({"holdfast", "plain", "proxy", "keeper", "tcpr-style"});
  command.add_option("--against", options.against, "Also run this rival; may be repeated")
      ->check(systems)
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--system", options.system, "Judge this instead of Holdfast")->check(systems);
  add_program_options(command, options);
  add_segments_option(command, options);
}

void add_terminals_options(CLI::App& command, Options& options) {
  add_common_options(command, options);
  command.add_option("--connect", options.connect, "The gateway's ADDR:PORT")->required();
  command.add_flag("--reconnect", options.reconnect, "Connect again after a loss, as for a rival");
  command.add_option("--source", options.sources, "A local address to use; may be repeated")
      ->allow_extra_args(false);
  command
      .add_option("--outage", options.outages,
                  "When the gateway will die and return, in Unix seconds; may be repeated")
      ->allow_extra_args(false);
}

void add_host_options(CLI::App& command, Options& options) {
  add_scenario_options(command, options);
  add_program_options(command, options);
  command.add_option("--index", options.index, "Which of the scenario's hosts, from 0");
  command.add_option("--listen", options.listen, "The ADDR:PORT for its site")->required();
  command.add_option("--start", options.start, "When all hosts begin, in Unix seconds");
}

void add_site_options(CLI::App& command, Options& options) {
  add_scenario_options(command, options);
  add_result_options(command, options);
  add_segments_option(command, options);
  command.add_option("--index", options.index, "Which host's terminals, from 0");
  command.add_option("--host", options.connect, "That host's ADDR:PORT")->required();
  command.add_option("--link", options.link, "The shared bottleneck's ADDR:PORT");
}

void add_link_options(CLI::App& command, Options& options) {
  add_scenario_options(command, options);
  command.add_option("--listen", options.listen, "The ADDR:PORT for the sites")->required();
}

Scenario prepare(const Options& options) {
  Scenario scenario = load_scenario(options.scenario);
  scenario.seed = options.seed.value_or(scenario.seed);
  const auto memory = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  scale(scenario,
        options.fit ? factor_that_fits(scenario, usable_cores().size(), memory) : options.scale);
  holdfast::use_hard_descriptor_limit();
  return scenario;
}

void introduce(const Scenario& scenario, const std::string& system) {
  say(fmt::format("{} on {}: {} sessions, seed {}", scenario.name, system,
                  with_commas(static_cast<double>(scenario.sessions())), scenario.seed),
      fmt::emphasis::bold);
}

void write_file(const std::string& file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush))
    throw std::runtime_error("cannot write " + file);
}

// Call it once the run is sure to begin. A bad path then shows at once, and a run that breaks off
// leaves no older results to be taken for its own.
void empty_outputs(const Options& options) {
  for (const std::string& file : {options.json, options.plot}) {
    if (!file.empty()) write_file(file, "");
  }
}

// The first run is the one that is judged.
int conclude(const Options& options, const std::vector<Json>& runs) {
  Json result = runs.front();
  if (runs.size() > 1) result["rival"] = runs[1];
  if (runs.size() > 2) result["rivals"] = std::vector(runs.begin() + 1, runs.end());
  if (!passed(result)) print_logs(result);
  for (const Json& run : runs) print_summary(run);
  if (!options.json.empty()) write_file(options.json, to_text(result) + '\n');
  if (!options.plot.empty()) write_file(options.plot, plot(runs));
  return passed(result) ? 0 : kBroken;
}

void require_root() {
  if (geteuid() != 0) throw std::runtime_error("this needs root, to make network namespaces");
}

System judged_system(const Options& options, const Scenario& scenario) {
  System system = System::named(options.system, std::filesystem::canonical(options.bin), scenario);
  if (!options.gateway.empty()) system.gateway = std::filesystem::absolute(options.gateway);
  return system;
}

Json play(const Options& options, const Scenario& scenario, const System& system, const Part& part,
          const std::string& segments) {
  introduce(scenario, system.name);
  return Json::parse(run_in_sandbox(options.directory, options.keep, [&](const auto& directory) {
    if (options.keep) say("The store and logs stay in " + directory.string());
    return to_text(run_scenario(scenario, system, part, directory, segments));
  }));
}

int run(const Options& options) {
  const Scenario scenario = prepare(options);
  require_root();
  std::vector<System> systems{judged_system(options, scenario)};
  for (const std::string& rival : options.against) {
    systems.push_back(System::named(rival, own_directory(), scenario));
  }
  empty_outputs(options);
  std::vector<Json> runs;
  runs.reserve(systems.size());
  for (const System& system : systems) {
    runs.push_back(play(options, scenario, system, {}, runs.empty() ? options.segments : ""));
  }
  return conclude(options, runs);
}

int host(const Options& options) {
  const Scenario scenario = share_of(options.index, prepare(options));
  require_root();
  const System system = judged_system(options, scenario);
  const Listener listener(holdfast::Address::parse(options.listen));
  Part part{Part::Role::host, options.index, [&] { return listener.accept(); }};
  if (options.start != 0) part.start = from_seconds(options.start) - now(CLOCK_REALTIME) + now();
  play(options, scenario, system, part, "");
  say("The site has the results.");
  return 0;
}

int site(const Options& options) {
  const Scenario scenario = share_of(options.index, prepare(options));
  require_root();
  if (scenario.bottleneck.has_value() == options.link.empty()) {
    throw std::runtime_error("give --link if the scenario has a bottleneck, and only then");
  }
  const auto address = holdfast::Address::parse(options.connect);
  Part part{Part::Role::site, options.index, [&] { return Channel::dial(address); }};
  if (scenario.bottleneck) part.link = holdfast::Address::parse(options.link);
  empty_outputs(options);
  return conclude(options, {play(options, scenario, {.name = "holdfast"}, part, options.segments)});
}

int link(const Options& options) {
  const Scenario scenario = prepare(options);
  if (!scenario.bottleneck) throw std::runtime_error("the scenario has no bottleneck");
  NarrowLink queues(*scenario.bottleneck);
  const Listener listener(holdfast::Address::parse(options.listen));
  std::vector<Channel> sites;
  while (sites.size() < scenario.hosts) sites.push_back(listener.accept());
  serve_bottleneck(queues, std::move(sites));
  return 0;
}

int terminals(const Options& options) {
  Scenario scenario = prepare(options);
  scenario.hosts = 1;
  Remote remote{.gateway = holdfast::Address::parse(options.connect),
                .outages = options.outages,
                .reconnect = options.reconnect};
  if (scenario.relays()) throw std::runtime_error("terminals on their own have no upstream");
  for (const std::string& source : options.sources) {
    const bool ipv6 = source.find(':') != std::string::npos;
    remote.sources.push_back(holdfast::Address::parse((ipv6 ? '[' + source + ']' : source) + ":0"));
  }
  double previous = 0;
  for (const auto& [from, until] : remote.outages) {
    if (from < previous || until < from)
      throw std::runtime_error("the times of --outage must rise");
    previous = until;
  }
  empty_outputs(options);
  introduce(scenario, options.connect);
  say("The scenario's faults, links and sysctls are left to you.");
  return conclude(options, {run_terminals(scenario, remote)});
}

}  // namespace
}  // namespace drill

int main(int argc, char** argv) try {
  CLI::App app("Puts a gateway through load and faults, and checks Holdfast's four promises.");
  drill::Options options;
  std::function<int(const drill::Options&)> chosen;
  const auto add = [&](const char* name, const char* help, auto add_options, auto work) {
    CLI::App* command = app.add_subcommand(name, help);
    add_options(*command, options);
    command->callback([&, work] { chosen = work; });
  };
  add("run", "Run a scenario in network namespaces of its own", drill::add_run_options, drill::run);
  add("terminals", "Run a scenario's traffic against any address", drill::add_terminals_options,
      drill::terminals);
  add("host", "Run one of a scenario's hosts, with its faults", drill::add_host_options,
      drill::host);
  add("site", "Run one host's terminals, and judge both", drill::add_site_options, drill::site);
  add("link", "Keep the bottleneck that all sites share", drill::add_link_options, drill::link);
  app.require_subcommand(1);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : drill::kCouldNotRun;
  }
  return chosen(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "holdfast-drill: %s\n", error.what());
  return drill::kCouldNotRun;
}
