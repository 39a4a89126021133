#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <exception>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "holdfast/unique_fd.hpp"
#include "store/disk_watch.hpp"
#include "store/eraser.hpp"
#include "store/lease.hpp"
#include "store/pieces.hpp"
#include "store/proofreader.hpp"
#include "store/record_queue.hpp"
#include "store/scrubber.hpp"

namespace holdfast::store {

struct Erasure {
  std::string file;
  Range range;
  Clock::time_point due;
};

struct WriteJob {
  // Written and synced ahead of the batch.
  std::optional<Identity> identity;
  std::vector<Spill> spills;
  PieceWrites pieces;

  unsigned log = 0;
  std::uint64_t offset = 0;
  std::string head;
  std::shared_ptr<const std::string> records;

  // What the batch makes true once it is durable.
  std::vector<Erasure> erasures;
  std::array<std::uint64_t, kFileNames.size()> needed_lengths{};
  std::uint64_t released = 0;
  bool hastens = false;  // As Eraser::hasten().
  // The job is not done until all that is dead has been erased.
  bool last = false;
};

// The thread that writes and syncs one copy, one job at a time, and erases in between.
// A full disk is waited out. Any other failure is final: after a failed sync, nobody knows what
// the disk holds.
class LogWriter {
 public:
  // It adds to the eventfd `event` once a job is done or has failed, and when the disk is found
  // full.
  LogWriter(const Lease& lease, int event, std::unique_ptr<Scrubber> scrubber,
            Clock::duration scrub_gap, Clock::duration tick);
  // Finishes the job in hand, unless the disk is full.
  ~LogWriter();

  // Asks the same of it. False if its thread is still running after that time.
  bool stop(Clock::duration patience);

  [[nodiscard]] int fd(unsigned file) const { return files_[file].fd.get(); }
  [[nodiscard]] bool disk_full() const { return disk_full_; }
  // The greatest number, until a job that hastens is done.
  [[nodiscard]] std::uint64_t unerased_bytes() const { return unerased_bytes_; }
  // A disk that has been full for longer than this has failed.
  void set_patience(Clock::duration patience) { patience_ = patience; }

  // Its news adds to the event.
  Proofreader& proofreader() { return proofreader_; }

  // A clock that stands still while this thread does, so a pause of the process is one tick.
  [[nodiscard]] std::uint64_t ticks() const { return ticks_; }
  // Whether each tick adds to the event.
  void ring_at_ticks(bool rings) { rings_ = rings; }

  // The caller leaves `job` alone until poll() gives true. A half-made copy's first job comes with
  // a way to `level` it beforehand. Only a second job shows that its twin stood still meanwhile,
  // and so marks the copy as whole.
  void start(std::shared_ptr<const WriteJob> job, std::function<void()> level = {});
  // The same for one of several writers. Each counts `unfinished` down, and only the last one adds
  // to the event for its job.
  void start_among(std::atomic<int>& unfinished, std::shared_ptr<const WriteJob> job);
  // The thread leaves the note in the lease, so that the caller touches no page of this disk.
  void note_sync(const BatchHeader& header);
  // True once for each job, when it is durable. Throws what went wrong.
  bool poll();
  // Of the last job that is done.
  DiskWatch::Effort effort();

  // Both act also while a job waits for room, which they may bring.
  void discard(std::string file, std::uint64_t released);
  void reader_has_reached(std::uint64_t released) { released_ = released; }

 private:
  struct File {
    File(const Lease& lease, const char* name);

    std::string path;
    UniqueFd fd;
    std::array<std::uint64_t, 3> identity;
  };

  void run();
  void tick();
  void write(const WriteJob& job);
  void write_spill(const Spill& spill);
  void write_pieces(const PieceWrites& pieces);
  void write_batch(const WriteJob& job);
  void sync(unsigned file);
  void take_discards();
  template <typename Attempt>
  void until_there_is_room(const Attempt& attempt);

  const Lease& lease_;
  std::array<File, kFileNames.size()> files_;
  int event_;
  std::atomic<Clock::duration> patience_ = Clock::duration::max();
  std::atomic<bool> disk_full_ = false;
  std::atomic<std::uint64_t> unerased_bytes_ = UINT64_MAX;
  std::atomic<std::uint64_t> released_ = 0;
  std::atomic<std::uint64_t> ticks_ = 0;
  std::atomic<bool> rings_ = false;
  Proofreader proofreader_;
  Eraser eraser_;  // The thread's own, as are the next four.
  std::unique_ptr<Scrubber> scrubber_;
  Clock::duration tick_;
  Clock::time_point tick_at_ = Clock::now() + tick_;
  bool is_half_made_ = false;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::shared_ptr<const WriteJob> job_;
  std::function<void()> level_;
  std::atomic<int>* unfinished_ = nullptr;
  std::optional<BatchHeader> to_note_;
  std::vector<Discard> discards_;
  DiskWatch::Effort effort_;
  bool done_ = false;
  bool stopping_ = false;
  std::promise<void> ending_;
  std::future<void> end_ = ending_.get_future();
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace holdfast::store
