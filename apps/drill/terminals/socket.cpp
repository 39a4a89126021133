#include "terminals/socket.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "base/check.hpp"

namespace drill {
namespace {

using holdfast::check;

void set_unless_zero(int socket, int level, int option, int value) {
  if (value == 0) return;
  check(setsockopt(socket, level, option, &value, sizeof value), "set socket option {}", option);
}

void configure(int socket, const PeerTcp& tcp) {
  check(setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, tcp.congestion.data(),
                   static_cast<socklen_t>(tcp.congestion.size())),
        "choose congestion control {}", tcp.congestion);
  set_unless_zero(socket, IPPROTO_TCP, TCP_NODELAY, tcp.nagle ? 0 : 1);
  set_unless_zero(socket, SOL_SOCKET, SO_SNDBUF, tcp.send_buffer);
  set_unless_zero(socket, SOL_SOCKET, SO_RCVBUF, tcp.receive_buffer);
  set_unless_zero(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
                  static_cast<int>(tcp.user_timeout_s * 1e3));
  if (tcp.keepalive_s == 0) return;
  set_unless_zero(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_unless_zero(socket, IPPROTO_TCP, TCP_KEEPIDLE, tcp.keepalive_s);
  set_unless_zero(socket, IPPROTO_TCP, TCP_KEEPINTVL, tcp.keepalive_s);
  set_unless_zero(socket, IPPROTO_TCP, TCP_KEEPCNT, tcp.keepalive_count);
}

}  // namespace

holdfast::UniqueFd start_connecting(const holdfast::Address& to,
                                    const std::optional<holdfast::Address>& from,
                                    const PeerTcp& tcp) {
  holdfast::UniqueFd fd(
      check(socket(to.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
  configure(fd.get(), tcp);
  sockaddr_storage storage{};
  const auto* address = reinterpret_cast<const sockaddr*>(&storage);
  if (from) {
    set_unless_zero(fd.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, from->port == 0 ? 1 : 0);
    check(bind(fd.get(), address, from->to_sockaddr(storage)), "bind a terminal");
  }
  if (connect(fd.get(), address, to.to_sockaddr(storage)) < 0 && errno != EINPROGRESS) {
    check(-1, "connect to {}", to.to_string());
  }
  return fd;
}

int pending_error(int socket) {
  int error = 0;
  socklen_t length = sizeof error;
  check(getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &length), "read a socket's error");
  return error;
}

std::uint64_t queued_bytes(int socket, unsigned long queue) {
  int bytes = 0;
  return ioctl(socket, queue, &bytes) == 0 ? static_cast<std::uint64_t>(bytes) : 0;
}

std::string describe_tcp(int socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length) < 0) return "no socket";
  return fmt::format("RTO {:.1f} s, back-off {}, window {}, {} in flight, last sent {:.1f} s ago",
                     info.tcpi_rto / 1e6, info.tcpi_backoff, info.tcpi_snd_wnd, info.tcpi_unacked,
                     info.tcpi_last_data_sent / 1e3);
}

}  // namespace drill
