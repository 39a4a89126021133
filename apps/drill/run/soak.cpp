#include "run/soak.hpp"

#include <sys/stat.h>

#include "rig/census.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

// Files may vanish while they are counted.
std::int64_t bytes_under(const std::filesystem::path& directory) {
  using Walk = std::filesystem::recursive_directory_iterator;
  std::int64_t total = 0;
  std::error_code gone;
  for (Walk entry(directory, gone); entry != Walk(); entry.increment(gone)) {
    struct stat facts{};
    if (lstat(entry->path().c_str(), &facts) == 0) total += facts.st_blocks * 512;
  }
  return total;
}

std::optional<Holdings> read_holdings(const Rig& rig) {
  Holdings holdings;
  for (const ProcessFacts& process : list_processes_in(rig.network.hosts())) {
    holdings.memory_bytes += process.memory_bytes;
    holdings.descriptors += count_descriptors(process.pid);
  }
  for (const Host& host : rig.hosts) {
    if (!rig.system.daemon.empty()) {
      const std::optional<SessionCounts> counts = host.daemon.status();
      if (!counts) return {};
      holdings.table_entries += counts->live + counts->held;
    }
    holdings.disk_bytes +=
        bytes_under(host.gateway.store()) + bytes_under(host.stage.directory / "state");
  }
  return holdings;
}

}  // namespace

SoakReadings soak(Rig& rig, Faults& faults) {
  SoakReadings readings;
  for (const std::vector<Fault>& step : draw_soak(rig.scenario)) {
    for (const Fault& fault : step) faults.start(fault);
    faults.finish();
    sleep_for(from_seconds(rig.scenario.soak.gap_s));
    // Faults back to back would add up to one long outage, which no promise covers.
    wait_until(now() + 10 * kSecond, [&] { return rig.board.total(&ClassTally::waiting) == 0; });
    if (const auto holdings = read_holdings(rig)) {
      readings.holdings.push_back(*holdings);
    } else {
      ++readings.missed;
    }
  }
  return readings;
}

void add_growth(Json& result, const SoakReadings& readings) {
  if (readings.missed != 0) {
    result["problems"].push_back(
        fmt::format("the daemon gave no status after {} steps", readings.missed));
  }
  for (const auto& [resource, growth] : find_growth(readings.holdings)) {
    result["growth"][resource] = {
        {"early", growth.early}, {"late", growth.late}, {"grew", growth.grew}};
    if (growth.grew) {
      result["problems"].push_back(
          fmt::format("{} grew from {} to {}", resource, growth.early, growth.late));
    }
  }
}

}  // namespace drill
