#include "client/stream_events.hpp"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/check.hpp"

namespace holdfast::client {
namespace {

bool add(int set, int member, std::uint64_t key) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = key}};
  return epoll_ctl(set, EPOLL_CTL_ADD, member, &event) == 0 ||
         (errno == EEXIST && epoll_ctl(set, EPOLL_CTL_MOD, member, &event) == 0);
}

bool is_same_socket(int one, int other) {
  struct stat first{};
  struct stat second{};
  return fstat(one, &first) == 0 && fstat(other, &second) == 0 && first.st_dev == second.st_dev &&
         first.st_ino == second.st_ino;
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

int StreamEvents::socket_set() {
  make_set(socket_set_);
  if (shows_socket_) show_socket();
  return shown_socket_ ? shown_socket_.get() : socket_set_.get();
}

void StreamEvents::show_socket() {
  shows_socket_ = true;
  if (shown_socket_ || !socket_set_ || !owns_socket_set()) return;
  UniqueFd moved(check(fcntl(socket_set_.get(), F_DUPFD_CLOEXEC, 0), "watch a stream"));
  check(dup3(socket_, socket_set_.get(), O_CLOEXEC), "watch a stream");
  shown_socket_ = std::exchange(socket_set_, std::move(moved));
}

// Closing is not enough while a forked child has it open too. That child shares the set.
void StreamEvents::leave_users_set(int member) const {
  if (users_set_.fd < 0 || member < 0 || fork_guard_.forked()) return;
  epoll_ctl(users_set_.fd, EPOLL_CTL_DEL, member, nullptr);
}

void StreamEvents::drop_timer() {
  leave_users_set(timer_.get());
  timer_.reset();
}

void StreamEvents::use_set(int epoll, std::uint64_t key) {
  join({epoll, key});
  if (users_set_.fd != epoll) {
    leave_users_set(socket_);
    leave_users_set(timer_.get());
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
  if (shown_socket_ && !is_same_socket(shown_socket_.get(), socket_)) shown_socket_.release();
  shown_socket_.reset();
  shows_socket_ = false;
  leave_users_set(socket_);
  drop_timer();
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
  drop_timer();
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
