#include "base/secrets.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

#include "base/check.hpp"

namespace holdfast {
namespace {

// CAP_IPC_LOCK counts only outside user namespaces, so the kernel itself is asked. It maps no page.
bool may_lock_any_amount() {
  rlimit limit{};
  check(getrlimit(RLIMIT_MEMLOCK, &limit), "read the limit on locked memory");
  if (limit.rlim_cur == RLIM_INFINITY) return true;
  const std::size_t size = limit.rlim_cur + getpagesize();
  void* const probe =
      mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  return probe != MAP_FAILED && munmap(probe, size) == 0;
}

}  // namespace

void forbid_core_dumps() {
  static std::atomic<std::uint64_t> done_for = UINT64_MAX;
  const std::uint64_t ids = std::uint64_t{geteuid()} << 32 | getegid();
  if (done_for.exchange(ids) != ids) check(prctl(PR_SET_DUMPABLE, 0), "turn core dumps off");
}

void forbid_swapping() {
  static std::atomic<pid_t> done_for = 0;
  const pid_t self = getpid();
  if (done_for.exchange(self) == self || !may_lock_any_amount()) return;
  // The limit would count again if the process gave up root, and it could then allocate nothing.
  const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
  setrlimit(RLIMIT_MEMLOCK, &none);
  check(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT), "lock the process in memory");
}

}  // namespace holdfast
