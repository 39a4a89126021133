#include "disk.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string>

#include "base/file.hpp"

#define WRAP(result, name, ...)                         \
  result real_##name(__VA_ARGS__) asm("__real_" #name); \
  result test_##name(__VA_ARGS__) asm("__wrap_" #name); \
  result test_##name(__VA_ARGS__)

namespace holdfast::store {
namespace {

std::recursive_mutex mutex;
std::function<void()> change_hook;
std::function<void(const std::filesystem::path&)> sync_hook;
std::filesystem::path limited;
std::filesystem::path faulty;
std::filesystem::path mount_table;
std::uint64_t capacity = 0;

std::vector<std::string> noted_calls;

std::filesystem::path path_of(int fd) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
}

std::string name_of(int fd) { return path_of(fd).filename(); }

bool is_spared(int fd) {
  const std::scoped_lock guard(mutex);
  return !faulty.empty() && path_of(fd) != faulty && path_of(fd).parent_path() != faulty;
}

void note(const std::string& call, const std::string& file) {
  const std::scoped_lock guard(mutex);
  noted_calls.push_back(call + " " + file);
}

// False if there is no hook.
bool step(int fd) {
  if (is_spared(fd)) return false;
  if (const std::latch* const stall = disk.stall) {
    ++disk.stalled;
    stall->wait();
  }
  const std::scoped_lock guard(mutex);
  const std::function<void()> hook = change_hook;
  if (hook) hook();
  return hook != nullptr;
}

// How much of a write there is room for.
std::size_t room_for(int fd, std::size_t length, std::uint64_t offset) {
  const std::scoped_lock guard(mutex);
  if (limited.empty()) return length;
  std::uint64_t used = 0;
  for (const auto& entry : std::filesystem::directory_iterator(limited)) used += entry.file_size();
  const std::uint64_t reach = file_size(fd) + capacity - std::min(capacity, used);
  return std::min(length, reach - std::min(reach, offset));
}

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

Disk disk;

void Disk::reset() {
  write_error = sync_error = refuses_lease = failing_reads = 0;
  refuses_to_reserve = bad_lease = false;
  if (unreadable) unreadable.reset();
  limit({}, 0);
  before_each_change({});
  at_each_sync({});
  list_mounts_in({});
  confine_faults_to({});
  const std::scoped_lock guard(mutex);
  noted_calls.clear();
}

std::vector<std::string> Disk::calls() {
  const std::scoped_lock guard(mutex);
  return noted_calls;
}

void Disk::limit(const std::filesystem::path& directory, std::uint64_t bytes) {
  const std::scoped_lock guard(mutex);
  limited = directory;
  capacity = bytes;
}

void Disk::confine_faults_to(const std::filesystem::path& directory) {
  const std::scoped_lock guard(mutex);
  faulty = weakly_canonical(directory);
}

void Disk::list_mounts_in(const std::filesystem::path& file) {
  const std::scoped_lock guard(mutex);
  mount_table = file;
}

void Disk::before_each_change(std::function<void()> hook) {
  const std::scoped_lock guard(mutex);
  change_hook = std::move(hook);
}

void Disk::at_each_sync(std::function<void(const std::filesystem::path&)> hook) {
  const std::scoped_lock guard(mutex);
  sync_hook = std::move(hook);
}

std::recursive_mutex& Disk::lock() { return mutex; }

WRAP(ssize_t, pread, int fd, void* bytes, size_t length, off_t offset) {
  const auto begin = static_cast<std::uint64_t>(offset);
  if (disk.unreadable && begin < disk.unreadable->end && disk.unreadable->begin < begin + length &&
      name_of(fd) == "log-0") {
    return fail_with(EIO);
  }
  if (disk.bad_lease && offset == 0 && name_of(fd) == "lease") return fail_with(EIO);
  if (disk.failing_reads > 0) {
    --disk.failing_reads;
    return fail_with(EIO);
  }
  if (gettid() == getpid() && !is_spared(fd)) ++disk.loops_reads;
  const ssize_t got = real_pread(fd, bytes, length, offset);
  disk.read += std::max<ssize_t>(got, 0);
  return got;
}

WRAP(ssize_t, pwrite, int fd, const void* bytes, size_t length, off_t offset) {
  if (const int error = disk.refuses_lease; error != 0 && name_of(fd) == "lease")
    return fail_with(error);
  length = room_for(fd, length, offset);
  if (length == 0) return fail_with(ENOSPC);
  if (step(fd) && real_pwrite(fd, bytes, length / 2, offset) >= 0) step(fd);
  disk.written += length;
  if (disk.bad_lease && offset == 0 && name_of(fd) == "lease") disk.bad_lease = false;
  return real_pwrite(fd, bytes, length, offset);
}

WRAP(ssize_t, pwritev, int fd, const iovec* parts, int count, off_t offset) {
  ++disk.batch_writes;
  std::string bytes;
  for (int i = 0; i < count; ++i) {
    if (parts[i].iov_len > 0) bytes.append(static_cast<char*>(parts[i].iov_base), parts[i].iov_len);
  }
  const int error = is_spared(fd) ? 0 : disk.write_error.load();
  const ssize_t written = test_pwrite(fd, bytes.data(), error == 0 ? bytes.size() : 130, offset);
  return error == 0 || error == Disk::kShortWrite ? written : fail_with(error);
}

// No test loses the real page cache, so a real sync would only take time.
WRAP(int, fdatasync, int fd) {
  step(fd);
  if (const std::scoped_lock guard(mutex); sync_hook) sync_hook(path_of(fd));
  note("sync", name_of(fd));
  ++disk.syncs;
  const int error = is_spared(fd) ? 0 : disk.sync_error.load();
  return error == 0 ? 0 : fail_with(error);
}

WRAP(int, fsync, int fd) {
  step(fd);
  note("sync", name_of(fd));
  return 0;
}

WRAP(int, posix_fadvise, int fd, off_t offset, off_t length, int advice) {
  if (advice == POSIX_FADV_DONTNEED) {
    note("drop", name_of(fd));
    disk.dropped_from = offset;
    disk.dropped_length = length;
  }
  return real_posix_fadvise(fd, offset, length, advice);
}

// The file that has that address in a mapping, and the offset there.
static std::pair<std::filesystem::path, std::uint64_t> mapped_at(const void* place) {
  const auto address = reinterpret_cast<std::uintptr_t>(place);
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::uint64_t offset = 0;
    char dash = 0;
    std::string skipped;
    std::string file;
    fields >> std::hex >> begin >> dash >> end >> skipped >> offset >> skipped >> skipped >> file;
    if (begin <= address && address < end) return {file, offset + address - begin};
  }
  return {};
}

WRAP(int, madvise, void* place, size_t length, int advice) {
  if (disk.unreadable) {
    const auto [file, begin] = mapped_at(place);
    const bool is_hit = begin < disk.unreadable->end && disk.unreadable->begin < begin + length;
    if (is_hit && file.filename() == "log-0") return fail_with(EFAULT);
  }
  return disk.bad_lease ? fail_with(EFAULT) : real_madvise(place, length, advice);
}

// As on XFS, which reserves room before it looks at what the file has.
WRAP(int, posix_fallocate, int fd, off_t offset, off_t length) {
  return disk.refuses_to_reserve ? ENOSPC : real_posix_fallocate(fd, offset, length);
}

WRAP(unsigned, crc32_iscsi, unsigned char* bytes, int length, unsigned so_far) {
  disk.checksummed += length;
  return real_crc32_iscsi(bytes, length, so_far);
}

// One of no bytes changes nothing, but waits for a frozen file system.
WRAP(ssize_t, write, int fd, const void* bytes, size_t length) {
  if (length == 0 && disk.stall) step(fd);
  return real_write(fd, bytes, length);
}

WRAP(FILE*, setmntent, const char* /*file*/, const char* mode) {
  const std::scoped_lock guard(mutex);
  return real_setmntent(mount_table.c_str(), mode);
}

WRAP(int, ftruncate, int fd, off_t length) {
  step(fd);
  return real_ftruncate(fd, length);
}

WRAP(int, renameat, int from_directory, const char* from, int to_directory, const char* to) {
  step(from_directory);
  return real_renameat(from_directory, from, to_directory, to);
}

WRAP(int, unlinkat, int directory, const char* name, int flags) {
  step(directory);
  return real_unlinkat(directory, name, flags);
}

}  // namespace holdfast::store
