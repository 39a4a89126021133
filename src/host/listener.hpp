#pragma once

#include "holdfast/unique_fd.hpp"

namespace holdfast::host {

// A listening socket that a forked child does not keep. If the child outlived this process, the
// socket would stay in the port's SO_REUSEPORT group, and draw connections that nobody accepts.
class Listener {
 public:
  explicit Listener(UniqueFd socket);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  static void close_all_in_child();

  UniqueFd socket_;
};

}  // namespace holdfast::host
