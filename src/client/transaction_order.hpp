// Keeps one Stream's output from leaving before the input that it follows from is recorded as
// consumed. Otherwise a crash would leave an older row able to forward that input again.
//
// The library sees neither transactions nor what follows from what. So output waits for every
// snapshot that the process has outstanding, and a predecessor's output for every row's judging.
// All of this is safe from any thread.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "client/fork_guard.hpp"

namespace holdfast::client {

class Sequence;

// A moment in a Sequence.
struct Horizon {
  std::shared_ptr<Sequence> sequence;
  std::uint64_t number = 0;

  // Whether every place up to it has been settled. If not, the socket gets an event when it can be
  // written to and that is so.
  [[nodiscard]] bool reached_or_wake(int socket) const;
};

// Things that output may have to wait for, in the order in which they began.
class Sequence {
 public:
  static std::shared_ptr<Sequence> make() { return std::make_shared<Sequence>(); }
  // The process's own two. A forked child starts new ones.
  static std::shared_ptr<Sequence> of_snapshots();
  static std::shared_ptr<Sequence> of_loaded_rows();

  // Follows every place so far that has another holder.
  static Horizon horizon(std::shared_ptr<Sequence> sequence, const void* except);

  [[nodiscard]] bool is_inherited() const { return fork_guard_.forked(); }

 private:
  friend struct Horizon;
  friend class Place;

  [[nodiscard]] bool reached(std::uint64_t horizon) const {
    return unsettled_.empty() || unsettled_.begin()->first > horizon;
  }

  const ForkGuard fork_guard_;
  std::mutex mutex_;
  std::uint64_t last_ = 0;
  std::map<std::uint64_t, const void*> unsettled_;   // With their holders.
  std::set<std::pair<std::uint64_t, int>> waiting_;  // Horizons, with their sockets.
};

// Destroying a place settles it, so record a snapshot's version first.
class Place {
 public:
  Place() = default;  // Nothing waits for this one.
  Place(std::shared_ptr<Sequence> sequence, const void* holder);
  Place(Place&&) noexcept = default;
  Place& operator=(Place&& other) noexcept;
  ~Place() { settle(); }

  void settle() noexcept;
  // Whether a socket waits for it, or for a later one.
  [[nodiscard]] bool is_awaited() const;
  [[nodiscard]] const Horizon& horizon() const { return at_; }

 private:
  Horizon at_;
};

}  // namespace holdfast::client
