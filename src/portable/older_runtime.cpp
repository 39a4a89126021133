// Stands in for the two calls that RHEL 9's C and C++ libraries lack. The linker's --wrap sends
// each call here, and chooses these names.
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <mutex>

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)

// glibc has it from 2.35.
extern "C" int __wrap_epoll_pwait2(int epoll, epoll_event* events, int count,
                                   const timespec* timeout, const sigset_t* mask) {
  return static_cast<int>(syscall(SYS_epoll_pwait2, epoll, events, count, timeout, mask, NSIG / 8));
}

// std::condition_variable::wait(), to which libstdc++ 12 gave a new version.
extern "C" void __wrap__ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE(
    std::condition_variable* condition, std::unique_lock<std::mutex>& lock) {
  pthread_cond_wait(condition->native_handle(), lock.mutex()->native_handle());
}

// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming)
