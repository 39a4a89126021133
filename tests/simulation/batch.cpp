#include "batch.hpp"

#include <atomic>
#include <mutex>
#include <regex>
#include <thread>

namespace holdfast::simulation {

std::string kind_of(const std::string& message) {
  static const std::regex number(" -?[0-9]+(?![0-9]*:)");
  return std::regex_replace(message, number, "");
}

void check_for_open_bug(const Batch& batch, Ending ending) {
  const Budget& budget = kBudgets.at(static_cast<std::size_t>(ending));
  if (!budget.open_bug.empty() && std::ranges::count(batch.expected, budget.open_bug) == 0) {
    throw Violation("open bug {}: {}", budget.open_bug, budget.name);
  }
}

Tally run(const Batch& batch) {
  Tally tally;
  std::mutex mutex;
  std::atomic<std::uint64_t> next = 0;
  const auto run_one = [&](std::uint64_t seed) {
    Simulation simulation(batch.scenario ? *batch.scenario : Scenario::draw(seed), seed, false);
    try {
      const Outcome outcome = simulation.run();
      check_for_open_bug(batch, outcome.ending);
      const std::scoped_lock lock(mutex);
      ++tally.endings.at(static_cast<std::size_t>(outcome.ending));
      tally.faults += outcome.faults;
      tally.tables_lost += outcome.tables_lost;
    } catch (const Violation& violation) {
      const std::string kind = kind_of(violation.what());
      const std::scoped_lock lock(mutex);
      if (batch.lists)
        fmt::print("seed {} ({} steps): {}\n", seed, simulation.steps(), violation.what());
      Failures& failures = tally.failures[kind];
      if (simulation.steps() < failures.steps) {
        failures = {failures.count, seed, simulation.steps(), violation.what()};
      }
      ++failures.count;
      if (batch.until && kind.starts_with(*batch.until)) next = batch.schedules;
    }
  };
  std::vector<std::jthread> pool;
  while (pool.size() < batch.threads) {
    pool.emplace_back([&] {
      for (std::uint64_t i = next++; i < batch.schedules; i = next++) run_one(batch.first + i);
    });
  }
  pool.clear();
  return tally;
}

Batch shrink(Batch batch, const std::string& kind) {
  batch.until = kind;
  for (bool has_shrunk = true; has_shrunk;) {
    has_shrunk = false;
    std::vector<Scenario> candidates = batch.scenario.value_or(Scenario{}).simplifications();
    for (std::size_t i = 0; i < candidates.size();) {
      Batch trial = batch;
      trial.scenario = candidates[i];
      const Tally tally = run(trial);
      const auto found = tally.failures.find(kind);
      if (found == tally.failures.end()) {
        ++i;
        continue;
      }
      batch = trial;
      batch.first = found->second.seed;
      candidates = candidates[i].simplifications();
      has_shrunk = true;
    }
  }
  return batch;
}

}  // namespace holdfast::simulation
