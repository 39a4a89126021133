#include "client/crash_watch.hpp"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "control/record_map.hpp"

namespace holdfast::client {
namespace {

// With any other model, a thread's first access may allocate, which a signal handler must not.
[[gnu::tls_model(
    "initial-exec")]] thread_local std::optional<std::atomic_ref<std::uint32_t>> charged;

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (signal == SIGBUS && info->si_code == BUS_ADRERR &&
      control::RecordMap::absorb_fault(info->si_addr)) {
    return;
  }
  const bool own = info->si_code > 0 || info->si_pid == getpid();
  if (own && charged) *charged += kStrikesForACrash - kStrikesForADeath;
  std::signal(signal, SIG_DFL);
  raise(signal);  // It is delivered on return, with its default action.
}

void take(int signal) {
  struct sigaction action{};
  if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(signal, &action, nullptr);
}

void take_fatal_signals() {
  pthread_atfork(nullptr, nullptr, [] { charged.reset(); });
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP}) take(signal);
}

}  // namespace

void watch_bus_errors() { take(SIGBUS); }

void charge_crashes_to(std::optional<std::atomic_ref<std::uint32_t>> counter) {
  static std::once_flag taken;
  std::call_once(taken, take_fatal_signals);
  charged.reset();
  if (counter) charged.emplace(*counter);
}

}  // namespace holdfast::client
