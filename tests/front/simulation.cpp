// Usage: backend-simulation http|tcp SCHEDULES [FIRST_SEED]
//
// Runs a back end's rules against a model of a server that fails, and prints the first seed of each
// kind of failure.
#include <iostream>
#include <set>

#include "schedule.hpp"

int main(int count, char** arguments) {
  using namespace holdfast::front;
  if (count < 3) return 2;
  const auto simulate = std::string_view(arguments[1]) == "http" ? simulate_http : simulate_tcp;
  const std::uint64_t first = count > 3 ? std::stoull(arguments[3]) : 1;
  std::set<std::string> failures;
  for (std::uint64_t seed = first; seed < first + std::stoull(arguments[2]); ++seed) {
    try {
      simulate(seed);
    } catch (const std::exception& error) {
      if (!failures.insert(error.what()).second) continue;
      std::cout << "seed " << seed << ": " << error.what() << '\n' << std::flush;
    }
  }
  return failures.empty() ? 0 : 1;
}
