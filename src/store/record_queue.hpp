#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/record.hpp"
#include "store/ranges.hpp"
#include "store/twin_reader.hpp"

namespace holdfast::store {

// A new records file, which takes the place of the runs with its numbers.
struct Spill {
  RecordRun file;
  std::vector<std::shared_ptr<const std::string>> parts;
};

// What recovery found of the records.
struct FoundRecords {
  // By their first records. Of runs that begin together, the one to keep comes first: the longest,
  // and then one that needs no more work under the `current` key.
  void sort_runs(KeyId current);

  std::vector<RecordRun> runs;  // In any order. They may overlap, and leave gaps.
  std::uint64_t released = 0;
  std::uint64_t end = 0;
  std::uint64_t last_opening = 0;
  // Records from here on are in batches whose sessions may never have been confirmed.
  std::uint64_t unconfirmed_from = UINT64_MAX;
};

// The records from append() until their release is durable:
//
//   released | durable, for the reader | being synced | appended
//
// A record is named by its number and by the opening that appended it. Numbers alone would repeat,
// since a store that was damaged or restored cannot know how far they had got.
class RecordQueue {
 public:
  // What the queue has to tell the thread that writes.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The file is not needed any more, and all records below `released` are released.
    virtual void discard(std::string file, std::uint64_t released) = 0;
    virtual void reader_has_reached(std::uint64_t released) = 0;
  };

  // `directories` are those of the store's copies. It discards the files whose records another run
  // has. REQUIRES: a survey has reconciled the runs, and its patches are written.
  RecordQueue(std::span<const int> directories, std::uint64_t store_id, Cipher& cipher,
              FoundRecords found, Listener& listener);

  // Its files are read from that copy first.
  void prefer(int directory) {
    if (disks_.prefer(directory)) stop_reading();
  }

  void append(std::uint64_t session, std::string_view bytes);
  // roll_back() takes back what was appended since mark(). REQUIRES: no commit in between.
  struct Mark {
    std::size_t bytes = 0;
    std::uint64_t end = 0;
  };
  [[nodiscard]] Mark mark() const { return {appended_.size(), end_}; }
  void roll_back(Mark mark) {
    appended_.resize(mark.bytes);
    end_ = mark.end;
  }
  [[nodiscard]] std::size_t appended_bytes() const { return appended_.size(); }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  // Hands over what was appended, for a batch. Null if there is nothing.
  std::shared_ptr<const std::string> seal();
  // That batch is durable.
  void synced();

  // Some of the oldest durable records, valid until the next call of this or of Store::finish().
  // None if all are released.
  std::span<const Record> peek();
  // REQUIRES: count is no more than peek() last gave.
  // If the reader did more than read, what it did goes into the next batch. Until that is durable a
  // crash must offer these records again, and so no file may show that they were released.
  void release(std::size_t count, bool with_effects = false);
  [[nodiscard]] std::uint64_t released() const { return released_; }
  // The numbers of the durable records that the reader has not had for good.
  [[nodiscard]] Range waiting() const {
    return {settled(), runs_.empty() ? released_ : runs_.back().end};
  }
  // The runs that the files and logs must still hold, without their bytes.
  [[nodiscard]] FoundRecords inventory() const;
  [[nodiscard]] std::uint64_t backlog_bytes() const { return backlog_bytes_; }

  // For a store that has turned out to be stale. Its last batches may never have been acknowledged,
  // and the peers may have sent those requests again to another copy. So their records are marked
  // as damaged, though with their bytes, if the session `is_refused`. Gives how many there were.
  std::size_t doubt_unconfirmed(const std::function<bool(std::uint64_t session)>& is_refused);
  // The marks last once the records below this are in files.
  std::uint64_t take_doubted_end() { return std::exchange(doubted_end_, 0); }

  // The released bytes of the oldest file that take_released_bytes() has not given yet.
  [[nodiscard]] bool has_released_bytes() const { return released_bytes_.size() > 0; }
  std::pair<std::string, Range> take_released_bytes();
  // It gives all of them again.
  void rewind_released_bytes() { released_bytes_.begin = 0; }

  // Whether the reader is still among the files, and enough for another waits below `end`. Those
  // records will need one too, and a whole log's worth at once would stall the sessions.
  [[nodiscard]] bool adds_to_backlog(std::uint64_t end) const;
  // Files for the durable records below `end` that only a log holds.
  [[nodiscard]] std::vector<Spill> plan_spills(std::uint64_t end);
  // Whether a file is under another key than the current one, and a file to replace the first few.
  [[nodiscard]] bool has_file_to_encrypt() const { return files_to_encrypt_ > 0; }
  [[nodiscard]] Spill plan_encryption();
  [[nodiscard]] bool has_clear_runs() const { return clear_runs_ > 0; }
  void spilled(const Spill& spill);

 private:
  void insert(const std::deque<RecordRun>::iterator& place, RecordRun run);
  std::deque<RecordRun>::iterator remove(const std::deque<RecordRun>::iterator& run);
  void count(const RecordRun& run, int sign);
  // The release of all records below this may reach the disk ahead of any batch.
  [[nodiscard]] std::uint64_t settled() const;
  void drop_released_runs();
  void stop_reading();
  void read_front_run();
  // Under the current key and format, with each header passed through `change`.
  std::string recode(const RecordRun& run, const std::function<void(RecordHeader&)>& change);
  void add_to(Spill& spill, const RecordRun& run);

  CopyReaders disks_;
  std::uint64_t store_id_;
  Cipher& cipher_;
  Listener& listener_;
  std::uint64_t released_;
  std::uint64_t end_;
  Range unconfirmed_;
  std::uint64_t doubted_end_ = 0;

  // The cursor ahead of the reader's first effect in the batch in flight, and in the next.
  std::optional<std::uint64_t> syncing_effects_from_;
  std::optional<std::uint64_t> next_effects_from_;
  std::deque<RecordRun> released_files_;  // They are discarded once that is settled.

  std::string appended_;
  RecordRun syncing_;
  std::deque<RecordRun> runs_;  // Both their firsts and their ends rise.
  std::uint64_t sealed_end_ = 0;
  std::uint64_t backlog_bytes_ = 0;
  std::size_t files_to_encrypt_ = 0;
  std::size_t clear_runs_ = 0;

  // Of the front run.
  std::optional<TwinReader> reader_;
  std::optional<StoredRecord> upcoming_;
  std::uint64_t opening_;  // The best guess for a damaged record.
  Range released_bytes_;
  std::vector<Record> offered_;
  std::vector<std::uint64_t> offered_ends_;  // Where each ends in the run, or zero if damaged.
  std::string offered_bytes_;
  std::size_t offered_from_ = 0;
};

}  // namespace holdfast::store
