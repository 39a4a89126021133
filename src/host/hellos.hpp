// The TLS hellos for which a turn had no time left. A signature for a terminal that has given up is
// wasted, and in an overload that is all of the oldest. So the newest go first.
#pragma once

#include <cstdint>
#include <queue>
#include <utility>

#include "host/clock.hpp"

namespace holdfast::host {

class Hellos {
 public:
  void put_off(std::uint64_t id, Time opened_at) { waiting_.emplace(opened_at, id); }
  [[nodiscard]] bool empty() const { return waiting_.empty(); }

  // Gives `wake` about as many ids as the quickest signatures could fill a turn with.
  template <typename Wake>
  void wake_newest(Wake wake) {
    constexpr int kInATurn = 256;
    for (int i = 0; i < kInATurn && !waiting_.empty(); ++i, waiting_.pop()) {
      wake(waiting_.top().second);
    }
  }

 private:
  std::priority_queue<std::pair<Time, std::uint64_t>> waiting_;
};

}  // namespace holdfast::host
