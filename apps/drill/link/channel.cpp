#include "link/channel.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include <cstring>
#include <stdexcept>

#include "base/check.hpp"
#include "big_endian.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

using holdfast::check;
using holdfast::UniqueFd;

constexpr Nanos kPatience = 120 * kSecond;
constexpr std::size_t kHeader = sizeof(std::uint32_t);
constexpr std::size_t kReadRoom = 256 << 10;
constexpr std::uint32_t kLongestMessage = 256 << 20;

UniqueFd open_socket(const holdfast::Address& address, int flags) {
  return UniqueFd(
      check(socket(address.family(), SOCK_STREAM | SOCK_CLOEXEC | flags, 0), "open a socket"));
}

void switch_on(int socket, int level, int option) {
  const int on = 1;
  check(setsockopt(socket, level, option, &on, sizeof on), "set socket option {}", option);
}

Channel without_nagle(UniqueFd socket) {
  switch_on(socket.get(), IPPROTO_TCP, TCP_NODELAY);
  return Channel(std::move(socket));
}

}  // namespace

Channel Channel::dial(const holdfast::Address& address) {
  sockaddr_storage storage{};
  const socklen_t length = address.to_sockaddr(storage);
  UniqueFd socket;
  const auto connected = [&] {
    socket = open_socket(address, 0);
    return connect(socket.get(), reinterpret_cast<const sockaddr*>(&storage), length) == 0;
  };
  if (!wait_until(now() + kPatience, connected, 50 * kMillisecond)) {
    throw std::runtime_error("nobody listens at " + address.to_string());
  }
  return without_nagle(std::move(socket));
}

void Channel::send(Message message) {
  output_.resize(output_.size() + kHeader);
  store_big_endian<std::uint32_t>(&output_[output_.size() - kHeader], message.size());
  output_.insert(output_.end(), message.begin(), message.end());
}

// If the other end has gone, receive() says so.
void Channel::flush() {
  if (output_.empty()) return;
  const ssize_t sent = ::send(fd(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) output_.clear();
  if (sent > 0) output_.erase(output_.begin(), output_.begin() + sent);
}

bool Channel::receive(const std::function<void(Message)>& take) {
  input_.resize(std::max(input_.size(), filled_ + kReadRoom));
  const ssize_t got = recv(fd(), &input_[filled_], kReadRoom, MSG_DONTWAIT);
  if (got <= 0) return got < 0 && errno == EAGAIN;
  Message rest(input_.data(), filled_ + static_cast<std::size_t>(got));
  while (rest.size() >= kHeader) {
    const auto length = load_big_endian<std::uint32_t>(rest.data());
    if (length > kLongestMessage) throw std::runtime_error("the other end is not a drill");
    if (rest.size() < kHeader + length) break;
    take(rest.subspan(kHeader, length));
    rest = rest.subspan(kHeader + length);
  }
  std::memmove(input_.data(), rest.data(), rest.size());
  filled_ = rest.size();
  return true;
}

void Channel::await(Nanos time) const {
  pollfd wanted{.fd = fd(), .events = POLLIN};
  const timespec timeout = to_timespec(time - now());
  ppoll(&wanted, 1, &timeout, nullptr);
}

Listener::Listener(const holdfast::Address& address)
    : socket_(open_socket(address, SOCK_NONBLOCK)) {
  switch_on(socket_.get(), SOL_SOCKET, SO_REUSEADDR);
  sockaddr_storage storage{};
  check(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&storage),
             address.to_sockaddr(storage)),
        "listen at {}", address.to_string());
  check(listen(socket_.get(), SOMAXCONN), "listen at {}", address.to_string());
}

Channel Listener::accept() const {
  UniqueFd socket;
  const auto accepted = [&] {
    socket.reset(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    return static_cast<bool>(socket);
  };
  if (!wait_until(now() + kPatience, accepted)) throw std::runtime_error("no site has dialled");
  return without_nagle(std::move(socket));
}

}  // namespace drill
