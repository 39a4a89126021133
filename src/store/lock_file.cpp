#include "store/lock_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <tuple>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::store {
namespace {

using Name = std::tuple<pid_t, dev_t, ino_t>;

Name name_of(const struct stat& status) { return {getpid(), status.st_dev, status.st_ino}; }

struct flock lock_on(std::uint64_t byte, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(byte), .l_len = 1};
}

}  // namespace

// Record locks do not exclude their own process, and closing any descriptor of the file drops them.
// So a process opens each file once, and keeps its own list of locks.
struct LockFile::Shared {
  Name name;
  UniqueFd file;
  std::set<std::uint64_t> locked;
  std::size_t users = 0;
};

struct LockFile::Registry {
  std::mutex mutex;
  std::map<Name, Shared> files;
};

LockFile::Registry& LockFile::registry() {
  static Registry instance;
  return instance;
}

LockFile::LockFile(int directory, const std::string& name) {
  const std::scoped_lock guard(registry().mutex);
  auto& files = registry().files;
  struct stat status{};
  if (fstatat(directory, name.c_str(), &status, 0) < 0 || !files.contains(name_of(status))) {
    UniqueFd file = open_file(directory, name, O_RDWR | O_CREAT | O_NOFOLLOW);
    check(fstat(file.get(), &status), "examine {}", name);
    files.emplace(name_of(status), Shared{name_of(status), std::move(file)});
  }
  shared_ = &files.at(name_of(status));
  fd_ = shared_->file.get();
  ++shared_->users;
}

LockFile::~LockFile() {
  const std::scoped_lock guard(registry().mutex);
  if (shared_->locked.erase(byte_) > 0) {
    struct flock lock = lock_on(byte_, F_UNLCK);
    fcntl(fd_, F_SETLK, &lock);
  }
  if (--shared_->users == 0) registry().files.erase(Name(shared_->name));
}

bool LockFile::try_lock(std::uint64_t byte) {
  const std::scoped_lock guard(registry().mutex);
  struct flock lock = lock_on(byte, F_WRLCK);
  if (fcntl(fd_, F_SETLK, &lock) < 0) {
    if (errno == EAGAIN || errno == EACCES) return false;
    check(-1, "lock a store");
  }
  if (!shared_->locked.insert(byte).second) return false;
  byte_ = byte;
  return true;
}

void LockFile::set_lasting_lock(std::uint64_t byte, bool held) const {
  struct flock lock = lock_on(byte, held ? F_WRLCK : F_UNLCK);
  fcntl(fd_, F_OFD_SETLK, &lock);
}

bool LockFile::run_if_unlocked(const std::function<void()>& action) const {
  static std::mutex one_at_a_time;  // This process's threads would share the lock.
  const std::scoped_lock turn(one_at_a_time);
  if (const std::scoped_lock guard(registry().mutex); !shared_->locked.empty()) return false;
  const auto set = [this](short type) {
    struct flock all{.l_type = type, .l_whence = SEEK_SET};
    return fcntl(fd_, F_OFD_SETLK, &all) == 0;
  };
  if (!set(F_WRLCK)) return false;
  try {
    action();
  } catch (...) {
    set(F_UNLCK);
    throw;
  }
  return set(F_UNLCK);
}

std::optional<pid_t> LockFile::locker(std::uint64_t byte) const {
  const std::scoped_lock guard(registry().mutex);
  struct flock lock = lock_on(byte, F_WRLCK);
  check(fcntl(fd_, F_GETLK, &lock), "examine a store's lock");
  if (lock.l_type != F_UNLCK) return std::max(lock.l_pid, 0);
  return shared_->locked.contains(byte) ? std::optional(getpid()) : std::nullopt;
}

}  // namespace holdfast::store
