// A loop in another process, of which /proc shows nothing.
#include "watch/watchdog.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "watch/vitals.hpp"

namespace holdfast::watch {
namespace {

using namespace std::chrono_literals;

class HiddenLoop : public testing::Test {
 protected:
  // It waits inside the library for good, as for a disk, and is then stopped.
  void start_and_stop(bool has_ticker) {
    ASSERT_NE(mkdtemp(path_.data()), nullptr);
    lease_.emplace(path_);
    child_ = fork();
    if (child_ == 0) {
      const auto lease = store::Lease::try_acquire(path_);
      Pulse own{};
      Vitals vitals(*lease, own, 100ms);
      if (has_ticker) vitals.start_ticker();
      while (has_ticker && pulse().tick == 0) std::this_thread::yield();
      vitals.enter(Phase::library);
      pulse().thread = 0;  // No thread has that folder.
      raise(SIGSTOP);
      _exit(0);
    }
    siginfo_t news{};
    ASSERT_EQ(waitid(P_PID, child_, &news, WSTOPPED | WEXITED | WNOWAIT), 0);
    ASSERT_EQ(news.si_code, CLD_STOPPED);
  }

  void TearDown() override {
    if (child_ > 0) kill(child_, SIGKILL);
    if (child_ > 0) waitpid(child_, nullptr, 0);
    std::filesystem::remove_all(path_);
  }

  [[nodiscard]] Pulse& pulse() const { return Pulse::in(lease_->pulse()); }

  Verdict verdict_after(int looks, pid_t process, bool ticks = false) const {
    Watchdog watchdog;
    Verdict verdict = Verdict::turning;
    while (looks-- > 0 && verdict == Verdict::turning) {
      std::this_thread::sleep_for(Watchdog::kPeriod);
      if (ticks) pulse().tick ^= 1;
      verdict = watchdog.judge(pulse(), process);
    }
    return verdict;
  }

  std::string path_ = testing::TempDir() + "watch-XXXXXX";
  std::optional<store::Lease::Watch> lease_;
  pid_t child_ = 0;
};

TEST_F(HiddenLoop, AStandbyTellsAFreezeFromAWaitByTheTicker) {
  ASSERT_NO_FATAL_FAILURE(start_and_stop(true));
  EXPECT_EQ(verdict_after(10, 0, true), Verdict::turning);
  EXPECT_EQ(verdict_after(200, 0), Verdict::frozen);
}

TEST_F(HiddenLoop, OneWithoutATickerIsLeftToItsParent) {
  ASSERT_NO_FATAL_FAILURE(start_and_stop(false));
  EXPECT_EQ(verdict_after(10, 0), Verdict::turning);
  EXPECT_EQ(verdict_after(200, child_), Verdict::frozen);
}

}  // namespace
}  // namespace holdfast::watch
