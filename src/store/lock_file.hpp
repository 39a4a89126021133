#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace holdfast::store {

// Locks on single bytes of a file, which is created if missing. Safe from any thread.
//
// They are POSIX record locks, because those are not inherited by a forked child, and because the
// kernel drops them before closing a killed process's sockets, which takes tenths of a second.
class LockFile {
 public:
  LockFile(int directory, const std::string& name);
  LockFile(const LockFile&) = delete;
  LockFile& operator=(const LockFile&) = delete;
  ~LockFile();

  [[nodiscard]] int fd() const { return fd_; }
  // The lock lasts as long as this object. REQUIRES: it has none yet, and `byte` is not zero.
  [[nodiscard]] bool try_lock(std::uint64_t byte);
  // A lock of the open file description, which no other descriptor's close drops. It may fail.
  void set_lasting_lock(std::uint64_t byte, bool held) const;
  // False if any process has any lock. Otherwise none can take one while `action` runs.
  bool run_if_unlocked(const std::function<void()>& action) const;
  // The process that has the lock, which may be this one. Zero if it is in another PID namespace,
  // or the lock is a lasting one.
  [[nodiscard]] std::optional<pid_t> locker(std::uint64_t byte) const;

 private:
  struct Shared;
  struct Registry;
  static Registry& registry();

  Shared* shared_ = nullptr;
  int fd_ = -1;
  std::uint64_t byte_ = 0;
};

}  // namespace holdfast::store
