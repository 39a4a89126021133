#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

namespace holdfast::store {

// Tells when a copy's disk has begun to hold the sessions back, and when that has ended. No I/O.
class DiskWatch {
 public:
  // What it took to write and sync one batch.
  struct Effort {
    std::chrono::steady_clock::duration time{};
    std::uint64_t bytes = 0;
  };

  // Gives words for the operator, if that batch changes the verdict.
  std::optional<std::string> note(Effort batch, std::chrono::steady_clock::time_point now);

 private:
  bool holds_back_ = false;
  // Of the batches in a row that have gone against the verdict.
  unsigned count_ = 0;
  Effort sum_;
  std::chrono::steady_clock::time_point since_;
};

}  // namespace holdfast::store
