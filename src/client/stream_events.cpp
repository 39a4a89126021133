#include "client/stream_events.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/check.hpp"
#include "client/shim.hpp"

namespace holdfast::client {
namespace {

bool add(int set, int member, std::uint64_t key) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = key}};
  return epoll_ctl(set, EPOLL_CTL_ADD, member, &event) == 0 ||
         (errno == EEXIST && epoll_ctl(set, EPOLL_CTL_MOD, member, &event) == 0);
}

}  // namespace

std::vector<StreamEvents::Set> StreamEvents::sets() const {
  std::vector<Set> all{{lasting_set_.get()}, users_set_};
  if (stand_in_) all.push_back({stand_in_->set(), stand_in_->key()});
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

int StreamEvents::lasting_set() {
  if (!lasting_set_) {
    UniqueFd made(check(epoll_create1(EPOLL_CLOEXEC), "watch a stream"));
    join({made.get()});
    lasting_set_ = std::move(made);
  }
  return lasting_set_.get();
}

int StreamEvents::stand_in() {
  if (!stand_in_) {
    auto made = std::make_unique<StandIn>();
    join({made->set(), made->key()});
    stand_in_ = std::move(made);
    StandIn::pass_on_events();
  }
  return stand_in_->fd();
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

bool StreamEvents::attach(int socket, Shim* shim) {
  if (shim != nullptr) shim_ = shim->weak_from_this();
  socket_ = socket;
  return std::ranges::all_of(sets(), [&](const Set& set) { return add(set.fd, socket, set.key); });
}

void StreamEvents::detach() {
  stand_in_.reset();
  leave_users_set(socket_);
  drop_timer();
  time_.reset();
  set_alarm({});
  socket_ = -1;
}

bool StreamEvents::start_timer() {
  constexpr std::chrono::seconds kSecond{1};
  const auto since = time_.value_or(kAtOnce).time_since_epoch();
  const itimerspec once{.it_value = {since / kSecond, (since % kSecond).count()}};
  timer_.reset(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  return timer_ && timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &once, nullptr) == 0;
}

bool StreamEvents::ring_at(std::optional<Time> own, std::optional<Time> common) {
  if (shim_.expired()) return set_timer(earlier(own, common));
  if (set_timer(own)) return set_alarm(common);
  return set_timer({}) && set_alarm(earlier(own, common));
}

bool StreamEvents::set_alarm(std::optional<Time> time) {
  if (time == alarm_) return true;
  const auto shim = fork_guard_.forked() ? nullptr : shim_.lock();
  const auto before = std::exchange(alarm_, time);
  if (shim) shim->stream_alarms().move(socket_, before, time);
  return shim != nullptr;
}

bool StreamEvents::set_timer(std::optional<Time> time) {
  if (time == time_) return true;
  time_ = time;
  drop_timer();
  if (!time) return true;
  return std::ranges::all_of(sets(), [&](const Set& set) {
    return (timer_ || start_timer()) && add(set.fd, timer_.get(), set.key);
  });
}

bool StreamEvents::clear() {
  std::array<epoll_event, 2> events{};
  if (lasting_set_) epoll_wait(lasting_set_.get(), events.data(), events.size(), 0);
  return !stand_in_ || stand_in_->clear();
}

}  // namespace holdfast::client
