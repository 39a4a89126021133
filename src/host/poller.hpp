#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "holdfast/unique_fd.hpp"
#include "host/clock.hpp"

namespace holdfast::host {

class Watcher {
 public:
  // It only takes note of epoll's event bits.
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

  // Another thread may call remove() while this sleeps.
  void wait_until(Time deadline);
  // Tells the watchers what wait_until() has found.
  void dispatch();

 private:
  UniqueFd epoll_;
  std::vector<Watcher*> watchers_;  // By descriptor.
  std::vector<epoll_event> found_;
};

// Sleeps through all events but input on those two descriptors.
void doze_until(Time deadline, std::array<int, 2> prompt);

}  // namespace holdfast::host
