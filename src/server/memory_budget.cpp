#include "server/memory_budget.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <functional>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

// The host's memory, or the least limit of the process's control group and of those above it.
std::uint64_t shared_memory_limit() {
  std::uint64_t limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::")) continue;
    std::filesystem::path group = "/sys/fs/cgroup";
    for (const auto& name : std::filesystem::path(line.substr(3))) {
      group /= name.relative_path();
      if (std::uint64_t most = 0; std::ifstream(group / "memory.max") >> most) {
        limit = std::min(limit, most);
      }
    }
  }
  return limit;
}

}  // namespace

// The other three quarters are for buffers that have room to grow, for the batches, and for the
// logs that recovery reads.
std::uint64_t memory_budget(const ServerOptions& options, unsigned workers) {
  if (options.max_memory != 0) return options.max_memory;
  std::uint64_t limit = shared_memory_limit() / workers;
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit own{}; getrlimit(resource, &own) == 0) limit = std::min(limit, own.rlim_cur);
  }
  return limit / 4;
}

void MemoryBudget::count(Context& context) {
  std::vector<std::pair<std::uint64_t, Link*>> sizes;
  std::uint64_t held = 0;
  std::uint64_t stored = 0;
  for (const auto& [id, link] : context.links) {
    // What waits for an upstream has been acknowledged to others, who would never hear of its loss.
    if (link->outbound() || (link->ending() && !link->last_input_waits_for_records())) continue;
    const store::SavedSession& saved = link->saved();
    sizes.emplace_back(saved.state.size() + saved.input.size() + link->output_in_budget(),
                       link.get());
    held += sizes.back().first;
    stored += saved.state.size() + saved.input.size() + saved.output.size();
  }
  const bool was_loaded_within_share = count_at_ == 0 && stored <= bytes_;
  allowed_ = was_loaded_within_share ? bytes_ : std::clamp(2 * stored, bytes_, allowed_);
  if (held > allowed_) {
    std::ranges::sort(sizes, std::greater{});
    for (const auto& [size, link] : sizes) {
      if (held <= allowed_) break;
      if (!link->ending()) {
        context.log("resetting {}, which holds {} bytes: all sessions together may hold {}",
                    link->peer().to_string(), size, allowed_);
      }
      link->end_for_memory();
      held -= size;
    }
  }
  count_at_ = batched_ + context.batch_bytes + std::max(allowed_ - held, bytes_ / 16);
}

}  // namespace holdfast::server
