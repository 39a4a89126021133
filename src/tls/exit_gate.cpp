#include "tls/exit_gate.hpp"

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <new>
#include <thread>

#include "base/process_failure.hpp"

namespace holdfast::tls {
namespace {

// Neither side waits for ever. A forked child counts users that it does not have, and the exiting
// thread may be waiting to join one that has come to the gate.
constexpr std::chrono::seconds kPatience{1};

std::atomic<bool> closed = false;
std::atomic<int> users = 0;

void close_gate() {
  closed = true;
  const auto end = std::chrono::steady_clock::now() + kPatience;
  while (users > 0 && std::chrono::steady_clock::now() < end) std::this_thread::yield();
}

}  // namespace

void ExitGate::close_at_exit() {
  if (std::atexit(close_gate) != 0) throw std::bad_alloc();
}

ExitGate::ExitGate() {
  ++users;
  if (!closed) return;
  --users;
  std::this_thread::sleep_for(
      kPatience);  // So that the process ends with the status that it chose.
  throw ProcessFailure("the process is exiting");
}

ExitGate::~ExitGate() { --users; }

}  // namespace holdfast::tls
