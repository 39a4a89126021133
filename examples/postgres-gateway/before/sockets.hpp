#pragma once

#include <sys/socket.h>

#include <array>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "common/poller.hpp"
#include "holdfast/address.hpp"
#include "holdfast/framing.hpp"
#include "holdfast/unique_fd.hpp"

namespace payments {

inline holdfast::UniqueFd open_socket(const holdfast::Address& address) {
  return holdfast::UniqueFd(
      check(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
}

inline holdfast::UniqueFd listen_on(const holdfast::Address& address) {
  holdfast::UniqueFd listener = open_socket(address);
  const int on = 1;
  check(setsockopt(listener.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on), "SO_REUSEPORT");
  sockaddr_storage local{};
  const socklen_t length = address.to_sockaddr(local);
  check(bind(listener.get(), reinterpret_cast<sockaddr*>(&local), length), "bind");
  check(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

// Starts a connection. Its outcome shows in SO_ERROR once the socket is writable.
inline holdfast::UniqueFd connect_to(const holdfast::Address& address) {
  holdfast::UniqueFd socket = open_socket(address);
  sockaddr_storage remote{};
  const socklen_t length = address.to_sockaddr(remote);
  const int result = connect(socket.get(), reinterpret_cast<sockaddr*>(&remote), length);
  if (errno != EINPROGRESS) check(result, "connect");
  return socket;
}

inline std::vector<holdfast::UniqueFd> accept_all(int listener) {
  std::vector<holdfast::UniqueFd> sockets;
  for (int fd = 0; (fd = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0;) {
    sockets.emplace_back(fd);
  }
  return sockets;
}

// A socket with buffers that die with the process.
class Stream {
 public:
  // Throws if the connection failed.
  explicit Stream(holdfast::UniqueFd socket) : socket_(std::move(socket)) {
    int cause = 0;
    socklen_t length = sizeof cause;
    check(getsockopt(fd(), SOL_SOCKET, SO_ERROR, &cause, &length), "SO_ERROR");
    if (cause != 0) throw std::system_error(cause, std::generic_category(), "connect");
  }

  [[nodiscard]] int fd() const { return socket_.get(); }
  // Also set once both directions have ended.
  [[nodiscard]] std::error_code error() const { return error_; }
  [[nodiscard]] std::string_view input() const { return std::string_view(input_).substr(used_); }
  [[nodiscard]] holdfast::Frame message(const holdfast::Framing& framing) const {
    return framing.find(input());
  }
  [[nodiscard]] bool input_ended() const { return input_ended_; }
  [[nodiscard]] bool output_ended() const { return output_ended_; }
  [[nodiscard]] std::size_t room() const { return kLimit - std::min(kLimit, output_.size()); }

  void consume(std::size_t size) { used_ += size; }
  void send(std::string_view bytes) { output_ += bytes; }
  void end_output() { output_ended_ = true; }

  void pump() {
    input_.erase(0, std::exchange(used_, 0));
    std::array<char, 1 << 16> chunk;
    while (!input_ended_ && input_.size() < kLimit) {
      const ssize_t count = read(fd(), chunk.data(), chunk.size());
      if (count < 0) return note_failure();
      input_.append(chunk.data(), count);
      input_ended_ = count == 0;
    }
  }

  void flush() {
    while (!output_.empty()) {
      const ssize_t count = ::send(fd(), output_.data(), output_.size(), MSG_NOSIGNAL);
      if (count < 0) return note_failure();
      output_.erase(0, count);
    }
    if (output_ended_) shutdown(fd(), SHUT_WR);
    if (output_ended_ && input_ended_) error_ = make_error_code(std::errc::not_connected);
  }

  void abort() {
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    setsockopt(fd(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    error_ = make_error_code(std::errc::connection_aborted);
  }

 private:
  static constexpr std::size_t kLimit = std::size_t{256} << 10;

  void note_failure() {
    if (errno != EAGAIN) error_.assign(errno, std::generic_category());
  }

  holdfast::UniqueFd socket_;
  std::error_code error_;
  std::string input_;
  std::size_t used_ = 0;
  std::string output_;
  bool input_ended_ = false;
  bool output_ended_ = false;
};

}  // namespace payments
