#include <sys/stat.h>

#include "rig/census.hpp"
#include "run/growth.hpp"
#include "run/rig.hpp"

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

}  // namespace

std::optional<Holdings> Holdings::of(const Rig& rig) {
  Holdings holdings;
  for (const ProcessFacts& process : list_processes_in(*rig.network.host())) {
    holdings.memory_bytes += process.memory_bytes;
    holdings.descriptors += count_descriptors(process.pid);
  }
  if (!rig.stage.system.daemon.empty()) {
    const std::optional<SessionCounts> counts = rig.daemon.status();
    if (!counts) return {};
    holdings.table_entries = counts->live + counts->held;
  }
  holdings.disk_bytes =
      bytes_under(rig.gateway.store()) + bytes_under(rig.stage.directory / "state");
  return holdings;
}

}  // namespace drill
