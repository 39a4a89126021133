#include "rig/cores.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/check.hpp"

namespace drill {

Cores usable_cores() {
  cpu_set_t set;
  holdfast::check(sched_getaffinity(0, sizeof set, &set), "list the cores");
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

CorePlan CorePlan::divide(const Cores& all, std::size_t spare, std::size_t most) {
  if (all.size() < 4) return {all, all, all};
  const auto border = all.end() - static_cast<std::ptrdiff_t>(std::min(most, all.size() / 2));
  const Cores gateway(border, all.end());
  Cores working = gateway;
  working.resize(gateway.size() - std::min(spare, gateway.size() / 8));
  return {.gateway = gateway, .working = working, .rig{all.begin(), border}};
}

void pin_to(const Cores& cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  holdfast::check(sched_setaffinity(0, sizeof set, &set), "choose cores");
}

void run_first() { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), PRIO_MIN); }

std::string to_mask(const Cores& cores) {
  std::vector<std::uint32_t> words(static_cast<std::size_t>(cores.back() / 32 + 1));
  for (const int core : cores) words[static_cast<std::size_t>(core / 32)] |= 1U << (core % 32);
  return fmt::format("{:x}", fmt::join(words.rbegin(), words.rend(), ","));
}

}  // namespace drill
