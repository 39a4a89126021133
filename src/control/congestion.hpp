// The congestion control of a spliced socket.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

namespace holdfast::control {

// A splice's handshake takes no time at all, and BBR would keep that as the path's round trip for
// 10 s. So a socket that has BBR gets CUBIC, or Reno if the host allows the caller no other.
inline void avoid_bbr(int socket) {
  std::array<char, 3> name{};
  socklen_t length = name.size();
  getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  if (name != std::array{'b', 'b', 'r'}) return;
  for (const std::string_view other : {"cubic", "reno"}) {
    length = static_cast<socklen_t>(other.size());
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, other.data(), length) == 0) return;
  }
}

}  // namespace holdfast::control
