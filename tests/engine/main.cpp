#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdint>
#include <exception>
#include <string>

#include "machine.hpp"
#include "schedule.hpp"

int main(int count, char** arguments) {
  CLI::App app("Runs the engine and the store through seeded schedules of faults.");
  std::uint64_t first = 1;
  std::uint64_t schedules = 1;
  std::string until;
  holdfast::simulated::Variant variant;
  app.add_option("--seed", first, "The first schedule's seed");
  app.add_option("--schedules", schedules, "How many to run");
  app.add_option("--until", until, "Stop at a failure that starts with this");
  app.add_flag("--senders", variant.has_senders,
               "Give the peers addresses, send buffers and paths");
  app.add_flag("--sleepers", variant.has_sleepers, "Judge a sealed store's idle sessions late");
  app.add_flag("--limit", variant.has_limit, "Limit the wait for earlier input to 3 s");
  app.add_flag("--doubt", variant.has_doubt, "Mark all for 3 s after a restart or a stall");
  app.add_flag("--store-first", variant.stores_first, "Give out only the steps that are durable");
  app.add_flag("--places", variant.has_places, "Run the store alone, on two disks that misbehave");
  app.add_flag("--trace", holdfast::simulated::traces, "Print each commit, batch and death");
  CLI11_PARSE(app, count, arguments);

  const std::filesystem::path folder = fmt::format("/dev/shm/holdfast-engine-{}", getpid());
  holdfast::simulated::Tally tally{{"failed", 0}};
  for (std::uint64_t seed = first; seed < first + schedules; ++seed) {
    ++tally["schedules"];
    try {
      holdfast::simulated::run_schedule(seed, variant, folder, tally);
    } catch (const std::exception& failure) {
      ++tally["failed"];
      fmt::print("--seed {}: {}\n", seed, failure.what());
      if (!until.empty() && std::string_view(failure.what()).starts_with(until)) break;
    }
  }
  std::filesystem::remove_all(folder);
  for (const auto& [name, times] : tally) fmt::print("{} {}; ", times, name);
  fmt::print("\n");
  return tally["failed"] == 0 ? 0 : 1;
}
