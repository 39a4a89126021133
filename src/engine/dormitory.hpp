#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "ports/journal.hpp"

namespace holdfast::engine {

// Keeps the sessions that sleep, as they were loaded. See ports::Waker.
class Dormitory {
 public:
  using Stored = std::unique_ptr<ports::StoredSession>;

  // Only these bits of an id tell sessions apart.
  explicit Dormitory(std::uint64_t id_bits) : id_bits_(id_bits) {}

  // Whether it has no event coming until its peer speaks. A timer waits for the socket anyway.
  static bool is_idle(const ports::StoredSession& stored) {
    const ports::Progress& now = stored.progress;
    const ports::Progress idle{.settled = now.settled,
                               .timer = now.timer,
                               .opened = true,
                               .timer_is_own = now.timer_is_own,
                               .own_framing = now.own_framing};
    return now == idle && stored.carried.empty() && stored.streams.input.empty();
  }

  // Call close() after the last.
  void add(Stored stored) {
    state_bytes_ += stored->streams.state.size();
    beds_.emplace_back(stored->streams.id & id_bits_, std::move(stored));
    ++size_;
  }
  void close() { std::ranges::sort(beds_, {}, &Bed::first); }

  // Null unless it sleeps.
  [[nodiscard]] ports::StoredSession* find(std::uint64_t id) {
    const auto bed = bed_of(id);
    return bed != beds_.end() ? bed->second.get() : nullptr;
  }
  // REQUIRES: it sleeps.
  Stored take(std::uint64_t id) {
    Stored stored = std::move(bed_of(id)->second);
    state_bytes_ -= stored->streams.state.size();
    if (--size_ == 0) beds_ = std::vector<Bed>();
    return stored;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::uint64_t state_bytes() const { return state_bytes_; }
  [[nodiscard]] std::vector<std::uint64_t> ids() const {
    std::vector<std::uint64_t> all;
    for (const auto& [key, stored] : beds_) {
      if (stored) all.push_back(key);
    }
    return all;
  }

 private:
  using Bed = std::pair<std::uint64_t, Stored>;

  std::vector<Bed>::iterator bed_of(std::uint64_t id) {
    const auto bed = std::ranges::lower_bound(beds_, id & id_bits_, {}, &Bed::first);
    return bed != beds_.end() && bed->first == (id & id_bits_) ? bed : beds_.end();
  }

  std::uint64_t id_bits_;
  std::vector<Bed> beds_;
  std::size_t size_ = 0;
  std::uint64_t state_bytes_ = 0;
};

}  // namespace holdfast::engine
