#include "client/socket_options.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "holdfast/unique_fd.hpp"

namespace holdfast::client {
namespace {

using control::get_bits;

// Bits of SO_BUF_LOCK. A buffer that the application has not sized is left to the kernel's tuning.
constexpr int kSendBufferSet = 1;
constexpr int kReceiveBufferSet = 2;
// A socket that connects with a smaller receive buffer takes a window scale of zero. Its window can
// then be less than one unit of the agreed scale, which the peer would see as zero for good.
constexpr int kSmallBuffer = 128 << 10;

struct Name {
  int level;
  int name;
};

struct Option {
  Name v4;
  Name v6;
  unsigned bits;
  unsigned dropped_bits = 0;  // At the low end.
  int buffer_lock = 0;

  [[nodiscard]] Name in(int family) const { return family == AF_INET ? v4 : v6; }
};

constexpr Option same(Name name, unsigned bits) { return {name, name, bits}; }

// Each takes one bit that says that it is set, and then its value.
constexpr auto kOptions = std::to_array<Option>({
    same({SOL_SOCKET, SO_KEEPALIVE}, 1),
    same({IPPROTO_TCP, TCP_KEEPIDLE}, 15),
    same({IPPROTO_TCP, TCP_KEEPINTVL}, 15),
    same({IPPROTO_TCP, TCP_KEEPCNT}, 7),
    same({IPPROTO_TCP, TCP_NODELAY}, 1),
    same({IPPROTO_TCP, TCP_USER_TIMEOUT}, 31),
    {{IPPROTO_IP, IP_TOS}, {IPPROTO_IPV6, IPV6_TCLASS}, 6, 2},  // The low two bits are ECN's.
    {{IPPROTO_IP, IP_TTL}, {IPPROTO_IPV6, IPV6_UNICAST_HOPS}, 8},
    {{IPPROTO_IP, IP_MINTTL}, {IPPROTO_IPV6, IPV6_MINHOPCOUNT}, 8},
    {{SOL_SOCKET, SO_SNDBUF}, {SOL_SOCKET, SO_SNDBUF}, 28, 3, kSendBufferSet},
    {{SOL_SOCKET, SO_RCVBUF}, {SOL_SOCKET, SO_RCVBUF}, 28, 3, kReceiveBufferSet},
});

// For a name that is no option's, those of all.
constexpr unsigned bits_before(Name name) {
  unsigned bits = 0;
  for (const Option& option : kOptions) {
    if (option.v4.level == name.level && option.v4.name == name.name) break;
    bits += 1 + option.bits;
  }
  return bits;
}
static_assert(bits_before({}) < 8 * sizeof(control::PackedOptions), "the last bit is in use");
static_assert(bits_before({IPPROTO_IP, IP_TTL}) + 1 == control::kHopLimitAt);

using Values = std::array<int, kOptions.size()>;

int get(int socket, Name name) {
  int value = 0;
  socklen_t length = sizeof value;
  getsockopt(socket, name.level, name.name, &value, &length);
  return value;
}

Values values_of_new_socket(int family) {
  const UniqueFd fresh(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  Values values{};
  std::ranges::transform(kOptions, values.begin(),
                         [&](const Option& option) { return get(fresh.get(), option.in(family)); });
  return values;
}

// If these are out of date, an option is kept that did not have to be.
const Values& defaults(int family) {
  static const Values v4 = values_of_new_socket(AF_INET);
  static const Values v6 = values_of_new_socket(AF_INET6);
  return family == AF_INET ? v4 : v6;
}

void put_bits(control::PackedOptions& packed, unsigned at, unsigned count, unsigned value) {
  for (unsigned bit = 0; bit < count; ++bit) {
    packed[(at + bit) / 8] |= static_cast<std::uint8_t>((value >> bit & 1) << (at + bit) % 8);
  }
}

}  // namespace

bool is_kept_option(int family, int level, int name) {
  return std::ranges::any_of(kOptions, [&](const Option& option) {
    return option.in(family).level == level && option.in(family).name == name;
  });
}

control::PackedOptions read_options(int socket, int family) {
  control::PackedOptions packed{};
  const int locks = get(socket, {SOL_SOCKET, SO_BUF_LOCK});
  unsigned at = 0;
  for (std::size_t i = 0; i < kOptions.size(); at += 1 + kOptions[i++].bits) {
    const Option& option = kOptions[i];
    if ((option.buffer_lock & ~locks) != 0) continue;
    const int value = get(socket, option.in(family));
    if (option.buffer_lock == 0 && value == defaults(family)[i]) continue;
    put_bits(packed, at, 1, 1);
    put_bits(packed, at + 1, option.bits, static_cast<unsigned>(value) >> option.dropped_bits);
  }
  return packed;
}

void start_keep_alive(int socket) {
  if (get(socket, {SOL_SOCKET, SO_KEEPALIVE}) == 0) return;
  for (const int value : {0, 1}) setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &value, sizeof value);
}

void apply_options(int socket, int family, const control::PackedOptions& options,
                   unsigned agreed_scale, Handshake handshake) {
  unsigned at = 0;
  for (const Option& option : kOptions) {
    if (get_bits(options, at, 1) != 0) {
      auto value = static_cast<int>(get_bits(options, at + 1, option.bits) << option.dropped_bits);
      const bool is_late =
          option.buffer_lock == kReceiveBufferSet && agreed_scale > 0 && value < kSmallBuffer;
      if (option.buffer_lock != 0) value /= 2;  // The kernel doubles the size that it is given.
      if (is_late == (handshake == Handshake::done)) {
        setsockopt(socket, option.in(family).level, option.in(family).name, &value, sizeof value);
      }
    }
    at += 1 + option.bits;
  }
}

}  // namespace holdfast::client
