// A descriptor that a loop polls in place of a Stream's socket, and that leads to no peer.
//
// A loop may poll a socket for reading alone or for writing alone, so this one is both readable and
// writable while it has events, and neither otherwise. An epoll set is never writable, and an
// eventfd or a pipe is always one or the other. So it is a Unix datagram socket: it is readable
// while it holds a datagram, and writable while its peer's queue has room. The kernel cannot derive
// those from another socket, so one thread does that for the whole process.
#pragma once

#include <cstdint>
#include <memory>

#include "client/fork_guard.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::client {

class StandIn {
 public:
  // Throws if the kernel has no descriptor, memory or thread to spare.
  StandIn();
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;
  ~StandIn();

  [[nodiscard]] int fd() const { return socket_.get(); }
  // It has the events of whatever is added to this epoll set under this key, edge-triggered.
  [[nodiscard]] int set() const;
  [[nodiscard]] std::uint64_t key() const { return cookie_; }

  // Takes the events so far. False if the user has closed the descriptor or shut it down.
  [[nodiscard]] bool clear();
  // Passes on the events that every stand-in has had so far, without waiting for the thread.
  static void pass_on_events();

 private:
  class Relay;
  struct Peers;

  // REQUIRES: the relay's mutex.
  template <typename Change>
  void change(Change how);
  void show(std::uint32_t events);

  const ForkGuard fork_guard_;
  Relay& relay_;
  UniqueFd socket_;
  std::uint64_t cookie_ = 0;
  std::uint64_t name_;
  std::shared_ptr<const Peers> peers_;
  bool hung_up_ = false;  // For good, because the Stream's socket has failed.
  bool broken_ = false;
};

}  // namespace holdfast::client
