#include "host/poller.hpp"

#include <algorithm>
#include <array>

#include "base/check.hpp"

namespace holdfast::host {

Poller::Poller() : epoll_(check(epoll_create1(EPOLL_CLOEXEC), "create an epoll")) {}

void Poller::add(int fd, std::uint32_t events, Watcher& watcher) {
  epoll_event event{.events = events, .data = {.fd = fd}};
  check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a descriptor");
  if (std::cmp_greater_equal(fd, watchers_.size())) watchers_.resize(fd + 1);
  watchers_[fd] = &watcher;
}

void Poller::remove(int fd) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
  if (fd >= 0 && std::cmp_less(fd, watchers_.size())) watchers_[fd] = nullptr;
}

void Poller::wait_until(Time deadline) {
  constexpr std::chrono::hours kLongest{1};
  const auto left = std::clamp<Clock::duration>(deadline - Clock::now(), {}, kLongest);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(left);
  timespec timeout{seconds.count(), std::chrono::nanoseconds(left - seconds).count()};
  std::array<epoll_event, 256> events;  // NOLINT(*-member-init): filled by the kernel.
  // Every new socket brings an event, so with one helping a turn, input would queue behind a
  // resume.
  for (int count = events.size(); std::cmp_equal(count, events.size()); timeout = {}) {
    count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    // A signal, or SIGCONT, ends the wait. The caller still takes every other socket to be empty.
    timeout = {};
    if (count < 0 && errno == EINTR) {
      count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
    }
    found_.insert(found_.end(), events.begin(), events.begin() + check(count, "wait for events"));
  }
}

void Poller::dispatch() {
  for (const epoll_event& event : found_) {
    if (Watcher* const watcher = watchers_[event.data.fd]) watcher->on_events(event.events);
  }
  found_.clear();
}

}  // namespace holdfast::host
