#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "rig/cores.hpp"
#include "rig/namespace.hpp"

// Readings from /proc, which shows only the run's own processes.
namespace drill {

struct ProcessFacts {
  pid_t pid = 0;
  pid_t parent = 0;
  double cpu_s = 0;
  std::int64_t memory_bytes = 0;  // Resident and private.
};

// By pid, without zombies.
std::vector<ProcessFacts> list_processes();
std::vector<ProcessFacts> list_processes_in(
    const std::vector<std::shared_ptr<const Namespace>>& spaces);
std::vector<pid_t> list_children(pid_t parent);
// True if a signal is ending it, or it has gone.
bool is_dying(pid_t pid);
std::int64_t count_descriptors(pid_t pid);
bool group_holds_a_file_lock(pid_t leader);

// Totals over some cores since boot. Idle time is exact; the others are sampled at each tick.
struct CoreTimes {
  double idle_s = 0;  // Waiting for the disk and time stolen by a hypervisor included.
  double disk_s = 0;
  double stolen_s = 0;
  double task_s = 0;
  double softirq_s = 0;
};
CoreTimes read_core_times(const Cores& cores);

}  // namespace drill
