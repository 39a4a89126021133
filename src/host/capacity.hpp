#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "base/descriptors.hpp"

namespace holdfast::host {

// How many sessions a worker can have. It leaves the store the descriptors that it needs.
inline std::size_t most_sockets() {
  constexpr std::size_t kSpareDescriptors = 64;
  return std::max(descriptor_limit(), 2 * kSpareDescriptors) - kSpareDescriptors;
}

// Counts against that. The limit is the process's, so all of its shards share the counts.
class Capacity {
 public:
  [[nodiscard]] std::size_t most() const { return most_; }
  // A session that waits for its socket keeps its place.
  [[nodiscard]] std::size_t room_for_sessions() const { return room(sessions); }
  [[nodiscard]] std::size_t room_for_sockets() const { return room(sockets); }

  static inline std::atomic<std::size_t> sessions = 0;
  static inline std::atomic<std::size_t> sockets = 0;

 private:
  [[nodiscard]] std::size_t room(std::size_t used) const { return most_ - std::min(most_, used); }

  std::size_t most_ = most_sockets();
};

}  // namespace holdfast::host
