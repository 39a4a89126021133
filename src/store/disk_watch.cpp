#include "store/disk_watch.hpp"

#include <fmt/format.h>

#include <utility>

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

// Batches grow as a disk falls behind, so it shows in their time, whatever the disk's speed.
constexpr auto kSlowBatch = 50ms;
// A single stall is no verdict, and neither is a short burst.
constexpr unsigned kLeastBatches = 10;
constexpr auto kLeastTime = 5s;

}  // namespace

std::optional<std::string> DiskWatch::note(Effort batch,
                                           std::chrono::steady_clock::time_point now) {
  if ((batch.time >= kSlowBatch) == holds_back_) {
    count_ = 0;
    return std::nullopt;
  }
  if (count_++ == 0) {
    sum_ = {};
    since_ = now;
  }
  sum_ = {sum_.time + batch.time, sum_.bytes + batch.bytes};
  if (count_ < kLeastBatches || now - since_ < kLeastTime) return std::nullopt;
  const auto each_ms = sum_.time / std::exchange(count_, 0) / 1ms;
  holds_back_ = !holds_back_;
  if (!holds_back_) return "keeps up again";
  return fmt::format("holds the sessions back: a batch takes {} ms, and this copy gets {:.1f} MB/s",
                     each_ms, static_cast<double>(sum_.bytes) / (sum_.time / 1.0us));
}

}  // namespace holdfast::store
