#include "client/crash_watch.hpp"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <exception>
#include <memory>
#include <mutex>

#include "control/record_map.hpp"

namespace holdfast::client {
namespace {

// With any other model, a thread's first access may allocate, which a signal handler must not.
[[gnu::tls_model(
    "initial-exec")]] thread_local std::optional<std::atomic_ref<std::uint32_t>> charged;

// One for each store that a process may have.
std::array<std::atomic<const CrashFlag*>, 1024> crash_flags;

void replace_crash_flag(const CrashFlag* old, const CrashFlag* with) {
  for (auto& place : crash_flags) {
    if (const auto* expected = old; place.compare_exchange_strong(expected, with)) return;
  }
}

// For a thread that has none. Its pages are not touched unless a signal comes.
class SignalStack {
 public:
  SignalStack() {
    stack_t stack{};
    if (sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    memory_ = std::make_unique_for_overwrite<Memory>();
    stack = {.ss_sp = memory_->data(), .ss_flags = 0, .ss_size = memory_->size()};
    sigaltstack(&stack, nullptr);
  }
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (memory_) sigaltstack(&none, nullptr);
  }

 private:
  using Memory = std::array<char, std::size_t{128} << 10>;
  std::unique_ptr<Memory> memory_;
};

struct sigaction programs_bus_action;  // Set once, before on_bus_error() can run.

std::atomic<bool (*)(const void*)> absorb_other = nullptr;

bool absorb(int signal, const siginfo_t& info) {
  const auto other = absorb_other.load();
  return signal == SIGBUS && info.si_code == BUS_ADRERR &&
         (control::RecordMap::absorb_fault(info.si_addr) ||
          (other != nullptr && other(info.si_addr)));
}

// The program's handler is called, and not raised, since a JVM's recovers by changing the context.
void on_bus_error(int signal, siginfo_t* info, void* context) {
  if (absorb(signal, *info)) return;
  const struct sigaction& next = programs_bus_action;
  if ((next.sa_flags & SA_RESETHAND) != 0) std::signal(signal, SIG_DFL);
  (next.sa_flags & SA_SIGINFO) != 0 ? next.sa_sigaction(signal, info, context)
                                    : next.sa_handler(signal);
}

void precede_programs_bus_handler() {
  struct sigaction action{};
  if (sigaction(SIGBUS, nullptr, &action) != 0 || action.sa_handler == SIG_DFL ||
      action.sa_handler == SIG_IGN) {
    return;
  }
  programs_bus_action = action;
  action.sa_sigaction = on_bus_error;
  action.sa_flags = static_cast<int>(action.sa_flags & ~SA_RESETHAND) | SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
}

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (absorb(signal, *info)) return;
  const bool own = info->si_code > 0 || info->si_pid == getpid();
  if (own && charged) *charged += kStrikesForACrash - kStrikesForADeath;
  for (const auto& place : crash_flags) {
    if (const CrashFlag* const flag = place; own && flag != nullptr) flag->note_fault(gettid());
  }
  std::signal(signal, SIG_DFL);
  raise(signal);  // It is delivered on return, with its default action.
}

std::atomic<std::terminate_handler> programs_terminate = std::abort;

[[noreturn]] void on_terminate() {
  for (const auto& place : crash_flags) {
    if (const CrashFlag* const flag = place) {
      flag->note_exception(std::current_exception() != nullptr);
    }
  }
  programs_terminate.load()();
  std::abort();
}

void take(int signal) {
  struct sigaction action{};
  if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(signal, &action, nullptr);
}

void take_fatal_signals() {
  static std::once_flag taken;
  std::call_once(taken, [] {
    pthread_atfork(nullptr, nullptr, [] {
      charged.reset();
      for (auto& place : crash_flags) place = nullptr;
    });
    for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP}) take(signal);
    programs_terminate = std::set_terminate(on_terminate);
  });
}

}  // namespace

void watch_bus_errors() {
  // Only once, because a later handler may call the one that it replaced, which is ours.
  static std::once_flag preceded;
  std::call_once(preceded, precede_programs_bus_handler);
  take(SIGBUS);
}

void watch_bus_errors(bool (*absorb)(const void* address)) {
  absorb_other = absorb;
  watch_bus_errors();
}

void charge_crashes_to(std::optional<std::atomic_ref<std::uint32_t>> counter) {
  take_fatal_signals();
  charged.reset();
  if (counter) charged.emplace(*counter);
}

CrashFlag::CrashFlag(CrashSigns& signs, std::atomic<std::int32_t>& thread)
    : signs_(signs), thread_(thread) {
  take_fatal_signals();
  give_thread_a_stack();
  replace_crash_flag(nullptr, this);
}

CrashFlag::~CrashFlag() { replace_crash_flag(this, nullptr); }

void CrashFlag::note_fault(std::int32_t thread) const {
  std::int32_t none = 0;
  thread_.compare_exchange_strong(none, thread);
  signs_.faulted = true;
}

void CrashFlag::give_thread_a_stack() { thread_local const SignalStack stack; }

}  // namespace holdfast::client
