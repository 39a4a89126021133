// An owner's part of the witness (control/witness.hpp): it writes a file of its own through a
// mapping, and reads everybody's when the table has been lost.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "client/birthplace.hpp"
#include "client/terms.hpp"
#include "client/ticket_contents.hpp"
#include "control/witness.hpp"

namespace holdfast::client {

control::Statement statement_of(const TicketContents& ticket, control::Reach reach);

// No other process ever writes to it, so a fenced owner that wakes can spoil nothing of its
// successor's. Safe from any thread.
class WitnessFile {
 public:
  WitnessFile(MarkFolder folder, std::uint64_t ledger_id)
      : folder_(std::move(folder)), ledger_id_(ledger_id) {}
  WitnessFile(const WitnessFile&) = delete;
  WitnessFile& operator=(const WitnessFile&) = delete;
  ~WitnessFile();

  // A slot that says no less than `statement`, which is raised to what the slot says. Null while
  // the disk has no room.
  control::Slot* take(control::Statement& statement);
  // Keeps the slot for the next take() of that session.
  void park(std::uint64_t id, control::Slot* slot);
  // Both of those.
  void note(control::Statement statement);
  // What it says is still true, and stays until the slot is taken again.
  void free(control::Slot* slot);
  // Empties and frees the slot that is parked for that session, if there is one.
  void forget(std::uint64_t id);

  // Whether the owner has been seen to write output that the witness was not told of first.
  [[nodiscard]] bool writes_unannounced() const { return writes_unannounced_; }
  void note_unannounced_write() { writes_unannounced_ = true; }

  [[nodiscard]] std::uint64_t ledger_id() const { return ledger_id_; }
  [[nodiscard]] bool forked() const { return birthplace_.forked(); }

 private:
  using Clock = std::chrono::steady_clock;

  // REQUIRES: mutex_.
  bool create();
  bool extend();
  control::Slot* unpark(std::uint64_t id);

  const Birthplace birthplace_;
  const MarkFolder folder_;
  const std::uint64_t ledger_id_;
  std::atomic<bool> writes_unannounced_ = false;
  std::mutex mutex_;
  UniqueFd file_;
  std::vector<std::span<control::Slot>> extents_;
  std::size_t size_ = 0;
  std::vector<control::Slot*> free_;
  std::unordered_map<std::uint64_t, control::Slot*> parked_;
  std::unordered_map<std::uint64_t, control::Slot*> parked_last_round_;
  Clock::time_point retry_at_;
};

// One session's slot. Setting it costs no system call. Unless the session has ended, the slot
// outlives this object, as the session does. It does nothing until begin().
class Witnessed {
 public:
  Witnessed() = default;
  Witnessed(const Witnessed&) = delete;
  Witnessed& operator=(const Witnessed&) = delete;
  ~Witnessed() { park(); }

  void begin(std::shared_ptr<WitnessFile> file, const control::Statement& statement);
  [[nodiscard]] const control::Reach& reach() const { return statement_.reach; }
  // Call these before anything can tell the peer.
  void raise_input(std::uint64_t offset);
  void raise_output(std::uint64_t offset);
  // For output that was announced, and then not taken by the socket.
  void set_output(std::uint64_t offset);
  // The socket has had this much output. If that is news, the owner may write more at any moment,
  // to any session. Its slots then say that no store has enough, as each is next used.
  void check_output(std::uint64_t offset);

  // After either of these it does nothing more.
  void park();
  void end();

 private:
  bool has_slot();
  void heed_unannounced_writes();

  std::shared_ptr<WitnessFile> file_;
  control::Statement statement_;
  control::Slot* slot_ = nullptr;
};

// Safe from any thread.
class Witness {
 public:
  // The file in the folder of those terms.
  std::shared_ptr<WitnessFile> file(const Terms& terms);
  // All that was said before the table of those terms was made. Throws std::system_error.
  std::shared_ptr<const control::Testimony> testimony(const Terms& terms);
  // Frees the memory of that, until it is next needed.
  void drop_testimony();

 private:
  std::mutex file_mutex_;
  std::shared_ptr<WitnessFile> file_;
  std::mutex testimony_mutex_;
  std::shared_ptr<const control::Testimony> testimony_;
  std::uint64_t table_id_ = 0;
};

}  // namespace holdfast::client
