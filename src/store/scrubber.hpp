#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "store/eraser.hpp"
#include "store/lease.hpp"
#include "store/record_queue.hpp"
#include "store/twin_reader.hpp"

namespace holdfast::store {

// Goes through a copy's records files after its opening, and again after each `gap`, and puts back
// from its twin what damage has taken. They may hold a gigabyte, which is too much for a start to
// wait for. It belongs to the thread that writes and erases that copy, so it cannot bring an erased
// record back.
class Scrubber {
 public:
  // `directories` are those of all copies. With only one, there is nothing to do.
  Scrubber(const Lease& lease, std::uint64_t store_id, std::span<const int> directories,
           const FoundRecords& records, std::optional<Clock::duration> gap = {});

  [[nodiscard]] Clock::time_point due() const { return due_; }
  // Does a little, if it is due. Records below `erasable` may have been erased.
  void step(std::uint64_t erasable);
  // Does all that is left. Throws std::system_error rather than skip what it cannot read.
  void finish();

 private:
  void begin_round();
  void plan_next_step();
  std::optional<StoredRecord> next_if_readable(TwinReader& reader) const;
  // Gives what that has cost, in bytes read.
  std::uint64_t check_next_record(std::uint64_t erasable);

  const Lease& lease_;
  std::uint64_t store_id_;
  std::uint64_t released_;
  CopyReaders disks_;
  std::deque<RecordRun> runs_;
  std::optional<TwinReader> reader_;  // Of the front run.
  UniqueFd mended_;                   // Its file, once that has been written to.
  std::optional<Clock::duration> gap_;
  Clock::time_point due_ = Clock::time_point::max();
  bool is_thorough_ = false;
};

}  // namespace holdfast::store
