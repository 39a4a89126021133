#pragma once

#include <functional>
#include <thread>

#include "clock.hpp"

namespace drill {

// Calls `work` at `first` and every `period` after it, until the thread is destroyed.
inline std::jthread periodically(Nanos first, Nanos period, std::function<void()> work) {
  return std::jthread([=, work = std::move(work)](const std::stop_token& stop) {
    for (Nanos next = first; !stop.stop_requested(); next += period) {
      nap(next - now());
      work();
    }
  });
}

}  // namespace drill
