#include "waiting.hpp"

#include <algorithm>
#include <atomic>
#include <stdexcept>

namespace drill {
namespace {

std::atomic<bool> interrupted;

}  // namespace

void interrupt() { interrupted = true; }

void sleep_until(Nanos time) {
  for (;;) {
    if (interrupted) throw std::runtime_error("interrupted");
    const Nanos left = time - now();
    if (left <= 0) return;
    nap(std::min(left, 50 * kMillisecond));
  }
}

bool wait_until(Nanos deadline, const std::function<bool()>& done, Nanos period) {
  while (!done()) {
    if (now() >= deadline) return false;
    sleep_for(period);
  }
  return true;
}

}  // namespace drill
