// How a Stream's user hears that pump() is due, without ever having the socket. The socket, and a
// timer for whatever the socket cannot show, are members of epoll sets, and the user polls those.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "client/fork_guard.hpp"
#include "client/stand_in.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::client {

class Shim;

// The calls that return a bool give false if the kernel had no descriptor or memory to spare. The
// calls that make a set throw.
class StreamEvents {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr Time kAtOnce{std::chrono::nanoseconds(1)};

  StreamEvents() = default;
  StreamEvents(const StreamEvents&) = delete;
  StreamEvents& operator=(const StreamEvents&) = delete;
  ~StreamEvents() { detach(); }

  // A set that outlasts each socket.
  int lasting_set();
  // A descriptor that, like a socket, can also be polled for writing, and is new after each
  // attach(). REQUIRES: there is a socket.
  int stand_in();
  // A set of the user's, which reports `key`. It replaces any earlier one.
  void use_set(int epoll, std::uint64_t key);

  // A plain owner has no shim.
  [[nodiscard]] bool attach(int socket, Shim* shim);
  // Call it while the socket is still open.
  void detach();
  // Replaces the times at which there is to be an event. The owner rings for `common`, which is for
  // what very many Streams may wait for at once. `own` gets a timer if a descriptor is free.
  [[nodiscard]] bool ring_at(std::optional<Time> own, std::optional<Time> common);
  // Takes the events so far. False if the user has closed stand_in(), or shut it down.
  [[nodiscard]] bool clear();

 private:
  struct Set {
    int fd = -1;
    std::uint64_t key = 0;
  };

  [[nodiscard]] std::vector<Set> sets() const;
  void join(Set set);
  [[nodiscard]] bool start_timer();
  [[nodiscard]] bool set_timer(std::optional<Time> time);
  // False if there is no owner to ring it.
  bool set_alarm(std::optional<Time> time);
  void drop_timer();
  void leave_users_set(int member) const;

  const ForkGuard fork_guard_;
  int socket_ = -1;
  UniqueFd lasting_set_;
  std::unique_ptr<StandIn> stand_in_;
  Set users_set_;
  std::optional<Time> time_;
  UniqueFd timer_;  // Only while there is a time, and a set to tell.
  std::weak_ptr<Shim> shim_;
  std::optional<Time> alarm_;
};

inline std::optional<StreamEvents::Time> earlier(std::optional<StreamEvents::Time> a,
                                                 std::optional<StreamEvents::Time> b) {
  return a && (!b || a < b) ? a : b;
}

}  // namespace holdfast::client
