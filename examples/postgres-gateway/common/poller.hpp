#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <system_error>
#include <vector>

#include "holdfast/unique_fd.hpp"

namespace payments {

inline int check(int result, const char* doing) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), doing);
  return result;
}

// An epoll set with a slow tick, for retries.
class Poller {
 public:
  static constexpr std::uint64_t kTick = 0;
  static constexpr std::uint32_t kEdges = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;

  [[nodiscard]] int fd() const { return epoll_.get(); }

  // Watching a descriptor again changes its key.
  void watch(int fd, std::uint64_t key, std::uint32_t events = kEdges) {
    epoll_event event{.events = events, .data = {.u64 = key}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) return;
    check(errno == EEXIST ? epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event) : -1, "epoll_ctl");
  }

  // Also turns off Nagle's algorithm, since output is written a whole batch at a time.
  void watch_connection(int fd, std::uint64_t key) {
    const int on = 1;
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    watch(fd, key);
  }

  // The keys of what is ready. Unless `busy`, it waits for one.
  std::vector<std::uint64_t> wait(bool busy) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(next_tick_ - Clock::now());
    const int timeout = busy || left.count() < 0 ? 0 : static_cast<int>(left.count());
    const int count = epoll_wait(epoll_.get(), events_.data(), kMostEvents, timeout);
    if (errno != EINTR) check(count, "epoll_wait");
    std::vector<std::uint64_t> keys;
    keys.reserve(count + 1);
    for (int i = 0; i < count; ++i) keys.push_back(std::uint64_t{events_[i].data.u64});
    if (const auto now = Clock::now(); now >= next_tick_) {
      next_tick_ = now + kTickPeriod;
      keys.push_back(kTick);
    }
    return keys;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kTickPeriod{100};
  static constexpr int kMostEvents = 1024;

  holdfast::UniqueFd epoll_{check(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::array<epoll_event, kMostEvents> events_{};
  Clock::time_point next_tick_;
};

}  // namespace payments
