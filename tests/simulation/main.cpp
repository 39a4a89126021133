// Runs schedules, and prints the seed of each kind of failure. See README.md.
#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <regex>
#include <thread>

#include "simulation.hpp"

namespace holdfast::simulation {
namespace {

struct Failures {
  std::uint64_t count = 0;
  std::uint64_t seed = 0;  // Of the shortest run, which is the easiest to read.
  std::int64_t steps = INT64_MAX;
  std::string message;
};

class Tally {
 public:
  explicit Tally(bool lists) : lists_(lists) {}

  void add(const Outcome& outcome) {
    const std::scoped_lock lock(mutex_);
    ++(outcome.met_blind_spot ? blind_ : outcome.finished ? finished_ : reset_);
    missed_resets_ += outcome.missed_reset ? 1 : 0;
    faults_ += outcome.faults;
    splices_ += outcome.splices;
    tables_lost_ += outcome.tables_lost;
  }

  void add(std::uint64_t seed, std::int64_t steps, const std::string& message) {
    static const std::regex number(" -?[0-9]+(?!:)");
    const std::scoped_lock lock(mutex_);
    if (lists_) fmt::print("seed {} ({} steps): {}\n", seed, steps, message);
    Failures& kind = failures_[std::regex_replace(message, number, "")];
    kind = steps < kind.steps ? Failures{kind.count, seed, steps, message} : kind;
    ++kind.count;
  }

  // Returns whether all went well.
  [[nodiscard]] bool print() const {
    fmt::print(
        "{} finished, {} ended with a cause ({} by a time-out with no ticket), {} in a blind spot; "
        "{} faults, {} splices, {} tables lost\n",
        finished_, reset_, missed_resets_, blind_, faults_, splices_, tables_lost_);
    for (const auto& [_, kind] : failures_) {
      fmt::print("FAILED {} times, replay with --seed {}: {}\n", kind.count, kind.seed,
                 kind.message);
    }
    // Excused endings must stay rare, or a protocol that resets everything would pass. Of 100,000
    // schedules, about 17% are reset and 1 meets a blind spot.
    const std::int64_t runs = finished_ + reset_ + blind_;
    const bool excused_too_many = blind_ > 2 + runs / 20000 || reset_ > 50 + runs / 5;
    if (excused_too_many) fmt::print("FAILED: too many resets or blind spots\n");
    return failures_.empty() && !excused_too_many;
  }

 private:
  bool lists_;
  std::mutex mutex_;
  std::int64_t finished_ = 0;
  std::int64_t reset_ = 0;
  std::int64_t blind_ = 0;
  std::int64_t missed_resets_ = 0;
  std::int64_t faults_ = 0;
  std::int64_t splices_ = 0;
  std::int64_t tables_lost_ = 0;
  std::map<std::string, Failures> failures_;
};

// Returns the failure, if there is one.
std::optional<std::string> run_one(std::uint64_t seed, bool tracing, Tally& tally) {
  Simulation simulation(seed, tracing);
  try {
    tally.add(simulation.run());
    return std::nullopt;
  } catch (const Violation& violation) {
    tally.add(seed, simulation.steps(), violation.what());
    return violation.what();
  }
}

int run(int argc, char** argv) {
  std::optional<std::uint64_t> replay;
  std::uint64_t first = 1;
  std::uint64_t schedules = 100'000;
  unsigned threads = 4;
  std::optional<std::string> until;
  bool lists = false;
  CLI::App app("Runs the protocol between model endpoints, with seeded faults.");
  app.add_option("--seed", replay, "Replay one schedule, with a trace");
  app.add_option("--first", first, "The first seed")->capture_default_str();
  app.add_option("--schedules", schedules)->capture_default_str();
  app.add_option("--threads", threads)->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--until", until, "Stop at the first failure whose message starts with this");
  app.add_flag("--list", lists, "Print every failure, not one of each kind");
  CLI11_PARSE(app, argc, argv);

  Tally tally(lists);
  if (replay) {
    run_one(*replay, true, tally);
    return tally.print() ? 0 : 1;
  }
  std::atomic<std::uint64_t> next = 0;
  std::vector<std::jthread> pool;
  while (pool.size() < threads) {
    pool.emplace_back([&] {
      for (std::uint64_t i = next++; i < schedules; i = next++) {
        const auto failure = run_one(first + i, false, tally);
        if (failure && until && failure->starts_with(*until)) next = schedules;
      }
    });
  }
  pool.clear();
  return tally.print() ? 0 : 1;
}

}  // namespace
}  // namespace holdfast::simulation

int main(int argc, char** argv) { return holdfast::simulation::run(argc, argv); }
