#pragma once

#include <algorithm>
#include <cstdint>

#include "holdfast/server.hpp"
#include "server/context.hpp"

namespace holdfast::server {

// options.max_memory, or its default for one of this many processes.
std::uint64_t memory_budget(const ServerOptions& options, unsigned workers = 1);

// Keeps what a store's sessions hold together within a budget, by resetting the largest.
//
// Sessions grow only by what goes into batches, so they are counted only when enough has gone
// there to have used up the room that the last count left.
class MemoryBudget {
 public:
  // A store that is loaded with more than `bytes` had a larger share. It may hold twice what it
  // has, but at most `undivided`, until it has shrunk.
  MemoryBudget(std::uint64_t bytes, std::uint64_t undivided)
      : bytes_(bytes), allowed_(std::max(bytes, undivided)) {}

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // Takes context.batch_bytes, as that is cleared.
  void add(std::uint64_t batch_bytes) { batched_ += batch_bytes; }
  // Not from a callback.
  void enforce(Context& context) {
    if (batched_ + context.batch_bytes >= count_at_) count(context);
  }

 private:
  void count(Context& context);

  std::uint64_t bytes_;
  std::uint64_t allowed_;
  std::uint64_t batched_ = 0;
  std::uint64_t count_at_ = 0;
};

}  // namespace holdfast::server
