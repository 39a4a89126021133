#include "backend/links.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <span>
#include <utility>

#include "base/check.hpp"

namespace holdfast::front {
namespace {

constexpr Link kBell = 0;
constexpr Link kSteps = 1;
constexpr Link kListener = 2;
constexpr std::size_t kReadBytes = std::size_t{64} << 10;
// One source address has 28,232 ports for one server by default, and connect() slows down once
// half of them are taken. The links of the last two fronts may still have theirs, in TIME-WAIT.
constexpr std::size_t kLinksFromOneAddress = 4'000;

void turn_on(int socket, int level, int option) {
  const int on = 1;
  check(setsockopt(socket, level, option, &on, sizeof on), "set socket option {}", option);
}

int attach(auto call, int socket, const Address& address) {
  sockaddr_storage storage{};
  const socklen_t size = address.to_sockaddr(storage);
  return call(socket, reinterpret_cast<sockaddr*>(&storage), size);
}

UniqueFd make_socket(const Address& address) {
  return UniqueFd(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Links::Links(const Address& server, const Gateway& parts)
    : server_(server),
      parts_(parts),
      poller_(check(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")),
      last_link_(kListener),
      buffer_(kReadBytes) {}

void Links::watch(int operation, int descriptor, Link link, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = link}};
  check(epoll_ctl(poller_.get(), operation, descriptor, &event), "watch a descriptor");
}

void Links::wake_on(int descriptor) { watch(EPOLL_CTL_ADD, descriptor, kBell, EPOLLIN | EPOLLET); }

void Links::watch_steps(int descriptor) {
  watch(EPOLL_CTL_ADD, descriptor, kSteps, EPOLLIN | EPOLLET);
}

void Links::listen(const Address& address, std::size_t most, Owner& owner) {
  listener_ = make_socket(address);
  turn_on(check(listener_.get(), "make a socket"), SOL_SOCKET, SO_REUSEADDR);
  turn_on(listener_.get(), SOL_SOCKET, SO_REUSEPORT);
  turn_on(listener_.get(), IPPROTO_TCP, TCP_NODELAY);
  check(attach(bind, listener_.get(), address), "bind {}", address.to_string());
  check(::listen(listener_.get(), SOMAXCONN), "listen at {}", address.to_string());
  watch(EPOLL_CTL_ADD, listener_.get(), kListener, EPOLLIN | EPOLLET);
  listener_owner_ = &owner;
  room_to_accept_ = most;
}

bool Links::connect(int socket) {
  turn_on(socket, IPPROTO_TCP, TCP_NODELAY);
  turn_on(socket, SOL_SOCKET, SO_KEEPALIVE);
  const bool is_loopback = server_.family() == AF_INET && server_.ip[12] == 127;
  if (is_loopback && sockets_.size() > kLinksFromOneAddress / parts_.workers) {
    Address source{.ip = server_.ip};
    source.ip[13] = 1 + parts_.worker;
    source.ip[14] = last_link_ % 256;
    source.ip[15] = 1;
    turn_on(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
    if (attach(bind, socket, source) < 0) return false;
  }
  return attach(::connect, socket, server_) == 0 || errno == EINPROGRESS;
}

Link Links::dial(Owner& owner) {
  const Link link = ++last_link_;
  Socket& socket = sockets_[link] = {make_socket(server_), &owner, true};
  if (socket.descriptor && connect(socket.descriptor.get())) {
    watch(EPOLL_CTL_ADD, socket.descriptor.get(), link, EPOLLOUT);
  } else {
    failed_.push_back(link);
  }
  return link;
}

void Links::write(Link link, std::string_view bytes, bool reports_flush) {
  Socket& socket = sockets_.at(link);
  if (socket.output.empty()) written_.push_back(link);
  socket.output += bytes;
  socket.reports_flush = socket.reports_flush || reports_flush;
}

void Links::close(Link link) {
  const auto closed = sockets_.extract(link);
  if (closed && closed.mapped().is_accepted) ++room_to_accept_;
}

void Links::finish(Link link, Time by) {
  set_reading(link, true);
  Socket& socket = sockets_.at(link);
  socket.owner = nullptr;
  socket.reports_flush = false;
  send(link, socket);
  finishing_.emplace_back(by, link);
}

void Links::see_off(Time by) {
  listener_.reset();
  std::erase_if(sockets_, [](const auto& each) { return each.second.owner != nullptr; });
  while (!sockets_.empty() && Clock::now() < by) wait(by);
}

void Links::set_reading(Link link, bool reads) {
  const auto found = sockets_.find(link);
  if (found == sockets_.end() || std::exchange(found->second.reads, reads) == reads) return;
  rewatch(link, found->second);
}

void Links::rewatch(Link link, const Socket& socket) {
  watch(EPOLL_CTL_MOD, socket.descriptor.get(), link,
        (socket.reads ? EPOLLIN : 0U) | (socket.awaits_room ? EPOLLOUT : 0U));
}

void Links::flush() {
  for (const Link link : written_) {
    if (const auto found = sockets_.find(link); found != sockets_.end()) send(link, found->second);
  }
  written_.clear();
}

// A failure is left for receive() to find, since a reply may have come ahead of it.
void Links::send(Link link, Socket& socket) {
  std::string& output = socket.output;
  const ssize_t sent = ::send(socket.descriptor.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (sent > 0) output.erase(0, sent);
  if (output.empty() && socket.owner == nullptr) shutdown(socket.descriptor.get(), SHUT_WR);
  if (output.empty() && std::exchange(socket.reports_flush, false)) flushed_.push_back(link);
  if (std::exchange(socket.awaits_room, !output.empty()) != !output.empty()) rewatch(link, socket);
}

void Links::wait(Time until) {
  std::array<epoll_event, 1024> events;
  Time now = Clock::now();
  const bool has_news = !failed_.empty() || !flushed_.empty();
  const auto sleep = std::chrono::ceil<std::chrono::milliseconds>(std::max(until, now) - now);
  int count = epoll_wait(poller_.get(), events.data(), events.size(), has_news ? 0 : sleep.count());
  if (count < 0 && errno == EINTR) count = 0;
  check(count, "wait for the server");
  now = Clock::now();
  for (; !finishing_.empty() && finishing_.front().first <= now; finishing_.pop_front()) {
    close(finishing_.front().second);
  }
  for (const Link link : std::exchange(flushed_, {})) {
    const auto found = sockets_.find(link);
    if (found != sockets_.end()) found->second.owner->on_flushed(link, now);
  }
  for (const Link link : std::exchange(failed_, {})) end(link, false, now);
  for (const epoll_event& event : std::span(events).first(count)) {
    has_rung_ |= event.data.u64 == kSteps;
    event.data.u64 == kListener ? accept(now) : handle(event.data.u64, event.events, now);
  }
}

void Links::accept(Time now) {
  while (UniqueFd made{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    if (room_to_accept_ == 0) continue;
    --room_to_accept_;
    const Link link = ++last_link_;
    watch(EPOLL_CTL_ADD, made.get(), link, EPOLLIN);
    sockets_[link] = {.descriptor = std::move(made), .owner = listener_owner_, .is_accepted = true};
    listener_owner_->on_connected(link, now);
  }
}

void Links::handle(Link link, std::uint32_t events, Time now) {
  const auto found = sockets_.find(link);
  if (found == sockets_.end()) return;
  Socket& socket = found->second;
  if (socket.is_dialling) return finish_dial(link, socket, now);
  if ((events & EPOLLOUT) != 0 && socket.awaits_room) send(link, socket);
  if (events != EPOLLOUT) receive(link, socket, now);
}

// While nobody listens at a local port, a socket that is given that port connects to itself.
void Links::finish_dial(Link link, Socket& socket, Time now) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket.descriptor.get(), reinterpret_cast<sockaddr*>(&peer), &size) < 0) {
    return end(link, false, now);
  }
  if (Address::local_of(socket.descriptor.get()) == Address::from(peer)) {
    const linger at_once{.l_onoff = 1};  // TIME-WAIT would keep the server from its port.
    setsockopt(socket.descriptor.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    return end(link, false, now);
  }
  socket.is_dialling = false;
  watch(EPOLL_CTL_MOD, socket.descriptor.get(), link, EPOLLIN);
  socket.owner->on_connected(link, now);
}

void Links::receive(Link link, Socket& socket, Time now) {
  const ssize_t got = recv(socket.descriptor.get(), buffer_.data(), buffer_.size(), 0);
  if (got < 0 && errno == EAGAIN) return;
  if (got <= 0) return end(link, got == 0, now);
  if (socket.owner == nullptr) return;
  // The owner may close the link.
  std::string kept = std::exchange(socket.input, {});
  std::string_view input(buffer_.data(), got);
  if (!kept.empty()) input = kept += input;
  const std::size_t consumed = socket.owner->on_input(link, input, now);
  const auto found = sockets_.find(link);
  if (found == sockets_.end() || consumed == input.size()) return;
  found->second.input =
      kept.empty() ? std::string(input.substr(consumed)) : std::move(kept.erase(0, consumed));
}

void Links::end(Link link, bool is_orderly, Time now) {
  const auto found = sockets_.find(link);
  if (found == sockets_.end()) return;
  Owner* const owner = found->second.owner;
  close(link);
  if (owner != nullptr) owner->on_end(link, is_orderly, now);
}

}  // namespace holdfast::front
