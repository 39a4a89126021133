#pragma once

#include <algorithm>
#include <cstdint>

#include "engine/sessions.hpp"

namespace holdfast::engine {

// Keeps what a store's sessions hold together within Options::max_memory, by resetting the largest.
//
// Sessions grow only by what goes into batches, so they are counted only when enough has gone
// there to have used up the room that the last count left.
class MemoryBudget {
 public:
  explicit MemoryBudget(const Options& options)
      : options_(options), allowed_(std::max(options.max_memory, options.undivided_memory)) {}

  void enforce(Sessions& sessions, const Batches& batches) {
    if (batches.total() >= count_at_) count(sessions, batches.total());
  }
  [[nodiscard]] std::uint64_t held() const { return held_; }

 private:
  void count(Sessions& sessions, std::uint64_t batched);

  const Options& options_;
  std::uint64_t allowed_;
  std::uint64_t held_ = 0;
  std::uint64_t count_at_ = 0;
};

}  // namespace holdfast::engine
