#include "engine/backlog.hpp"

#include <algorithm>

namespace holdfast::engine {
namespace {

// A backlog of this size is allowed on any disk.
constexpr std::uint64_t kSmallBacklog = std::uint64_t{1} << 20;
// Room for two full logs, for the batches that are under way when the limit is reached, for their
// records' move to files, and for the input that then waits.
constexpr std::uint64_t kWorkingRoom = std::uint64_t{1} << 30;

// Records must not fill the disk, since a reader that changes anything needs a batch to free them.
std::uint64_t limit_for(const ports::Journal& journal, std::uint64_t bytes, std::uint64_t chosen) {
  const auto unused = bytes < kSmallBacklog / 2 ? std::nullopt : journal.room();
  if (!unused) return chosen;
  const std::uint64_t room = bytes + *unused;
  return std::min(chosen, std::max({kSmallBacklog, room / 3, room - std::min(room, kWorkingRoom)}));
}

}  // namespace

bool Backlog::review(const ports::Journal& journal) {
  const std::uint64_t bytes = journal.backlog_bytes();
  limit_ = limit_for(journal, bytes, options_.max_record_backlog);
  const Level before = level_;
  if (bytes > limit_) {
    if (!is_full()) options_.log("input waits for the record reader");
    level_ = Level::full;
  } else if (bytes > limit_ - (limit_ / 8) && is_low()) {
    level_ = Level::high;
    options_.log("the largest senders wait for the record reader");
  } else if (bytes <= limit_ - (limit_ / 4) && !is_low()) {
    level_ = Level::low;
    options_.log("input goes on");
  }
  return level_ != before;
}

}  // namespace holdfast::engine
