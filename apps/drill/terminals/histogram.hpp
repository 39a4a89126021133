#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "clock.hpp"

namespace drill {

// Durations, to 1 part in 64, that several processes may add to at once.
class Histogram {
 public:
  void add(Nanos duration, std::uint32_t times = 1) {
    duration = std::max<Nanos>(duration, 0);
    buckets_[bucket_of(duration)].fetch_add(times, std::memory_order_relaxed);
    raise_max(duration);
  }

  void add_all(const Histogram& other) {
    for (std::size_t i = 0; i < kBuckets; ++i) buckets_[i] += other.buckets_[i];
    raise_max(other.max_);
  }

  [[nodiscard]] Nanos max() const { return max_; }

  [[nodiscard]] std::uint64_t count() const {
    std::uint64_t total = 0;
    for (const auto& bucket : buckets_) total += bucket;
    return total;
  }

  // Rounds up, so a figure is never flattered. Zero if there are no samples.
  [[nodiscard]] Nanos quantile(double share) const { return at_rank(rank_of(share, count())); }

  // The same with `endless` more durations that never ended. Empty if it falls among those.
  [[nodiscard]] std::optional<Nanos> quantile(double share, std::int64_t endless) const {
    const std::uint64_t rank = rank_of(share, count() + static_cast<std::uint64_t>(endless));
    return rank > count() ? std::nullopt : std::optional(at_rank(rank));
  }

  // Each duration that occurs, rounded up, and how often.
  [[nodiscard]] std::vector<std::pair<double, std::uint32_t>> in_seconds() const {
    std::vector<std::pair<double, std::uint32_t>> pairs;
    for (std::size_t i = 0; i < kBuckets; ++i) {
      if (buckets_[i] != 0) pairs.emplace_back(to_seconds(end_of(i)), buckets_[i]);
    }
    return pairs;
  }

 private:
  static constexpr std::size_t kSteps = 64;
  static constexpr std::size_t kBuckets = kSteps * 26;

  static std::uint64_t rank_of(double share, std::uint64_t count) {
    return static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count)));
  }

  [[nodiscard]] Nanos at_rank(std::uint64_t rank) const {
    std::uint64_t seen = 0;
    for (std::size_t i = 0; i + 1 < kBuckets; ++i) {
      seen += buckets_[i];
      if (seen >= rank) return end_of(i);
    }
    return max();
  }

  [[nodiscard]] Nanos end_of(std::size_t bucket) const {
    return bucket + 1 < kBuckets ? std::min(start_of(bucket + 1), max()) : max();
  }

  static std::size_t bucket_of(Nanos duration) {
    const auto micros = static_cast<std::uint64_t>(duration / kMicrosecond);
    const auto shift = static_cast<std::size_t>(std::bit_width(micros / (2 * kSteps)));
    return std::min(shift * kSteps + (micros >> shift), kBuckets - 1);
  }

  static Nanos start_of(std::size_t bucket) {
    const std::size_t shift = std::max<std::size_t>(bucket / kSteps, 1) - 1;
    return static_cast<Nanos>((bucket - shift * kSteps) << shift) * kMicrosecond;
  }

  void raise_max(Nanos duration) {
    Nanos seen = max_.load(std::memory_order_relaxed);
    while (duration > seen && !max_.compare_exchange_weak(seen, duration)) {
    }
  }

  std::array<std::atomic<std::uint32_t>, kBuckets> buckets_{};
  std::atomic<Nanos> max_{};
};

}  // namespace drill
