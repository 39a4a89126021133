#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/copies.hpp"
#include "store/lease.hpp"
#include "store/log_writer.hpp"

namespace holdfast::store {

struct Copies;
struct Copy;
struct Survey;

// Writes a store and its mirror, if it has one. Each gets every job, on a thread of its own, and a
// job is done when both have synced it. A copy that fails is left out until the next opening, for
// as long as the other works. See journal/store-mirror.md.
class MirroredWriter final : public RecordQueue::Listener {
 public:
  // Recovers the better copy into `found`, has `gate` admit it, and only then makes both equal to
  // it. Throws Unusable, Fenced, std::system_error and whatever the gate does.
  MirroredWriter(const Lease& lease, const std::filesystem::path& mirror, const Keys& keys,
                 const Gate& gate, Follower* follower, Recovered& found, Clock::duration scrub_gap);

  [[nodiscard]] std::uint64_t store_id() const { return store_id_; }
  // Of the copies that were made equal. They stay open if one fails.
  [[nodiscard]] const std::vector<int>& directories() const { return directories_; }
  // One of those whose copy is still written.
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
  void drop_cached_pages(unsigned file) const;

  // Readable when poll() may have news.
  [[nodiscard]] int event_fd() const { return event_.get(); }
  // Whether the job must wait until there is room.
  [[nodiscard]] bool disk_full() const;
  [[nodiscard]] std::uint64_t unerased_bytes() const;
  // As in LogWriter. poll() throws only what ends the store as a whole.
  void start(const WriteJob& job);
  bool poll();
  void discard(std::string file, std::uint64_t released) override;
  void reader_has_reached(std::uint64_t released) override;

  [[nodiscard]] bool is_mirrored() const { return working_.size() > 1; }
  [[nodiscard]] bool lacks_copy() const { return lacks_copy_; }
  // Repairs and failures since the last call, for the operator.
  std::vector<std::string> take_notices() { return std::exchange(notices_, {}); }

 private:
  struct Side {
    std::filesystem::path path;
    const Lease* lease = nullptr;
    std::unique_ptr<LogWriter> writer;
    bool busy = false;
  };

  void take_mirror();
  void repair(Side& side, const Copies& copies, const Survey& survey);
  void retire_inner_mirror(const Copy& inner, FoundRecords records);
  void start_writers(const FoundRecords& records, Clock::duration scrub_gap);
  // Leaves the copy out if `action` shows that it has failed.
  template <typename Action>
  void attempt(Side& side, const Action& action);

  const Lease& lease_;
  std::unique_ptr<Lease> mirror_lease_;
  UniqueFd event_;
  std::uint64_t store_id_ = 0;
  std::array<Side, 2> sides_;   // The directory's copy, and the mirror.
  std::vector<Side*> working_;  // Never empty.
  std::vector<int> directories_;
  std::vector<std::string> notices_;
  bool share_a_disk_ = true;
  bool has_job_ = false;
  bool lacks_copy_ = false;
};

}  // namespace holdfast::store
