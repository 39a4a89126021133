#include "client/stream_alarms.hpp"

#include "client/tcp_socket.hpp"

namespace holdfast::client {

void StreamAlarms::move(int socket, std::optional<Clock::time_point> from,
                        std::optional<Clock::time_point> to) {
  const std::scoped_lock lock(mutex_);
  if (from) alarms_.erase({*from, socket});
  if (!to) return;
  alarms_.emplace(*to, socket);
  link_.wake_after(*to - Clock::now());
}

void StreamAlarms::advance() {
  const std::scoped_lock lock(mutex_);
  for (; !alarms_.empty(); alarms_.erase(alarms_.begin())) {
    const auto [due, socket] = *alarms_.begin();
    if (const auto now = Clock::now(); due > now) return link_.wake_after(due - now);
    signal_input(socket);
    signal_output(socket);
  }
}

}  // namespace holdfast::client
