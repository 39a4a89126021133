#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <stdexcept>

#include "base/check.hpp"
#include "base/descriptors.hpp"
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

  std::string connect;
  bool reconnect = false;
  std::vector<std::string> sources;
  std::vector<std::pair<double, double>> outages;
};

void add_common_options(CLI::App& command, Options& options) {
  command.add_option("scenario", options.scenario, "The scenario file")->required();
  command.add_option("--json", options.json, "Write the results to this file");
  command.add_option("--plot", options.plot, "Draw the timeline in this SVG file");
  command.add_option("--seed", options.seed, "Use this seed instead of the scenario's");
  auto* factor = command.add_option("--scale", options.scale, "Multiply sessions and workers")
                     ->check(CLI::Range(1e-6, 16.0));
  command.add_flag("--fit", options.fit, "Scale down to what this machine carries")
      ->excludes(factor);
}

void add_run_options(CLI::App& command, Options& options) {
  add_common_options(command, options);
  const CLI::IsMember systems({"holdfast", "plain", "proxy", "keeper", "tcpr-style"});
  command.add_option("--against", options.against, "Also run this rival; may be repeated")
      ->check(systems)
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--system", options.system, "Judge this instead of Holdfast")->check(systems);
  command.add_option("--bin", options.bin, "Take the programs that are judged from here")
      ->check(CLI::ExistingDirectory);
  command.add_option("--gateway", options.gateway, "Judge this build of the gateway")
      ->check(CLI::ExistingFile);
  command.add_option("--dir", options.directory, "Where the store and logs go")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--keep", options.keep, "Leave the store and logs there");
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

int run(const Options& options) {
  const Scenario scenario = prepare(options);
  if (geteuid() != 0) throw std::runtime_error("this needs root, to make network namespaces");
  std::vector<System> systems{
      System::named(options.system, std::filesystem::canonical(options.bin), scenario)};
  if (!options.gateway.empty()) systems[0].gateway = std::filesystem::absolute(options.gateway);
  for (const std::string& rival : options.against) {
    systems.push_back(System::named(rival, own_directory(), scenario));
  }
  empty_outputs(options);
  std::vector<Json> runs;
  for (const System& system : systems) {
    introduce(scenario, system.name);
    runs.push_back(
        Json::parse(run_in_sandbox(options.directory, options.keep, [&](const auto& directory) {
          if (options.keep) say("The store and logs stay in " + directory.string());
          return to_text(run_scenario(scenario, system, directory));
        })));
  }
  return conclude(options, runs);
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
  CLI::App* run = app.add_subcommand("run", "Run a scenario in network namespaces of its own");
  drill::add_run_options(*run, options);
  drill::add_terminals_options(
      *app.add_subcommand("terminals", "Run a scenario's traffic against any address"), options);
  app.require_subcommand(1);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : drill::kCouldNotRun;
  }
  return run->parsed() ? drill::run(options) : drill::terminals(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "holdfast-drill: %s\n", error.what());
  return drill::kCouldNotRun;
}
