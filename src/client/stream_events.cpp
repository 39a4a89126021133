#include "client/stream_events.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/check.hpp"

namespace holdfast::client {
namespace {

bool add(int set, int member, std::uint64_t key) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = key}};
  return epoll_ctl(set, EPOLL_CTL_ADD, member, &event) == 0 ||
         (errno == EEXIST && epoll_ctl(set, EPOLL_CTL_MOD, member, &event) == 0);
}

void take_events(const UniqueFd& set) {
  std::array<epoll_event, 2> events{};
  if (set) epoll_wait(set.get(), events.data(), events.size(), 0);
}

}  // namespace

std::vector<StreamEvents::Set> StreamEvents::sets() const {
  std::vector<Set> all{{lasting_set_.get()}, {socket_set_.get()}, users_set_};
  std::erase_if(all, [](const Set& set) { return set.fd < 0; });
  return all;
}

void StreamEvents::join(Set set) {
  const bool joined =
      socket_ < 0 ||
      (add(set.fd, socket_, set.key) &&
       (!time_ || ((timer_ || start_timer()) && add(set.fd, timer_.get(), set.key))));
  check(joined ? 0 : -1, "watch a stream");
}

int StreamEvents::make_set(UniqueFd& set) {
  if (!set) {
    UniqueFd made(check(epoll_create1(EPOLL_CLOEXEC), "watch a stream"));
    join({made.get()});
    set = std::move(made);
  }
  return set.get();
}

int StreamEvents::lasting_set() { return make_set(lasting_set_); }
int StreamEvents::socket_set() { return make_set(socket_set_); }

void StreamEvents::use_set(int epoll, std::uint64_t key) {
  join({epoll, key});
  if (users_set_.fd >= 0 && users_set_.fd != epoll) {
    for (const int member : {socket_, timer_.get()}) {
      epoll_ctl(users_set_.fd, EPOLL_CTL_DEL, member, nullptr);
    }
  }
  users_set_ = {epoll, key};
}

bool StreamEvents::attach(int socket) {
  socket_ = socket;
  return std::ranges::all_of(sets(), [&](const Set& set) { return add(set.fd, socket, set.key); });
}

void StreamEvents::detach() {
  if (socket_set_ && !owns_socket_set()) socket_set_.release();
  socket_set_.reset();
  timer_.reset();
  time_.reset();
  socket_ = -1;
}

// A loop such as Asio's closes the descriptors that it is given, and the number may be reused.
bool StreamEvents::owns_socket_set() const {
  epoll_event none{};
  if (epoll_ctl(socket_set_.get(), EPOLL_CTL_ADD, socket_, &none) < 0) return errno == EEXIST;
  epoll_ctl(socket_set_.get(), EPOLL_CTL_DEL, socket_, nullptr);
  return false;
}

bool StreamEvents::start_timer() {
  constexpr std::chrono::seconds kSecond{1};
  const auto since = time_.value_or(kAtOnce).time_since_epoch();
  const itimerspec once{.it_value = {since / kSecond, (since % kSecond).count()}};
  timer_.reset(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  return timer_ && timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &once, nullptr) == 0;
}

bool StreamEvents::ring_at(std::optional<Time> time) {
  if (time == time_) return true;
  time_ = time;
  timer_.reset();
  if (!time) return true;
  return std::ranges::all_of(sets(), [&](const Set& set) {
    return (timer_ || start_timer()) && add(set.fd, timer_.get(), set.key);
  });
}

bool StreamEvents::clear() {
  take_events(lasting_set_);
  if (socket_set_ && !owns_socket_set()) return false;
  take_events(socket_set_);
  return true;
}

}  // namespace holdfast::client
