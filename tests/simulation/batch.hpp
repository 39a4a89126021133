// Many schedules, on several threads.
#pragma once

#include <map>

#include "simulation.hpp"

namespace holdfast::simulation {

struct Batch {
  std::optional<Scenario> scenario;  // Otherwise each seed draws its own.
  std::uint64_t first = 1;
  std::uint64_t schedules = 100'000;
  unsigned threads = 4;
  std::optional<std::string> until;   // Stops at a failure whose kind starts with this.
  std::vector<std::string> expected;  // The open bugs that are counted, and are no failures.
  bool lists = false;                 // Prints every failure.
};

struct Failures {
  std::uint64_t count = 0;
  std::uint64_t seed = 0;  // Of the shortest run, which is the easiest to read.
  std::int64_t steps = INT64_MAX;
  std::string message;
};

struct Tally {
  std::array<std::int64_t, kBudgets.size()> endings{};
  std::int64_t faults = 0;
  std::int64_t tables_lost = 0;
  std::map<std::string, Failures> failures;  // By kind.
};

// Throws a Violation if the ending is an open bug that the batch does not expect.
void check_for_open_bug(const Batch& batch, Ending ending);
// A failure's message without its numbers.
std::string kind_of(const std::string& message);
Tally run(const Batch& batch);

// Simplifies the batch's scenario for as long as some seed still gives a failure of that kind.
// Returns the batch with that scenario, and with such a seed as its first.
Batch shrink(Batch batch, const std::string& kind);

}  // namespace holdfast::simulation
