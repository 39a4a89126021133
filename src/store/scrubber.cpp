#include "store/scrubber.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.hpp"
#include "store/directory.hpp"

namespace holdfast::store {
namespace {

// A batch waits for one step at most.
constexpr std::uint64_t kStep = std::uint64_t{512} << 10;
constexpr std::uint64_t kCostOfFile = std::uint64_t{16} << 10;
constexpr std::chrono::milliseconds kPause{10};

}  // namespace

Scrubber::Scrubber(const Lease& lease, std::uint64_t store_id, std::span<const int> directories,
                   const FoundRecords& records, std::optional<Clock::duration> gap)
    : lease_(lease),
      store_id_(store_id),
      released_(records.released),
      disks_(directories),
      gap_(gap) {
  if (directories.size() < 2) return;
  disks_.prefer(lease.directory());
  for (const RecordRun& run : records.runs) {
    if (!run.file.empty() && run.end > released_) runs_.push_back(run);
  }
  plan_next_step();
  if (!runs_.empty()) due_ = {};
}

// The page cache would hide what the disk has lost.
void Scrubber::begin_round() try {
  for (const std::string& name : list_directory(lease_.directory())) {
    std::optional<RecordRun> run = parse_records_name(name);
    const UniqueFd file = run ? open_if_present(lease_.directory(), name) : UniqueFd();
    if (!file) continue;
    drop_cached_pages(file.get());
    for (const DiskReader* disk : disks_.in_order()) {
      struct stat status{};
      if (fstatat(disk->directory(), name.c_str(), &status, 0) < 0) continue;
      run->size = std::max<std::uint64_t>(run->size, status.st_size);
    }
    runs_.push_back(std::move(*run));
  }
} catch (const std::system_error&) {
  return;  // The process may be out of descriptors. The rest waits for the next round.
}

void Scrubber::plan_next_step() {
  const std::optional<Clock::duration> pause = runs_.empty() ? gap_ : kPause;
  due_ = pause ? Clock::now() + *pause : Clock::time_point::max();
}

void Scrubber::step(std::uint64_t erasable) {
  if (Clock::now() < due_) return;
  if (runs_.empty()) begin_round();
  for (std::uint64_t cost = 0; cost < kStep && !runs_.empty();) {
    cost += check_next_record(std::max(erasable, released_));
  }
  plan_next_step();
}

void Scrubber::finish() {
  is_thorough_ = true;
  while (!runs_.empty()) check_next_record(released_);
}

// It may be the twin's disk that is away, which must not fail this copy.
std::optional<StoredRecord> Scrubber::next_if_readable(TwinReader& reader) const try {
  return reader.next();
} catch (const std::system_error&) {
  if (is_thorough_) throw;
  return std::nullopt;
}

std::uint64_t Scrubber::check_next_record(std::uint64_t erasable) {
  const std::string& name = runs_.front().file;
  if (!reader_) reader_.emplace(runs_.front(), store_id_, disks_.in_order(), erasable);
  const std::optional<StoredRecord> record = next_if_readable(*reader_);
  if (!record) {
    if (const UniqueFd file = std::exchange(mended_, {})) sync_data(file.get(), name);
    reader_.reset();
    runs_.pop_front();
    return kCostOfFile;
  }
  if (reader_->borrowed() && record->header.number >= erasable) {
    lease_.check_fence();
    if (!mended_) mended_.reset(openat(lease_.directory(), name.c_str(), O_RDWR | O_CLOEXEC));
    if (mended_ || errno != ENOENT) {
      write_at(check(mended_.get(), "open {}", name), record->whole, record->offset);
    }
  }
  return record->whole.size();
}

}  // namespace holdfast::store
