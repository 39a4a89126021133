#include "machine.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <string>

#include "base/file.hpp"

#define WRAP(result, name, ...)                              \
  result real_##name(__VA_ARGS__) asm("__real_" #name);      \
  result simulated_##name(__VA_ARGS__) asm("__wrap_" #name); \
  result simulated_##name(__VA_ARGS__)

namespace holdfast::simulated::machine {
namespace {

// Far ahead of the real clock, so that no timed wait of the store's threads ever ends.
constexpr Time kEpoch{std::chrono::years(100)};
constexpr std::size_t kSector = 512;

std::atomic<Time> clock_time = kEpoch;
std::atomic<Time> reads_fail_until;
std::atomic<bool> doomed = false;
std::atomic<bool> counts_together = false;
std::atomic<bool> is_full = false;
std::atomic<bool> loses_power = false;
std::array<std::atomic<int>, 2> changes_left;
thread_local Dice chance(0);

enum class Fate : std::uint8_t { done, torn, lost };

Fate fate_of_change(int fd) {
  if (!doomed) return Fate::done;
  const std::string path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd));
  const int left =
      changes_left[counts_together || path.find("/mirror") == std::string::npos ? 0 : 1]--;
  errno = EIO;
  if (left == 0) return Fate::torn;
  return left > 0 ? Fate::done : Fate::lost;
}

bool others_sleep() {
  const UniqueFd tasks = open_directory("/proc/self/task");
  const std::string own = std::to_string(gettid());
  return std::ranges::all_of(list_directory(tasks.get()), [&](const std::string& task) {
    if (task == own) return true;
    const UniqueFd file(openat(tasks.get(), (task + "/stat").c_str(), O_RDONLY));
    std::array<char, 64> text{};
    if (read(file.get(), text.data(), text.size() - 1) <= 0) return true;  // It has ended.
    return std::string_view(text.data()).find(") S ") != std::string_view::npos;
  });
}

}  // namespace

void reset(std::uint64_t seed) {
  chance = Dice(seed);
  clock_time = kEpoch;
  reads_fail_until = Time();
  revive_disk();
}

Time now() { return clock_time; }

void let_threads_finish() {
  while (!others_sleep()) sched_yield();
}

void advance_to(Time time) { clock_time = std::max(now(), time); }

void doom_disk(int first_copy, int mirror, bool power_fails) {
  changes_left[0] = first_copy;
  changes_left[1] = mirror;
  loses_power = power_fails;
  doomed = true;
}

void kill_after(int changes) {
  counts_together = true;
  doom_disk(changes, 0, false);
}

bool was_killed() { return counts_together && changes_left[0] < 0; }

void fill_disks() { is_full = true; }

void revive_disk() { doomed = counts_together = is_full = false; }

void fail_reads_until(Time time) { reads_fail_until = time; }

Time steady_now() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");
Time steady_now() { return now(); }

WRAP(int, nanosleep, const timespec* time, timespec* /*left*/) {
  advance_to(now() + std::chrono::seconds(time->tv_sec) + Duration(time->tv_nsec));
  return 0;
}

WRAP(ssize_t, getrandom, unsigned char* bytes, size_t length, unsigned /*flags*/) {
  std::generate_n(bytes, length, [] { return chance.below(256); });
  return static_cast<ssize_t>(length);
}

WRAP(ssize_t, pread, int fd, void* bytes, size_t length, off_t offset) {
  if (now() >= reads_fail_until.load()) return real_pread(fd, bytes, length, offset);
  errno = EIO;
  return -1;
}

WRAP(ssize_t, pwrite, int fd, const char* bytes, size_t length, off_t offset) {
  if (is_full) {
    errno = ENOSPC;
    return -1;
  }
  const Fate fate = fate_of_change(fd);
  if (fate == Fate::done) return real_pwrite(fd, bytes, length, offset);
  Dice dice(now().time_since_epoch().count());
  for (std::size_t at = 0; fate == Fate::torn && at < length; at += kSector) {
    if (!dice.one_in(3)) {
      real_pwrite(fd, bytes + at, std::min(kSector, length - at), offset + static_cast<off_t>(at));
    } else if (!loses_power) {
      break;
    }
  }
  return -1;
}

WRAP(ssize_t, pwritev, int fd, const iovec* parts, int count, off_t offset) {
  std::string bytes;
  for (const iovec& part : std::span(parts, count)) {
    if (part.iov_len > 0) bytes.append(static_cast<char*>(part.iov_base), part.iov_len);
  }
  return simulated_pwrite(fd, bytes.data(), bytes.size(), offset);
}

WRAP(int, fsync, int fd) { return fate_of_change(fd) == Fate::done ? 0 : -1; }

WRAP(int, fdatasync, int fd) { return simulated_fsync(fd); }

WRAP(int, ftruncate, int fd, off_t length) {
  return fate_of_change(fd) == Fate::done ? real_ftruncate(fd, length) : -1;
}

WRAP(int, renameat, int directory, const char* from, int to_directory, const char* to) {
  if (fate_of_change(directory) != Fate::done) return -1;
  return real_renameat(directory, from, to_directory, to);
}

WRAP(int, unlinkat, int directory, const char* name, int flags) {
  return fate_of_change(directory) == Fate::done ? real_unlinkat(directory, name, flags) : -1;
}

}  // namespace holdfast::simulated::machine
