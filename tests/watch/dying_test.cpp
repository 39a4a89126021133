// A predecessor gives way to its successor, and always gets back what it had.
#include "server/dying.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <latch>
#include <thread>

namespace holdfast::server {
namespace {

int processors_of(pid_t thread) {
  cpu_set_t set;
  sched_getaffinity(thread, sizeof set, &set);
  return CPU_COUNT(&set);
}

struct Predecessor {
  Predecessor() {
    if (pid == 0) _exit(pause());
  }
  ~Predecessor() {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }

  pid_t pid = fork();
};

TEST(Confinement, LeavesADeadProcessOnlyIdleTimeUntilItEnds) {
  const Predecessor old;
  const int nice = getpriority(PRIO_PROCESS, old.pid);
  if (setpriority(PRIO_PROCESS, old.pid, nice - 1) < 0) GTEST_SKIP() << "it needs CAP_SYS_NICE";
  const int processors = processors_of(0);
  std::latch has_ended(1);
  std::jthread started_meanwhile;
  {
    const Confinement confinement(old.pid, std::nullopt);
    EXPECT_EQ(sched_getscheduler(old.pid), SCHED_IDLE);
    EXPECT_EQ(processors_of(old.pid), 1);
    EXPECT_EQ(processors_of(0), processors - (processors >= Confinement::kPlenty ? 1 : 0));
    started_meanwhile = std::jthread([&] {
      has_ended.wait();
      EXPECT_EQ(processors_of(0), processors);
    });
  }
  has_ended.count_down();
  EXPECT_EQ(processors_of(0), processors);
  EXPECT_EQ(sched_getscheduler(old.pid), SCHED_OTHER);
  EXPECT_EQ(getpriority(PRIO_PROCESS, old.pid), nice - 1);
  EXPECT_EQ(processors_of(old.pid), processors);
}

TEST(Confinement, SparesTheThreadsOfOtherStoresInAProcessThatStops) {
  const Predecessor old;
  const Confinement confinement(old.pid, old.pid + 1);
  EXPECT_EQ(sched_getscheduler(old.pid), SCHED_OTHER);
}

bool keeps_policy_without_privileges() {
  constexpr uid_t kNobody = 65534;
  const rlimit none{};
  if (setrlimit(RLIMIT_NICE, &none) < 0 || (geteuid() == 0 && setuid(kNobody) < 0)) return false;
  const Predecessor old;
  const Confinement confinement(old.pid, std::nullopt);
  return sched_getscheduler(old.pid) == SCHED_OTHER && processors_of(old.pid) == 1;
}

TEST(Confinement, LowersNoPriorityThatItCouldNotRaiseAgain) {
  EXPECT_EXIT(_exit(keeps_policy_without_privileges() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace holdfast::server
