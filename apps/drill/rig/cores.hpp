#pragma once

#include <string>
#include <vector>

namespace drill {

using Cores = std::vector<int>;

// Who runs where. With fewer than four cores, both sides get them all.
struct CorePlan {
  Cores gateway;  // At most 16.
  Cores working;  // Those of them that get its processes and packets.
  Cores rig;

  // The gateway gets half, up to `most`. Its last `spare` cores are not working, but at most one in
  // eight.
  static CorePlan divide(const Cores& all, std::size_t spare, std::size_t most = 16);
  [[nodiscard]] bool separate() const { return gateway != rig; }
};

Cores usable_cores();
// Applies to the calling thread and to all that it starts afterwards.
void pin_to(const Cores& cores);
// For a thread that stands in for hardware, which busy programs cannot slow down. Best effort.
void run_first();
// In the form that sysfs takes.
std::string to_mask(const Cores& cores);

}  // namespace drill
