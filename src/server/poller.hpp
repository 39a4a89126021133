#pragma once

#include <sys/epoll.h>

#include <chrono>
#include <cstdint>

#include "holdfast/unique_fd.hpp"
#include "order/time.hpp"

namespace holdfast::server {

using Clock = std::chrono::steady_clock;
using order::kAway;
using order::kNever;
constexpr Clock::time_point kAtOnce{};
constexpr std::chrono::milliseconds kLongestTimer = std::chrono::years(100);
// How long the daemon holds a session unless it is told otherwise.
constexpr std::chrono::seconds kUsualHoldTime = std::chrono::minutes(1);

class Watcher {
 public:
  // Only takes note. No watcher may be destroyed from here, since its own event may be next.
  virtual void on_events(std::uint32_t events) = 0;

 protected:
  ~Watcher() = default;
};

// Remembers that a descriptor became ready.
class ReadyFlag final : public Watcher {
 public:
  void on_events(std::uint32_t /*events*/) override { ready_ = true; }
  bool take() { return std::exchange(ready_, false); }

 private:
  bool ready_ = false;
};

class Poller {
 public:
  Poller();
  void add(int fd, std::uint32_t events, Watcher& watcher);
  // Closing is not enough, as a forked child may keep the descriptor open.
  void remove(int fd);
  void wait_until(Clock::time_point deadline);

 private:
  UniqueFd epoll_;
};

}  // namespace holdfast::server
