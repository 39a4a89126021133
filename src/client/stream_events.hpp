// How a Stream's user hears that pump() is due, without ever having the socket. The socket, and a
// timer for whatever the socket cannot show, are members of epoll sets, and the user polls those.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "client/fork_guard.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::client {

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
  // A set that, like a socket, is new after each attach(). REQUIRES: there is a socket.
  int socket_set();
  // Until detach(), the number from socket_set() names the socket itself, which unlike a set can be
  // polled for writing. An epoll set that has the old one goes on hearing from that.
  void show_socket();
  // A set of the user's, which reports `key`. It replaces any earlier one.
  void use_set(int epoll, std::uint64_t key);

  [[nodiscard]] bool attach(int socket);
  // Call it while the socket is still open.
  void detach();
  // Replaces the time at which there is to be an event.
  [[nodiscard]] bool ring_at(std::optional<Time> time);
  // Takes the events so far. False if the user has closed socket_set().
  [[nodiscard]] bool clear();

 private:
  struct Set {
    int fd = -1;
    std::uint64_t key = 0;
  };

  [[nodiscard]] std::vector<Set> sets() const;
  void join(Set set);
  [[nodiscard]] bool start_timer();
  [[nodiscard]] bool owns_socket_set() const;
  int make_set(UniqueFd& set);
  void drop_timer();
  void leave_users_set(int member) const;

  const ForkGuard fork_guard_;
  int socket_ = -1;
  UniqueFd lasting_set_;
  UniqueFd socket_set_;
  bool shows_socket_ = false;
  UniqueFd shown_socket_;  // A duplicate, under the number that socket_set_ had.
  Set users_set_;
  std::optional<Time> time_;
  UniqueFd timer_;  // Only while there is a time, and a set to tell.
};

}  // namespace holdfast::client
