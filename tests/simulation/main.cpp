// Runs schedules, and prints the seed of each kind of failure. See README.md.
#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "batch.hpp"

namespace holdfast::simulation {
namespace {

constexpr std::uint64_t kSeedsForShrinking = 2000;

// Returns whether all went well. Budgets apply only to drawn scenarios.
bool report(const Batch& batch, const Tally& tally) {
  bool is_good = tally.failures.empty();
  fmt::print("{} schedules from seed {}: {} faults, {} tables lost\n", batch.schedules, batch.first,
             tally.faults, tally.tables_lost);
  for (std::size_t i = 0; i < kBudgets.size(); ++i) {
    const auto count = static_cast<double>(tally.endings.at(i));
    const double budget = kBudgets.at(i).per_million * 1e-6 * static_cast<double>(batch.schedules);
    const bool is_over = !batch.scenario && count > budget + 4 * std::sqrt(budget) + 2;
    const std::string_view bug = kBudgets.at(i).open_bug;
    if (count != 0)
      fmt::print("{:>10} {}{}{}{}\n", count, kBudgets.at(i).name, bug.empty() ? "" : ": open bug ",
                 bug, is_over ? ": FAILED, over budget" : "");
    is_good = is_good && !is_over;
  }
  for (const auto& [_, failures] : tally.failures) {
    fmt::print("FAILED {} times, replay with --seed {}: {}\n", failures.count, failures.seed,
               failures.message);
  }
  return is_good;
}

bool replay(Batch batch, bool shrinks) {
  if (!batch.scenario) batch.scenario = Scenario::draw(batch.first);
  batch.schedules = 1;
  if (const Tally tally = run(batch); shrinks && !tally.failures.empty()) {
    batch.schedules = kSeedsForShrinking;
    batch = shrink(batch, tally.failures.begin()->first);
  }
  const Scenario scenario = batch.scenario.value_or(Scenario{});
  fmt::print("{}with seed {}\n", scenario.text(), batch.first);
  try {
    const Ending ending = Simulation(scenario, batch.first, true).run().ending;
    check_for_open_bug(batch, ending);
    fmt::print("{}\n", kBudgets.at(static_cast<std::size_t>(ending)).name);
    return true;
  } catch (const Violation& violation) {
    fmt::print("FAILED: {}\n", violation.what());
    return false;
  }
}

int run_command(int argc, char** argv) {
  Batch batch;
  std::string file;
  bool is_fresh = false;
  bool shrinks = false;
  CLI::App app("Runs the protocol between model endpoints, with seeded faults.");
  app.add_option("--scenario", file, "Run this scenario with every seed")->check(CLI::ExistingFile);
  auto* first = app.add_option("--first", batch.first, "The first seed")->capture_default_str();
  auto* seed =
      app.add_option("--seed", batch.first, "Replay one schedule, with a trace")->excludes(first);
  app.add_flag("--fresh", is_fresh, "Start at a random seed")->excludes(first, seed);
  app.add_flag("--shrink", shrinks, "First simplify the scenario, as far as it still fails")
      ->needs(seed);
  app.add_option("--schedules", batch.schedules)->capture_default_str();
  app.add_option("--threads", batch.threads)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--until", batch.until,
                 "Stop at the first failure whose message starts with this");
  app.add_option("--expect", batch.expected, "Open bugs to count, and not to fail on")
      ->delimiter(',');
  app.add_flag("--list", batch.lists, "Print every failure, not one of each kind");
  CLI11_PARSE(app, argc, argv);

  if (!file.empty()) {
    std::ifstream stream(file);
    batch.scenario = Scenario::parse({std::istreambuf_iterator(stream), {}});
  }
  if (is_fresh) batch.first = std::uint64_t{std::random_device()()} << 24;
  return (*seed ? replay(batch, shrinks) : report(batch, run(batch))) ? 0 : 1;
}

}  // namespace
}  // namespace holdfast::simulation

int main(int argc, char** argv) try {
  return holdfast::simulation::run_command(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
