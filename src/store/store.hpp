#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "store/batch.hpp"
#include "store/lease.hpp"
#include "store/mirrored_writer.hpp"
#include "store/record_queue.hpp"
#include "store/recovery.hpp"
#include "store/saved_session.hpp"
#include "store/shelves.hpp"

namespace holdfast::store {

// Together these erase each dead byte within 8 s. See journal/store-erasure.md.
struct Limits {
  static constexpr std::size_t kNoShelves = SIZE_MAX;

  // A log is retired at this size, or at eight times its checkpoint if that is more.
  std::uint64_t log_bytes = std::uint64_t{16} << 20;
  // That is capped here, since recovery holds a log in memory.
  std::uint64_t most_log_bytes = std::uint64_t{256} << 20;
  // A log is also retired at this age, if the store holds anything that is no longer needed.
  std::chrono::milliseconds log_age{2000};
  // How long a checkpoint may take, and waits for the reader before moving its records to a file.
  std::chrono::milliseconds checkpoint_time{1000};
  // How long after it was written a retired log's byte is erased. This is well over twice
  // log_age, so that a steady load has overwritten it by then, even if its syncs are slow.
  std::chrono::milliseconds log_erasure{6500};
  // How long other dead bytes wait, in case they are overwritten or their neighbours die too.
  std::chrono::milliseconds erase_delay{500};
  // How long an idle store waits before it adds an empty batch.
  std::chrono::milliseconds seal_delay{100};
  // A session goes on a shelf once so many logs have had no change of it, or the second number if
  // it left its last shelf sooner than that. Sixteen images cost as much as erasing one.
  std::uint32_t short_rest = 1;
  std::uint32_t long_rest = 16;
  // A store gets its first shelf once so many sessions are idle.
  std::size_t least_idle = 512;
  // The pause between records files, as they are moved to a new key.
  std::chrono::milliseconds encryption_pause{250};
  // The pause between two checks of all records files and pieces.
  std::chrono::milliseconds scrub_gap = std::chrono::hours(1);
  // A failed copy is first tried again after ten of these.
  std::chrono::milliseconds tick{1000};
  // A mirror may hang for so many. Peers outlast twice that.
  std::uint64_t hang_ticks = 10;
};

// How far a batch took a session.
struct Durable {
  std::uint64_t id = 0;
  std::uint64_t input_end = 0;
  std::uint64_t output_end = 0;
  std::uint32_t flags = 0;
  std::uint64_t version = 0;
};

// Group commit for one thread's sessions and records. The caller owns the sessions, which are also
// the next batch: it keeps changing them while the last batch is being synced.
class Store {
 public:
  // Recovers the store into `found`. Ahead of the first commit(), the caller then add()s each of
  // found.sessions. All that are doubted or vanished are forgotten with the first batch.
  // It keeps a second copy in `mirror`, unless that is empty, and changes neither before `gate` has
  // admitted the better. Throws Unusable, Fenced, std::system_error and whatever the gate does.
  Store(const Lease& lease, const Gate& gate, Recovered& found, const Keys& keys = {},
        Limits limits = {}, Follower* follower = nullptr, const std::filesystem::path& mirror = {});

  [[nodiscard]] std::uint64_t id() const { return header_.store_id; }
  // As in this process's batches.
  [[nodiscard]] std::uint64_t opening() const { return cipher_.salt(); }

  // `session` stays where it is until forget(). A new one is saved with the next batch.
  void add(SavedSession& session);
  void changed(SavedSession& session);
  void forget(SavedSession& session);
  [[nodiscard]] std::span<SavedSession* const> sessions() const { return sessions_; }
  // Some output was dropped. That needs no entry, but the store now holds bytes to erase.
  void trimmed() { has_garbage_ = true; }
  // The same for any other change that may wait for a checkpoint.
  void revised(SavedSession& session);
  // Before a stop: the next batch notes what was dropped, so that it can be erased afterwards.
  void save_trims() { saves_trims_ = true; }
  // Peers wait while a store is erased after a stop. So ahead of one, serve on and call this every
  // few milliseconds. It has each byte erased as soon as it dies, and is true once little is left.
  bool hasten_erasure();
  // From the next batch on. Until it is called, batches say what the last one did.
  void set_plain(bool plain) { header_.flags = plain ? kServedPlain : 0; }
  // Ahead of the next batch, `identity` gets that format unless it has a later one.
  void raise_format(std::uint32_t format) { needed_format_ = std::max(needed_format_, format); }
  RecordQueue& records() { return *records_; }
  [[nodiscard]] const RecordQueue& records() const { return *records_; }

  // When commit() next has something to write. Never while a batch is in flight.
  [[nodiscard]] Clock::time_point due() const;
  // Starts a batch with all changes so far. If it is the `last`, it is not finished until all that
  // is due to be erased has been. REQUIRES: !syncing().
  void commit(Clock::time_point now, bool last = false);
  // Whether commit() would. A checkpoint copies all output that has not been dropped.
  [[nodiscard]] bool starts_checkpoint(Clock::time_point now) const;
  [[nodiscard]] bool syncing() const { return syncing_; }
  [[nodiscard]] bool has_changes() const;

  // Poll it for reading, then call finish().
  [[nodiscard]] int event_fd() const { return writer_.event_fd(); }
  // False if the batch is still in flight; else `durable` lists the sessions that it changed.
  // Throws Fenced, or std::system_error for a failed write or sync, now and ever after.
  bool finish(std::vector<Durable>& durable);
  // In place of finish(), while no batch is in flight. A copy may have failed while it was being
  // erased or mended, be ready to return or need writing anew, and a batch then becomes due. Throws
  // as finish().
  void notice_failure();
  // The last synced batch that had entries or records. Or else the last that was found on opening.
  [[nodiscard]] std::uint64_t last_change() const { return last_change_; }
  [[nodiscard]] bool disk_full() const { return writer_.disk_full(); }
  // How many more bytes it can take. Nothing if no disk says.
  [[nodiscard]] std::optional<std::uint64_t> room() const { return writer_.room(); }

  // Whether one of its two copies has failed, so that batches are durable without it.
  [[nodiscard]] bool lacks_copy() const { return writer_.lacks_copy(); }
  [[nodiscard]] unsigned failures() const { return writer_.failures(); }
  // How often a failed copy has been made again, which may change births() and folders().
  [[nodiscard]] unsigned remakes() const { return writer_.remakes(); }
  // Lines for the operator, about the copies that were repaired, have failed or are slow.
  std::vector<std::string> take_notices() { return writer_.take_notices(); }
  // As in Recovered, of the directory and the mirror. Zero for a copy that is not written.
  [[nodiscard]] std::array<std::uint64_t, 2> births() const { return writer_.births(); }
  // The birth times of their directories.
  [[nodiscard]] std::array<std::uint64_t, 2> folders() const { return writer_.folders(); }

 private:
  // When the bytes of a log were written.
  struct Stretch {
    Range range;
    Clock::time_point began;
  };

  void continue_from(Recovered& found);
  [[nodiscard]] bool log_is_full() const;
  void start_checkpoint(Clock::time_point now);
  void advance_checkpoint(std::size_t budget, Clock::time_point now);
  void retire_other_log(Clock::time_point now);
  void erase_in(Clock::duration delay, std::string file, Range range);
  std::size_t encode_changes();
  std::size_t encode(SavedSession& session, bool image);
  [[nodiscard]] bool needs_image(const SavedSession& session) const;
  void list_as_awake(SavedSession& session);
  void unlist_as_awake(SavedSession& session);
  [[nodiscard]] bool is_idle(const SavedSession& session) const;
  [[nodiscard]] bool wants_shelves() const;
  void plan_shelves();
  std::size_t shelve_some();
  void wake(SavedSession& session);
  void start_job(Clock::time_point now);
  bool poll_job();
  void watch_disks();
  void tend_copies();
  bool tend_proofreaders();
  std::size_t mark_damaged(std::vector<Place> places);
  [[nodiscard]] std::vector<Place> places_of_pieces() const;
  [[nodiscard]] Inventory take_inventory() const;
  void erase_all_that_is_dead();

  std::shared_ptr<WriteJob> job_ = std::make_shared<WriteJob>();
  MirroredWriter writer_;
  std::map<const Side*, DiskWatch> disk_watches_;
  unsigned failures_ = 0;  // The writer's, when the last job ended.
  Limits limits_;
  BatchHeader header_;  // Of the latest batch.
  Cipher cipher_;
  std::uint64_t log_end_ = 0;
  PieceSpace space_{0};
  std::optional<BatchEncoder> encoder_;
  std::optional<Shelves> shelves_;
  std::optional<RecordQueue> records_;

  std::vector<SavedSession*> sessions_;
  std::vector<SavedSession*> awake_;  // Those that are on no shelf.
  std::vector<SavedSession*> changed_;
  std::vector<std::uint64_t> forgotten_;
  bool batch_changes_ = false;
  std::uint64_t last_change_ = 0;
  std::vector<Range> forgotten_pieces_;
  RangeSet freeing_;
  std::vector<Durable> in_flight_;
  std::uint32_t declared_format_ = writer_.format();  // In `identity`.
  std::uint32_t needed_format_ = kFormat;
  bool syncing_ = false;
  bool unsealed_ = false;  // The latest batch has contents, and no successor to vouch for it.
  bool has_garbage_ = false;
  bool saves_trims_ = false;
  bool hastens_ = false;
  unsigned hasty_retirements_ = 0;
  Clock::time_point committed_at_;
  Clock::time_point encrypt_at_;

  Clock::time_point log_started_at_;
  std::array<std::vector<Stretch>, 2> written_;  // What each log holds that is not retired.
  std::uint32_t checkpoints_ = 0;                // That this process has begun.
  bool has_planned_shelves_ = false;             // For the current log.
  std::size_t unsorted_ = 0;   // In `awake_`, those from this index on are to stay there.
  std::size_t unvisited_ = 0;  // And those from this one on have an image in the current log.
  std::uint64_t image_bytes_ = 0;
  std::uint64_t old_records_end_ = 0;  // Records below this are in the other log.
  std::array<std::uint64_t, 2>
      earlier_ends_{};     // Of the records, two batches and one before the latest.
  bool retiring_ = false;  // The next batch lets the other log be erased.
};

// Erases all that is dead in a store that nobody has, moves it to the current key, and takes its
// shelves down so that release 0.6.0 can have it. It stops early if another process asks for the
// store, since that one will erase it.
void erase_dead_data(const std::filesystem::path& path, Gate gate, const Keys& keys,
                     const std::filesystem::path& mirror = {});

}  // namespace holdfast::store
