#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <thread>

#include "store/remake.hpp"

namespace holdfast::store {

// Brings one failed copy back, from the loop's thread, which never waits for that copy's disk.
//
// The copy is levelled twice in the background. A new writer then does so once more, ahead of its
// first job, which is all that the sessions wait for. Until then the target is this object's alone.
class Remaker {
 public:
  enum class Stage : std::uint8_t { waiting, copying, ready, joining };
  using Opener = std::function<std::unique_ptr<LogWriter>(Side&, const FoundRecords&)>;

  // `open_writer` is called on another thread, which then adds to the eventfd `event`.
  Remaker(const Lease& principal, Side& target, const Side& source, Opener open_writer, int event);
  // The target's writer may outlive it, and gives up any levelling.
  ~Remaker() { stop_.request_stop(); }

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] Side& target() const { return target_; }
  // Whether copy() is due. Throws what has ended the last one, once.
  bool wants_inventory();
  void copy(Inventory inventory);
  // The target's writer gets its first job. REQUIRES: Stage::ready, and no earlier job is in
  // flight.
  void join(Inventory inventory, std::shared_ptr<const WriteJob> job);
  // It begins again after so many of the source's ticks.
  void wait(std::uint64_t ticks);

 private:
  enum class Outcome : std::uint8_t { none, away, levelled };

  bool end_old_writer();
  Outcome run(Inventory inventory);

  const Lease& principal_;
  Side& target_;
  const Side& source_;
  Opener open_writer_;
  int event_;
  Stage stage_ = Stage::waiting;
  std::uint64_t pause_ = 0;
  std::uint64_t due_at_ = 0;
  bool is_claimed_ = false;  // It has been levelled once since the last pause.

  std::stop_source stop_;
  std::exception_ptr failure_;  // Set ahead of the outcome.
  std::atomic<Outcome> outcome_ = Outcome::none;
  std::jthread thread_;
  std::jthread prober_;
};

}  // namespace holdfast::store
