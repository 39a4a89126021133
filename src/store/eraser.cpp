#include "store/eraser.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.hpp"
#include "store/directory.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kChunk = std::uint64_t{256} << 10;
constexpr Clock::duration kChunkInterval = 15ms;
constexpr Clock::duration kLongestSpread = 1s;
// One wake-up erases all that is due this soon after it.
constexpr auto kLookAhead = 20ms;
// Each spent file costs a sync, so the next batch waits for no more than so many.
constexpr std::size_t kSpentAtOnce = 2;
// What a short range counts for in a slice.
constexpr std::uint64_t kLeastCost = std::uint64_t{16} << 10;
// Haste spares so much of each log, since the next batches overwrite it anyway.
constexpr std::uint64_t kBusyHead = std::uint64_t{128} << 10;
// An erased log keeps this much of its room, so that its next use allocates nothing.
constexpr std::uint64_t kKeptLog = std::uint64_t{32} << 20;

// Left dirty, zeros would all be flushed by the file's next sync, which a batch waits for. An empty
// range means the whole file.
void start_writing(int file, Range range) {
  sync_file_range(file, static_cast<off_t>(range.begin), static_cast<off_t>(range.size()),
                  SYNC_FILE_RANGE_WRITE);
}

void shorten(int file, std::uint64_t length) {
  if (file_size(file) <= length) return;
  // Zeros that have not left the page cache would be dropped with the file's blocks.
  sync_data(file, "the store");
  check(ftruncate(file, static_cast<off_t>(length)), "shorten a store's file");
}

}  // namespace

Eraser::Eraser(const Lease& lease, std::array<int, kFileNames.size()> files)
    : lease_(lease), files_(files) {
  for (const std::string& name : list_directory(lease.directory())) {
    if (const auto released = parse_spent_name(name)) spent_.push_back({name, *released});
    if (name == "draft") discard(std::array{Discard{name, 0}});  // Format 1 had one name for all.
  }
}

void Eraser::schedule(const std::string& file, Range range, Clock::time_point due) {
  if (range.begin >= range.end) return;
  Target& target = targets_[file];
  cut_out(target, range);
  const auto count = static_cast<Clock::rep>((range.size() / kChunk) + 1);
  const Clock::duration interval = std::min(kChunkInterval, kLongestSpread / count);
  due_ = std::min(due_, due);
  for (std::uint64_t at = range.begin; at < range.end; at += kChunk, due += interval) {
    target.chunks[at] = {std::min(at + kChunk, range.end), due};
  }
}

void Eraser::cancel(unsigned file, Range range) {
  needed_[file] = std::max(needed_[file], range.end);
  const auto found = targets_.find(std::string_view(kFileNames[file]));
  if (found != targets_.end()) cut_out(found->second, range);
}

void Eraser::cut_out(Target& target, Range range) {
  auto& chunks = target.chunks;
  auto at = chunks.lower_bound(range.begin);
  if (at != chunks.begin() && std::prev(at)->second.end > range.begin) {
    Chunk& before = std::prev(at)->second;
    if (before.end > range.end) chunks[range.end] = before;
    before.end = range.begin;
  }
  while (at != chunks.end() && at->first < range.end) {
    auto node = chunks.extract(at++);
    node.key() = range.end;
    if (node.mapped().end > range.end) chunks.insert(std::move(node));
  }
}

void Eraser::discard(std::span<const Discard> files) {
  lease_.check_fence();
  for (const auto& [file, released] : files) {
    const std::string spent = spent_name(released);
    rename_as_spent(lease_.directory(), file, spent);
    targets_.erase(file);
    spent_.push_back({spent, released});
  }
  // Under its old name, an erased file would pass for lost records.
  check(fsync(lease_.directory()), "sync the store's directory");
}

void Eraser::take_up_spent(std::size_t most) {
  for (; most > 0 && !spent_.empty(); --most, spent_.pop_front()) {
    const auto& [name, released] = spent_.front();
    struct stat status{};
    if (fstatat(lease_.directory(), name.c_str(), &status, 0) < 0) continue;
    targets_[name].released = released;
    schedule(name, {0, static_cast<std::uint64_t>(status.st_size)}, Clock::now());
  }
}

void Eraser::cursor_is_durable(std::uint64_t released) {
  durable_cursor_ = released;
  remove_finished_files();
}

void Eraser::erase(Clock::time_point horizon, std::uint64_t written) try {
  if (horizon < due()) return;
  slice_ = kChunk + written;
  const std::size_t in_hand = std::ranges::count_if(targets_, [](const auto& each) {
    return each.second.released && !each.second.chunks.empty();
  });
  take_up_spent(horizon == Clock::time_point::max()
                    ? SIZE_MAX
                    : kSpentAtOnce - std::min(kSpentAtOnce, in_hand));
  if (horizon != Clock::time_point::max()) horizon += kLookAhead;
  due_ = Clock::time_point::max();
  has_more_ = false;
  for (auto& [name, target] : targets_) erase(name, target, horizon);
  remove_finished_files();
} catch (const std::system_error&) {
  has_more_ = true;  // The disk may only be full.
  throw;
}

std::uint64_t Eraser::unerased_bytes() const {
  std::uint64_t bytes = spent_.size() * kChunk;
  for (const auto& [name, target] : targets_) {
    for (const auto& [begin, chunk] : target.chunks) bytes += chunk.end - begin;
  }
  return bytes;
}

Clock::time_point Eraser::due() const {
  return spent_.empty() && !has_more_ ? due_ : Clock::time_point();
}

void Eraser::erase_spent_files() {
  take_up_spent(SIZE_MAX);
  for (auto& [name, target] : targets_) {
    if (target.released) erase(name, target, Clock::time_point::max());
  }
  remove_finished_files();
}

void Eraser::erase_everything() {
  yields_ = true;
  erase(Clock::time_point::max());
  for (const int file : files_) {
    if (!lease_.wanted()) sync_data(file, "the store");
  }
}

void Eraser::erase(const std::string& name, Target& target, Clock::time_point horizon) {
  const auto index =
      static_cast<unsigned>(std::ranges::find(kFileNames, name) - kFileNames.begin());
  const bool in_place = index < kFileNames.size();
  UniqueFd opened;
  // No successor needs the bytes that are erased from other files, so those need no announcement.
  const auto change = [&](const auto& action) {
    if (in_place) return lease_.change(index, [&] { action(files_[index]); });
    lease_.check_fence();
    if (!opened) opened.reset(openat(lease_.directory(), name.c_str(), O_RDWR | O_CLOEXEC));
    if (opened || errno != ENOENT) action(check(opened.get(), "open {}", name));
  };
  const std::size_t erased = std::erase_if(target.chunks, [&](const auto& each) {
    const Range range{each.first, each.second.end};
    const bool is_due = each.second.due <= horizon || target.released;
    const bool is_sliced = horizon != Clock::time_point::max() && !(in_place && is_due);
    const bool is_hastened = hastens_ && (index >= kPiecesFile || range.end > kBusyHead);
    has_more_ |= (is_due || is_hastened) && slice_ == 0;
    if (!(is_due || is_hastened) || (is_sliced && slice_ == 0) || (yields_ && lease_.wanted())) {
      due_ = std::min(due_, each.second.due);
      return false;
    }
    if (is_sliced) slice_ -= std::min(slice_, std::max(range.size(), kLeastCost));
    change([&](int file) {
      if (!target.released && reads_as_zeros(file, range)) return;
      write_zeros(file, range);
      // Several pieces may share a block, which is then written once.
      if (index != kPiecesFile) start_writing(file, range);
      // A log's first header names a key, which must not be needed again after a power failure.
      const bool is_head = index < kPiecesFile && range.begin == 0;
      // Slices must not pile up in the disk's queue, ahead of a batch.
      if (is_head || (is_sliced && slice_ == 0)) sync_data(file, "the store");
    });
    return true;
  });
  if (erased > 0 && index == kPiecesFile) start_writing(files_[index], {});
  if (erased == 0 || !target.chunks.empty()) return;
  if (in_place) {
    const std::uint64_t kept = index == kPiecesFile ? 0 : kKeptLog;
    change([&](int file) { shorten(file, std::max(needed_[index], kept)); });
  } else if (target.released) {
    change([](int file) { shorten(file, 0); });
  }
}

// After a restart, most of what has to be erased has been already. A spent file is not asked, since
// nothing would overwrite its blocks later if the page cache were wrong.
bool Eraser::reads_as_zeros(int file, Range range) {
  buffer_.resize(range.size());
  const ssize_t got = pread(file, buffer_.data(), buffer_.size(), static_cast<off_t>(range.begin));
  return got >= 0 && buffer_.find_first_not_of('\0') >= static_cast<std::size_t>(got);
}

void Eraser::write_zeros(int file, Range range) {
  buffer_.assign(std::min(range.end, std::max(file_size(file), range.begin)) - range.begin, '\0');
  const auto offset = static_cast<off_t>(range.begin);
  const auto length = static_cast<off_t>(buffer_.size());
  try {
    write_at(file, buffer_, range.begin);
  } catch (const std::system_error& error) {
    if (!means_full(error)) throw;
    // A file system that cannot overwrite in place can still drop the bytes.
    check(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length),
          "erase a part of the store");
  }
}

void Eraser::remove_finished_files() {
  std::erase_if(targets_, [this](const auto& each) {
    const auto& [name, target] = each;
    if (!target.chunks.empty() || target.released > durable_cursor_) return false;
    if (target.released) {
      lease_.check_fence();
      unlinkat(lease_.directory(), name.c_str(), 0);  // If this fails, the next opening tries.
    }
    return true;
  });
}

}  // namespace holdfast::store
