#include "host/poller.hpp"

#include <poll.h>

#include <algorithm>

#include "base/check.hpp"

namespace holdfast::host {
namespace {

timespec time_until(Time deadline) {
  constexpr std::chrono::hours kLongest{1};
  const auto left = std::clamp<Clock::duration>(deadline - Clock::now(), {}, kLongest);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(left);
  return {seconds.count(), std::chrono::nanoseconds(left - seconds).count()};
}

}  // namespace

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
  timespec timeout = time_until(deadline);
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

void doze_until(Time deadline, std::array<int, 2> prompt) {
  const timespec timeout = time_until(deadline);
  if (timeout.tv_sec == 0 && timeout.tv_nsec == 0) return;
  std::array<pollfd, 2> events{{{prompt[0], POLLIN, 0}, {prompt[1], POLLIN, 0}}};
  ppoll(events.data(), events.size(), &timeout, nullptr);  // An early return costs only a turn.
}

}  // namespace holdfast::host
