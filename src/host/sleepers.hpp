#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "ports/wire.hpp"

namespace holdfast::host {

struct Exchange;

// The wire's side of the sessions that sleep. See ports::Waker, and journal/seal.md.
class Sleepers {
 public:
  Sleepers() = default;
  Sleepers(const Sleepers&) = delete;
  Sleepers& operator=(const Sleepers&) = delete;
  ~Sleepers();

  // As ports::Wire::let_sleep().
  bool add(const store::SavedSession& session, ports::Waker& waker);
  // Asks the filter, and has a line loaded for each that is not at rest. Gives the others. Call it
  // once, when the filter has begun to list those that speak.
  std::vector<const store::SavedSession*> sort_out(const Exchange& exchange);
  [[nodiscard]] bool are_sorted_out() const { return unsorted_.empty(); }

  // Each of these then has a line, with a verdict if one can be had.
  void wake(std::span<const std::uint64_t> sessions) const {
    if (count_ > 0) waker_->wake(sessions);
  }
  // So many have been woken.
  void note_woken(std::size_t count);
  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] bool empty() const { return count_ == 0; }

 private:
  ports::Waker* waker_ = nullptr;
  std::vector<const store::SavedSession*> unsorted_;
  std::size_t count_ = 0;  // Each keeps its place in Capacity::sessions.
  bool has_seen_tls_ = false;
};

}  // namespace holdfast::host
