#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/copies.hpp"
#include "store/remaker.hpp"

namespace holdfast::store {

struct Copies;
struct Copy;
struct Survey;

// Writes a store and its mirror, if it has one. Each gets every job, on a thread of its own, and a
// job is done when both have synced it. A copy that fails is left out until it has been made
// again, for as long as the other works. See journal/store-mirror.md.
class MirroredWriter final : public RecordQueue::Listener {
 public:
  struct Pace {
    Clock::duration scrub_gap;
    Clock::duration tick;  // The unit of the waits for a copy that hangs or has failed.
    std::uint64_t hang_ticks;
  };

  // Recovers the better copy into `found`, has `gate` admit it, and only then makes both equal to
  // it. Throws Unusable, Fenced, std::system_error and whatever the gate does.
  MirroredWriter(const Lease& lease, const std::filesystem::path& mirror, const Keys& keys,
                 const Gate& gate, Follower* follower, Recovered& found, Pace pace);
  MirroredWriter(const MirroredWriter&) = delete;
  MirroredWriter& operator=(const MirroredWriter&) = delete;
  ~MirroredWriter() override;

  [[nodiscard]] std::uint64_t store_id() const { return store_id_; }
  // The one that the opening gave to `identity`.
  [[nodiscard]] std::uint32_t format() const { return format_; }
  // From which records can be read. They stay open if a copy fails, and follow one that is remade.
  [[nodiscard]] const std::vector<int>& directories() const { return directories_; }
  // One of those whose copy is still written. It is the directory's if it can be, since a reader
  // that waited for the mirror's disk could not give that up.
  [[nodiscard]] int working_directory() const;
  [[nodiscard]] std::array<std::uint64_t, 2> births() const;
  [[nodiscard]] std::array<std::uint64_t, 2> folders() const;
  // Of kFileNames[file], in the copy where it is longest.
  [[nodiscard]] std::uint64_t length(unsigned file);
  // How many more bytes both copies can take. Nothing if no disk says.
  [[nodiscard]] std::optional<std::uint64_t> room() const;
  // Whether each copy's last writer was seen to sync that batch.
  [[nodiscard]] bool has_noted(const BatchHeader& header) const;
  void note_sync(const BatchHeader& header) const;
  void drop_cached_pages(unsigned file, std::uint64_t from) const;

  // Readable when poll() may have news.
  [[nodiscard]] int event_fd() const { return event_.get(); }
  // Whether the job must wait until there is room.
  [[nodiscard]] bool disk_full() const;
  [[nodiscard]] std::uint64_t unerased_bytes() const;
  // As in LogWriter. poll() throws only what ends the store as a whole.
  // A writer that hangs keeps its job after that is done.
  void start(const std::shared_ptr<const WriteJob>& job);
  bool poll();
  void discard(std::string file, std::uint64_t released) override;
  void reader_has_reached(std::uint64_t released) override;

  // The copies that are written.
  [[nodiscard]] const std::vector<Side*>& working() const { return working_; }
  void add_notice(std::string line) { notices_.push_back(std::move(line)); }

  // Call it after poll(). It goes on with the making of a failed copy.
  void remake(const std::function<Inventory()>& take_inventory);
  // Batches of earlier openings that this one continues.
  [[nodiscard]] const std::vector<Ancestor>& ancestors() const { return ancestors_; }
  // Whether that copy waits for a job, which must erase all that is dead.
  [[nodiscard]] bool awaits_job() const { return is_remaking(Remaker::Stage::ready); }
  // Just after that job's start().
  void join(Inventory inventory, const std::shared_ptr<const WriteJob>& job);
  // How often a copy has been made again.
  [[nodiscard]] unsigned remakes() const { return remakes_; }

  [[nodiscard]] bool is_mirrored() const { return working_.size() > 1; }
  // How often a copy has been given up, be it only one that was joining.
  [[nodiscard]] unsigned failures() const { return failures_; }
  [[nodiscard]] bool lacks_copy() const { return lacks_copy_; }
  // Repairs and failures since the last call, for the operator.
  std::vector<std::string> take_notices() { return std::exchange(notices_, {}); }

 private:
  void require_mounted_mirror();
  void take_mirror();
  void repair(Side& side, const Copies& copies, const Survey& survey);
  void retire_inner_mirror(const Copy& inner, FoundRecords records);
  void gather_ancestors(const BatchHeader& found);
  void start_writers(const FoundRecords& records);
  std::unique_ptr<LogWriter> open_writer(Side& side, const FoundRecords& records) const;
  [[nodiscard]] const Side& twin_of(const Side& side) const {
    return sides_[&side == sides_.data() ? 1 : 0];
  }
  [[nodiscard]] bool is_remaking(Remaker::Stage stage) const {
    return remaker_ && remaker_->stage() == stage;
  }
  [[nodiscard]] std::vector<Side*> writers() const;
  void check_for_hang(const Side& side);
  bool poll_joiner();
  void postpone_remake(const std::exception& error);
  // Leaves the copy out if `action` shows that it has failed.
  template <typename Action>
  void attempt(Side& side, const Action& action);

  const Lease& lease_;
  Pace pace_;
  UniqueFd event_;
  std::atomic<int> unfinished_ = 0;  // Writers that share a disk and have yet to do the job.
  std::uint64_t store_id_ = 0;
  std::uint32_t format_ = kFormat;
  std::array<Side, 2> sides_;   // The directory's copy, and the mirror.
  std::vector<Side*> working_;  // Never empty.
  std::vector<int> directories_;
  std::vector<std::string> notices_;
  bool share_a_disk_ = true;
  bool has_job_ = false;
  bool lacks_copy_ = false;
  std::optional<std::uint64_t> late_since_;  // The tick at which one copy alone had done the job.
  unsigned remakes_ = 0;
  unsigned failures_ = 0;
  std::string last_obstacle_;
  std::vector<Ancestor> ancestors_;
  std::optional<Remaker> remaker_;  // While a copy is left out. Its thread ends first.
};

}  // namespace holdfast::store
