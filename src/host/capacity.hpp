#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "base/descriptors.hpp"

namespace holdfast::host {

// The limit on open files, less those that the application wants for itself.
inline std::size_t descriptors_beside(std::size_t reserved) {
  const std::size_t limit = descriptor_limit();
  return limit - std::min(limit, reserved);
}

// How many sessions a worker can have. It leaves its stores the descriptors that they need.
inline std::size_t most_sockets(std::size_t stores = 1, std::size_t limit = descriptor_limit()) {
  constexpr std::size_t kSpareDescriptors = 64;
  constexpr std::size_t kForAnotherStore = 32;
  const std::size_t spare =
      kSpareDescriptors + (kForAnotherStore * (std::max<std::size_t>(stores, 1) - 1));
  return std::max(limit, spare + kSpareDescriptors) - spare;
}

// Counts against that. The limit is the process's, so all of its shards share the counts.
class Capacity {
 public:
  explicit Capacity(std::size_t reserved) : limit_(descriptors_beside(reserved)) {}

  [[nodiscard]] std::size_t most() const { return most_sockets(stores, limit_); }
  // A session that waits for its socket keeps its place.
  [[nodiscard]] std::size_t room_for_sessions() const { return room(sessions); }
  [[nodiscard]] std::size_t room_for_sockets() const { return room(sockets); }

  static inline std::atomic<std::size_t> sessions = 0;
  static inline std::atomic<std::size_t> sockets = 0;
  static inline std::atomic<std::size_t> stores = 1;  // Of a worker of serve().

 private:
  [[nodiscard]] std::size_t room(std::size_t used) const {
    const std::size_t all = most();
    return all - std::min(all, used);
  }

  std::size_t limit_;
};

}  // namespace holdfast::host
