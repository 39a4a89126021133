#include "tls/exit_gate.hpp"

#include <openssl/crypto.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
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

ExitGate::ExitGate() {
  // Exit handlers run in reverse order, so the gate closes before libcrypto's clean-up.
  static const bool armed =
      OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr) == 1 && std::atexit(close_gate) == 0;
  if (!armed) throw ProcessFailure("cannot initialize OpenSSL");
  if (enter()) return;
  // The wait lets the process end with the status that it chose.
  std::this_thread::sleep_for(kPatience);
  throw ProcessFailure("the process is exiting");
}

bool ExitGate::enter() {
  ++users;
  if (!closed) return true;
  leave();
  return false;
}

void ExitGate::leave() { --users; }

}  // namespace holdfast::tls
