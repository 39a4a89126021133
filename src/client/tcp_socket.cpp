#include "client/tcp_socket.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstddef>
#include <cstring>

#include "client/failure.hpp"

namespace holdfast::client {
namespace {

// From <netinet/tcp.h>, which cannot be included beside <linux/tcp.h>.
enum TcpState : std::uint8_t {
  kFinWait1 = 4,
  kFinWait2 = 5,
  kClose = 7,
  kCloseWait = 8,
  kLastAck = 9,
  kClosing = 11
};

// tcpi_rcv_wnd. Every supported kernel reports it, but older headers do not declare it.
constexpr std::size_t kReceiveWindowAt = offsetof(tcp_info, tcpi_snd_wnd) + 4;

template <typename T>
int set_option(int socket, int level, int name, T value) {
  return setsockopt(socket, level, name, &value, sizeof value);
}

template <typename T>
bool get_option(int socket, int level, int name, T& value) {
  socklen_t length = sizeof value;
  return getsockopt(socket, level, name, &value, &length) == 0;
}

int with_address(int (*call)(int, const sockaddr*, socklen_t), int socket, const Address& address,
                 std::uint32_t scope) {
  sockaddr_storage storage;
  const socklen_t length = address.to_sockaddr(storage);
  if (storage.ss_family == AF_INET6) reinterpret_cast<sockaddr_in6&>(storage).sin6_scope_id = scope;
  if (call(socket, reinterpret_cast<const sockaddr*>(&storage), length) == 0) return 0;
  return errno == EINPROGRESS ? 0 : errno;
}

std::uint32_t queue_length(int socket, unsigned long request) {
  int length = 0;
  return ioctl(socket, request, &length) == 0 ? static_cast<std::uint32_t>(length) : 0;
}

}  // namespace

std::error_code open_tcp_socket(int family, bool resets_on_close, UniqueFd& out) {
  out.reset(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!out) return error_of_errno(errno);
  for (const int option : {SO_REUSEADDR, SO_REUSEPORT, SO_OOBINLINE}) {
    if (set_option(out.get(), SOL_SOCKET, option, 1) < 0) return error_of_errno(errno);
  }
  if (resets_on_close) set_resets_on_close(out.get(), true);
  return {};
}

void set_resets_on_close(int socket, bool resets_on_close) {
  set_option(socket, SOL_SOCKET, SO_LINGER,
             linger{.l_onoff = resets_on_close ? 1 : 0, .l_linger = 0});
}

int bind_to(int socket, const Address& address, std::uint32_t scope) {
  // [::] means both families, whatever net.ipv6.bindv6only says.
  if (address.ip == Address{}.ip) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return with_address(bind, socket, address, scope);
}

int connect_to(int socket, const Address& address, std::uint32_t scope) {
  return with_address(connect, socket, address, scope);
}

void disconnect(int socket) {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  static_cast<void>(connect(socket, &nowhere, sizeof nowhere));
}

bool has_cookie(int socket, std::uint64_t cookie) {
  std::uint64_t actual = 0;
  return get_option(socket, SOL_SOCKET, SO_COOKIE, actual) && actual == cookie;
}

std::optional<TcpCounts> tcp_counts(int socket) {
  std::array<std::byte, kReceiveWindowAt + 4> bytes{};
  if (!get_option(socket, IPPROTO_TCP, TCP_INFO, bytes)) return std::nullopt;
  tcp_info info{};
  std::memcpy(&info, bytes.data(), kReceiveWindowAt);
  const std::uint8_t state = info.tcpi_state;
  TcpCounts counts{.acked = info.tcpi_bytes_acked,
                   .received = info.tcpi_bytes_received,
                   .data_sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans,
                   .unsent = info.tcpi_notsent_bytes,
                   .peer_window = info.tcpi_snd_wnd,
                   .output_age_ms = info.tcpi_last_data_sent,
                   .closed = state == kClose,
                   .fin_received = state == kCloseWait || state == kLastAck || state == kClosing,
                   .shut_down = state == kFinWait1 || state == kFinWait2 || state == kLastAck ||
                                state == kClosing,
                   .is_heard = info.tcpi_probes == 0};
  std::memcpy(&counts.window, &bytes[kReceiveWindowAt], sizeof counts.window);
  return counts;
}

// An acknowledged byte can only be a SYN of ours.
bool is_outbound(int socket) { return tcp_counts(socket).value_or(TcpCounts{}).acked > 0; }

std::optional<protocol::Agreed> agreed_options(int socket) {
  constexpr std::uint32_t kTimestampBytes = 12;
  tcp_info info{};
  const auto has = [&](int option) { return (info.tcpi_options & option) != 0; };
  if (!get_option(socket, IPPROTO_TCP, TCP_INFO, info) || has(TCPI_OPT_ECN)) return std::nullopt;
  const std::uint32_t mss = info.tcpi_snd_mss + (has(TCPI_OPT_TIMESTAMPS) ? kTimestampBytes : 0);
  return protocol::Agreed{.peer_mss = static_cast<std::uint16_t>(mss),
                          .local_scale = info.tcpi_rcv_wscale,
                          .peer_scale = info.tcpi_snd_wscale,
                          .scaling = has(TCPI_OPT_WSCALE),
                          .sack = has(TCPI_OPT_SACK),
                          .timestamps = has(TCPI_OPT_TIMESTAMPS),
                          .outbound = is_outbound(socket)};
}

bool has_hard_error(int socket) {
  pollfd asked{.fd = socket};
  return poll(&asked, 1, 0) > 0 && (asked.revents & POLLERR) != 0;
}

void keep_syns(int listener) { set_option(listener, IPPROTO_TCP, TCP_SAVE_SYN, 1); }

std::string take_syn(int socket) {
  constexpr socklen_t kMostBytes = 1024;
  std::string headers(kMostBytes, '\0');
  socklen_t length = kMostBytes;
  const bool taken = getsockopt(socket, IPPROTO_TCP, TCP_SAVED_SYN, headers.data(), &length) == 0;
  headers.resize(taken ? length : 0);
  return headers;
}

std::uint32_t unread_bytes(int socket) { return queue_length(socket, SIOCINQ); }
std::uint32_t unacknowledged_bytes(int socket) { return queue_length(socket, SIOCOUTQ); }

std::uint32_t tcp_timestamp(int socket) {
  std::uint32_t value = 0;
  get_option(socket, IPPROTO_TCP, TCP_TIMESTAMP, value);
  return value;
}

// SO_RCVBUF would be cut to net.core.rmem_max, and would end the kernel's tuning. A high low-water
// mark grows the buffer without either, and the buffer stays when the mark is lowered again.
void grow_receive_buffer(int socket, std::uint64_t window) {
  constexpr std::uint64_t kLargestWindow = std::uint64_t{1} << 30;
  int low_water = 1;
  if (window <= kFirstReceiveWindow || !get_option(socket, SOL_SOCKET, SO_RCVLOWAT, low_water)) {
    return;
  }
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(std::min(window, kLargestWindow)));
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, low_water);
  // That also clamped the window, and with it the scale that a socket not yet connected will ask
  // for. Only such a socket takes this.
  set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, 0);
}

bool has_room(int socket) {
  pollfd asked{.fd = socket, .events = POLLOUT};
  return poll(&asked, 1, 0) > 0;
}

void signal_output(int socket) {
  // The kernel reports new room only if someone has found that there was none.
  if (!has_room(socket)) return;
  int low_water = 0;
  if (!get_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, low_water)) return;
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, low_water);
}

void signal_input(int socket) {
  // Setting the low-water mark, even to its present value, runs the kernel's data-ready callback.
  int low_water = 1;
  get_option(socket, SOL_SOCKET, SO_RCVLOWAT, low_water);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, low_water);
}

}  // namespace holdfast::client
