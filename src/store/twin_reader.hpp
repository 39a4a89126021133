#pragma once

#include <cstdint>
#include <deque>
#include <exception>
#include <optional>
#include <vector>

#include "store/run_reader.hpp"

namespace holdfast::store {

// Goes through a run as RunReader does. A record that the first copy of its file lacks is looked
// for in the others, which are otherwise not read.
class TwinReader {
 public:
  // Records below `from` are left out. The disks must outlive it.
  TwinReader(RecordRun run, std::uint64_t store_id, std::vector<DiskReader*> disks,
             std::uint64_t from = 0);

  [[nodiscard]] const RecordRun& run() const { return run_; }
  // Valid until the next call. Throws std::system_error rather than skip a record that a disk which
  // is away may have.
  std::optional<StoredRecord> next();
  // Where the record that next() gave ends, and whether the first copy lacks it.
  [[nodiscard]] std::uint64_t offset() const { return sources_[giver_].reader.offset(); }
  [[nodiscard]] bool borrowed() const { return giver_ != 0; }

 private:
  struct Source {
    Source(const RecordRun& run, std::uint64_t store_id, DiskReader& from)
        : reader(run, store_id, from) {}

    RunReader reader;
    std::optional<StoredRecord> record;
    bool ended = false;
  };

  const std::optional<StoredRecord>& advance(std::size_t index);

  RecordRun run_;
  std::uint64_t store_id_;
  std::vector<DiskReader*> disks_;
  std::deque<Source> sources_;
  std::uint64_t wanted_;
  std::size_t giver_ = 0;
  std::exception_ptr failure_;
};

}  // namespace holdfast::store
