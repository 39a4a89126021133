#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <utility>

namespace holdfast {

// Owns a file descriptor and closes it.
//
// In a process that has closed a standard descriptor, the next file or socket gets that number, and
// would receive whatever anyone prints. So one that is close-on-exec, which no standard descriptor
// is, moves to a higher number. Use get(), and not the number that was given.
class UniqueFd {
 public:
  UniqueFd() = default;
  explicit UniqueFd(int fd) : fd_(above_standard(fd)) {}
  UniqueFd(UniqueFd&& other) noexcept : fd_(other.release()) {}
  UniqueFd& operator=(UniqueFd&& other) noexcept {
    reset(other.release());
    return *this;
  }
  UniqueFd(const UniqueFd&) = delete;
  UniqueFd& operator=(const UniqueFd&) = delete;
  ~UniqueFd() { reset(); }

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }
  int release() { return std::exchange(fd_, -1); }
  void reset(int fd = -1) {
    if (const int old = std::exchange(fd_, above_standard(fd)); old >= 0) ::close(old);
  }

 private:
  static int above_standard(int fd) {
    if (fd < 0 || fd > STDERR_FILENO || fcntl(fd, F_GETFD) != FD_CLOEXEC) return fd;
    const int moved = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    if (moved < 0) return fd;
    ::close(fd);
    return moved;
  }

  int fd_ = -1;
};

}  // namespace holdfast
