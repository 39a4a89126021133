// What resting sessions cost a store, with and without shelves. See ../../idle-sessions.md.
#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <deque>
#include <random>
#include <set>

#include "base/file.hpp"
#include "store/follower.hpp"
#include "store/store.hpp"

using namespace holdfast;
using namespace holdfast::store;
using namespace std::chrono_literals;

// A disk writes whole blocks. The zeros for logs are left out, since a steady load needs none.
std::atomic<std::uint64_t> blocks;
thread_local std::set<std::uint64_t> dirty;  // Of the pieces of this thread's copy.
extern "C" int __wrap_sync_file_range(int, off_t, off_t, unsigned) { return dirty.clear(), 0; }
extern "C" int __wrap_fdatasync(int) { return dirty.clear(), 0; }
extern "C" ssize_t __real_pwrite(int, const void*, size_t, off_t);
extern "C" ssize_t __real_pwritev(int, const iovec*, int, off_t);
extern "C" ssize_t __wrap_pwrite(int fd, const void* bytes, size_t size, off_t at) {
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)).filename() == "pieces") {
    for (auto block = at / kBlock; block * kBlock < at + size; ++block)
      blocks += dirty.insert(block).second;
  }
  return __real_pwrite(fd, bytes, size, at);
}
extern "C" ssize_t __wrap_pwritev(int fd, const iovec* parts, int count, off_t at) {
  const ssize_t size = __real_pwritev(fd, parts, count, at);
  blocks += size / kBlock;
  return size;
}

struct Opened {
  Opened(const std::filesystem::path& path, const Keys& keys, Limits limits,
         Follower* follower = {})
      : lease(Lease::try_acquire(path)),
        store(*lease, {[](auto&) { return Standing(); }, [](auto&) {}}, found, keys, limits,
              follower, path / "mirror") {
    for (SavedSession& each : found.sessions) store.add(each);
  }
  void commit(bool erases = false) {
    store.commit(now, erases);
    for (std::vector<Durable> durable; !store.finish(durable);) {
      pollfd event{store.event_fd(), POLLIN};
      poll(&event, 1, -1);
    }
  }
  void checkpoint() {
    for (store.trimmed(); store.due() != Clock::time_point::max(); commit())
      now = std::max(now, store.due());
  }
  void fill(std::size_t count, std::size_t state) {
    for (std::uint64_t id = 1; id <= count; ++id) {
      sessions.push_back({.id = id * 0x9e3779b97f4a7c15});
      sessions.back().state.assign(std::string(state, 's'));
      store.add(sessions.back());
    }
  }
  std::unique_ptr<Lease> lease;
  Recovered found;
  std::deque<SavedSession> sessions;
  Store store;
  Clock::time_point now = Clock::now();
};

Limits limits_of(int short_rest, int long_rest) {
  Limits limits{.log_erasure = 1h, .erase_delay = 1h};
  limits.short_rest = short_rest;
  limits.long_rest = long_rest;
  if (short_rest == 0) limits.least_idle = Limits::kNoShelves;
  return limits;
}

// Bytes a second for each session, in both copies, if each speaks at random every `period` s.
double cost(const std::filesystem::path& path, Limits limits, double period) {
  remove_all(path);
  Opened it(path, {}, limits);
  it.fill(15'000, 8);
  std::mt19937 random(1);
  std::bernoulli_distribution speaks(2 / period);
  for (std::uint64_t round = 0; round < 160; ++round) {
    if (round == 80) blocks = 0;
    for (SavedSession& each : it.sessions) {
      if (!speaks(random)) continue;
      each.state.assign(bytes_of(round));
      it.store.changed(each);
    }
    it.commit(true);
    it.checkpoint();
  }
  return blocks * kBlock / 160.0 / 15'000;
}

double cpu_ms() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

// The median CPU time of nine.
double start(const std::filesystem::path& path, const Keys& keys, Limits limits, bool stands_by,
             std::size_t count, std::size_t state) {
  remove_all(path);
  std::uint64_t id = 0;
  {
    Opened it(path, keys, limits);
    id = it.store.id();
    it.fill(count, state);
    for (int round = 0; round < 4; ++round) it.checkpoint();
    it.commit(true);
  }
  std::vector<double> times;
  for (int run = 0; run < 9; ++run) {
    Follower follower(id, keys);
    if (stands_by) follower.catch_up(open_directory(path).get());
    const double began = cpu_ms();
    const Opened it(path, keys, limits, &follower);
    times.push_back(cpu_ms() - began);
    if (it.found.sessions.size() != count) std::abort();
  }
  std::ranges::sort(times);
  return times[4];
}

int main(int, char** arguments) {
  const std::filesystem::path path = arguments[1];
  const std::string_view what = arguments[2];
  if (what == "writes") {
    for (const auto& [first, second] : {std::pair(0, 0), {1, 1}, {1, 16}, {1, 32}, {16, 16}}) {
      fmt::print("rests {} and {}:", first, second);
      for (const double period : {1e9, 1800., 300., 100., 30., 10.})
        fmt::print(" {:.1f}", cost(path, limits_of(first, second), period));
      fmt::print("\n");
    }
    return 0;
  }
  const auto [count, state] = what == "starts" ? std::pair(25'000, 8) : std::pair(3'750, 16'384);
  for (const Keys& keys : {Keys(), Keys(Key())}) {
    for (const bool stands_by : {false, true}) {
      fmt::print("key {} standby {}: {:.1f} ms in logs, {:.1f} on shelves\n",
                 keys.current() != kNoKey, stands_by,
                 start(path, keys, limits_of(0, 0), stands_by, count, state),
                 start(path, keys, limits_of(1, 16), stands_by, count, state));
    }
  }
}
