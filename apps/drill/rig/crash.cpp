#include "rig/crash.hpp"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <stdexcept>

#include "rig/census.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

// The library takes a SIGABRT from another process for a kill, and only a process's own for a
// crash. So this one names the process itself as its sender, and goes to its main thread.
void send_own_abort(pid_t pid) {
  const rlimit no_core{};
  prlimit(pid, RLIMIT_CORE, &no_core, nullptr);
  siginfo_t info{};
  info.si_signo = SIGABRT;
  info.si_code = SI_QUEUE;
  info.si_pid = pid;
  syscall(SYS_rt_tgsigqueueinfo, pid, pid, SIGABRT, &info);
}

}  // namespace

void crash_workers(const ProcessGroup& group) {
  std::vector<pid_t> workers = list_children(group.leader());
  if (workers.empty()) {
    workers.push_back(group.leader());
  } else {
    group.signal_leader(SIGSTOP);
  }
  std::ranges::for_each(workers, send_own_abort);
  const auto all_dying = [&] { return std::ranges::all_of(workers, is_dying); };
  if (!wait_until(now() + 10 * kSecond, all_dying, kMillisecond / 4)) {
    throw std::runtime_error("a worker outlived SIGABRT");
  }
}

}  // namespace drill
