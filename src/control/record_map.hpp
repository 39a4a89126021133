// An owner's side of the file of version records: a shared mapping, which outlives the process
// without a sync. Nothing here takes a lock, and only mapping the file makes a system call.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "control/record_layout.hpp"
#include "holdfast/store_marks.hpp"

namespace holdfast::control {

class RecordMap;

// One owner's hold on one record. It remembers the cells as it last saw them, and changes them only
// from those values. It needs its RecordMap to live.
class HeldRecord {
 public:
  [[nodiscard]] const VersionState& state() const { return state_; }
  [[nodiscard]] const Progress& progress() const { return progress_; }
  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] const Origin& origin() const { return origin_; }

  // Starts to load what swap() changes. Its atomic operations would each wait for memory in turn.
  void prefetch() const { __builtin_prefetch(slot_, 1); }
  // The whole file has been ruined, and this record with it. No store can be admitted by it any
  // more, so swaps change only this copy, from which it will be written to the next file.
  [[nodiscard]] bool is_orphaned() const;
  // Both return false, and change nothing, if another has changed the record's state meanwhile.
  [[nodiscard]] bool swap(const VersionState& next);
  [[nodiscard]] bool swap(const Progress& next);
  // No more output than this can have been written, so the file's offset goes no further, whatever
  // progress() says.
  static constexpr std::uint64_t kUnbounded = UINT64_MAX;
  [[nodiscard]] bool bound_output(std::uint64_t end);
  [[nodiscard]] std::uint64_t output_bound() const { return output_bound_; }
  // What the state has become. Nothing if the record was freed or damaged.
  [[nodiscard]] std::optional<VersionState> present_state() const;

  [[nodiscard]] std::atomic_ref<std::uint32_t> crashes() const {
    return std::atomic_ref(slot_->crashes);
  }
  [[nodiscard]] std::atomic_ref<std::uint16_t> seq_bands() const {
    return std::atomic_ref(slot_->seq_bands);
  }
  void set_options(const PackedOptions& options);
  [[nodiscard]] std::optional<PackedOptions> options() const;

 private:
  friend class RecordMap;
  HeldRecord(const RecordMap& map, RecordSlot& slot, const Record& record);

  const RecordMap* map_;
  RecordSlot* slot_;
  std::uint64_t id_;
  Origin origin_;
  std::optional<PackedOptions> options_;
  VersionState state_;
  Progress progress_;
  std::uint64_t output_bound_ = kUnbounded;
  Cell state_cell_;
  Cell progress_cell_;
};

// Safe from any thread.
class RecordMap {
 public:
  // Throws std::system_error, with Errc::no_record if it is no sound file of records.
  explicit RecordMap(int file);
  RecordMap(const RecordMap&) = delete;
  RecordMap& operator=(const RecordMap&) = delete;
  ~RecordMap();

  [[nodiscard]] std::uint64_t id() const { return header_.id; }
  // It has been overwritten or cut short, so the daemon will make another.
  [[nodiscard]] bool is_ruined() const;
  // For a handler of SIGBUS. If the address is in a map, whose file must have been cut short, makes
  // that map all zeros and gives true.
  static bool absorb_fault(const void* address);
  // The daemon has made the file larger, so map it again. Records that are held stay good.
  [[nodiscard]] bool outgrown() const;
  // Takes now the page faults that finding many records would take.
  void map_pages() const;
  // Begins to bring that session's likeliest place into the processor's cache.
  void prefetch(std::uint64_t id) const;

  // Nothing if there is no room, or the session has a record already.
  [[nodiscard]] std::optional<HeldRecord> make(const Record& record) const;
  // Frees one of that session's places, whose record has ended and `is_forgotten` by the filter.
  // This is the daemon's work, for as long as there is one.
  bool make_room(std::uint64_t id, const std::function<bool(const Origin&)>& is_forgotten) const;
  // Nothing if it is missing or damaged.
  [[nodiscard]] std::optional<HeldRecord> find(std::uint64_t id) const;
  // Whether any sound record passes the test. It may have to read the whole file.
  [[nodiscard]] bool any_of(const std::function<bool(const HeldRecord&)>& test) const;
  // Moves a record here from another file, while its owner may be swapping it. Each of those swaps
  // is either moved too, or fails. Nothing if the record is no longer that incarnation's.
  [[nodiscard]] std::optional<HeldRecord> move_in(const HeldRecord& old,
                                                  std::uint32_t incarnation) const;
  // Makes an orphaned record again. REQUIRES: nobody is swapping it, and the table has just shown
  // that the session is still its owner's. A fenced owner's copy has an old version.
  [[nodiscard]] std::optional<HeldRecord> remake(const HeldRecord& old) const;

  // The ids of all sessions whose records have not ended.
  [[nodiscard]] std::vector<std::uint64_t> open_sessions() const;

  [[nodiscard]] std::atomic_ref<std::int64_t> word(HeaderWord word) const {
    return std::atomic_ref(*reinterpret_cast<std::int64_t*>(start_ + static_cast<int>(word)));
  }
  [[nodiscard]] std::atomic_ref<std::uint32_t> number(HeaderNumber number) const {
    return std::atomic_ref(*reinterpret_cast<std::uint32_t*>(start_ + static_cast<int>(number)));
  }

  // Zero if the store has none.
  [[nodiscard]] std::uint64_t mark(std::uint64_t store_id, Mark kind) const;
  void set_mark(std::uint64_t store_id, Mark kind, std::uint64_t value) const;
  // False, with nothing changed, unless the store has that mark and it is `from`.
  [[nodiscard]] bool swap_mark(std::uint64_t store_id, Mark kind, std::uint64_t from,
                               std::uint64_t to) const;
  void erase_mark(std::uint64_t store_id, Mark kind) const;
  // The ids of the stores that have a Mark::change and a Mark::backlog.
  [[nodiscard]] std::vector<std::uint64_t> marked_stores() const;

 private:
  [[nodiscard]] RecordSlot& slot_at(std::uint64_t index) const;
  [[nodiscard]] std::span<Cell> marks() const;
  // The first cell with that key, from the place of `near` on. Null if there is none.
  [[nodiscard]] Cell* find_mark(std::uint64_t key, std::uint64_t near) const;
  void evict_mark() const;

  RecordHeader header_;
  std::byte* start_;
};

}  // namespace holdfast::control
