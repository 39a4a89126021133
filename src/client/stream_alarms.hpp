// Gives Streams an event at a set time, by way of their owner's timer and their own sockets. Unlike
// a timer for each Stream, that takes no descriptor. A socket can be made to signal only while it
// has input, or room for output. Otherwise its event comes when it has either.
#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "client/daemon_link.hpp"

namespace holdfast::client {

// Safe from any thread.
class StreamAlarms {
 public:
  explicit StreamAlarms(DaemonLink& link) : link_(link) {}

  // Replaces the time of that socket's alarm.
  void move(int socket, std::optional<Clock::time_point> from, std::optional<Clock::time_point> to);
  // Rings those that are due, and has the owner woken for the next.
  void advance();

 private:
  DaemonLink& link_;
  std::mutex mutex_;
  std::set<std::pair<Clock::time_point, int>> alarms_;
};

}  // namespace holdfast::client
