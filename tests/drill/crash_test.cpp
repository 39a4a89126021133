#include "rig/crash.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "mapping.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

struct Seen {
  std::atomic<bool> ready;
  std::atomic<bool> own_signal;
};
Seen* seen = nullptr;

// As the library does.
void note_and_die(int signal, siginfo_t* info, void* /*context*/) {
  seen->own_signal = info->si_pid == getpid();
  std::signal(signal, SIG_DFL);
  raise(signal);
}

TEST(Crash, AWorkerTakesTheSignalForItsOwnAbort) {
  const auto shared = map_shared<Seen>();
  seen = shared.get();
  const ProcessGroup group([] {
    if (fork() == 0) {
      struct sigaction action{};
      action.sa_sigaction = note_and_die;
      action.sa_flags = SA_SIGINFO;
      sigaction(SIGABRT, &action, nullptr);
      seen->ready = true;
    }
    for (;;) pause();
  });
  ASSERT_TRUE(wait_until(now() + 60 * kSecond, [] { return seen->ready.load(); }));
  crash_workers(group);
  EXPECT_TRUE(seen->own_signal);
}

}  // namespace
}  // namespace drill
