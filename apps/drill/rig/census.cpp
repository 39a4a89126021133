#include "rig/census.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <sstream>

#include "read_file.hpp"

namespace drill {
namespace {

namespace fs = std::filesystem;

// Numbered as in proc(5) from `first` on. Fields past the end of the text read as zero.
std::vector<double> read_fields(std::istream& text, std::size_t first, std::size_t last) {
  std::vector<double> fields(last + 1);
  for (std::size_t i = first; i <= last; ++i) text >> fields[i];
  return fields;
}

double from_ticks(double ticks) { return ticks / static_cast<double>(sysconf(_SC_CLK_TCK)); }

}  // namespace

std::vector<ProcessFacts> list_processes() {
  std::vector<ProcessFacts> processes;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    const std::string stat = read_file(entry.path() / "stat");
    const std::size_t state = stat.rfind(')') + 2;
    if (stat.empty() || stat.at(state) == 'Z') continue;
    std::istringstream stat_text(stat.substr(state + 1));
    std::istringstream memory_text(read_file(entry.path() / "statm"));
    const std::vector<double> fields = read_fields(stat_text, 4, 15);
    const std::vector<double> pages = read_fields(memory_text, 1, 3);
    processes.push_back(
        {.pid = std::stoi(name),
         .parent = static_cast<pid_t>(fields[4]),
         .cpu_s = from_ticks(fields[14] + fields[15]),
         .memory_bytes = static_cast<std::int64_t>(pages[2] - pages[3]) * getpagesize()});
  }
  std::ranges::sort(processes, {}, &ProcessFacts::pid);
  return processes;
}

std::vector<pid_t> list_children(pid_t parent) {
  std::vector<pid_t> pids;
  for (const ProcessFacts& process : list_processes()) {
    if (process.parent == parent) pids.push_back(process.pid);
  }
  return pids;
}

bool is_dying(pid_t pid) {
  constexpr unsigned kExitingOrSignaled = 0x4 | 0x400;  // The kernel's PF_EXITING and PF_SIGNALED.
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid));
  if (stat.empty()) return true;
  std::istringstream text(stat.substr(stat.rfind(')') + 3));
  return (static_cast<unsigned>(read_fields(text, 4, 9)[9]) & kExitingOrSignaled) != 0;
}

bool group_holds_a_file_lock(pid_t leader) {
  std::istringstream locks(read_file("/proc/locks"));
  for (std::string line; std::getline(locks, line);) {
    std::string skipped;  // The lock's number, class, mode and access.
    pid_t holder = 0;
    std::istringstream(line) >> skipped >> skipped >> skipped >> skipped >> holder;
    if (holder > 0 && getpgid(holder) == leader) return true;
  }
  return false;
}

std::vector<ProcessFacts> list_processes_in(
    const std::vector<std::shared_ptr<const Namespace>>& spaces) {
  std::set<fs::path> identities;
  for (const auto& space : spaces) identities.insert(fs::read_symlink(space->path()));
  std::vector<ProcessFacts> processes = list_processes();
  std::erase_if(processes, [&](const ProcessFacts& process) {
    std::error_code gone;
    return !identities.contains(
        fs::read_symlink(fmt::format("/proc/{}/ns/net", process.pid), gone));
  });
  return processes;
}

std::int64_t count_descriptors(pid_t pid) {
  std::error_code gone;
  std::int64_t count = 0;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), gone);
       entry != fs::directory_iterator(); entry.increment(gone)) {
    ++count;
  }
  return count;
}

CoreTimes read_core_times(const Cores& cores) {
  const std::string stat = read_file("/proc/stat");
  CoreTimes total;
  for (const int core : cores) {
    const std::string label = fmt::format("cpu{} ", core);
    std::istringstream text(stat.substr(stat.find(label) + label.size(), 256));
    const std::vector<double> fields = read_fields(text, 1, 8);
    total.task_s += from_ticks(fields[1] + fields[2] + fields[3]);
    total.idle_s += from_ticks(fields[4] + fields[5] + fields[8]);
    total.disk_s += from_ticks(fields[5]);
    total.stolen_s += from_ticks(fields[8]);
    total.softirq_s += from_ticks(fields[6] + fields[7]);
  }
  return total;
}

}  // namespace drill
