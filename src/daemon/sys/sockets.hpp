// The kernel's sockets, seen through sock_diag.
#pragma once

#include <optional>
#include <unordered_set>

#include "daemon/sys/netlink.hpp"
#include "holdfast/address.hpp"

namespace holdfast::daemon {

struct SocketInfo {
  Flow flow{};
  u64 cookie = 0;
  u32 mark = 0;
  uid_t uid = 0;
  u32 ifindex = 0;  // If it is bound to an interface, as a link-local one is.
  u8 state = 0;     // TCP_ESTABLISHED and so on.
};

// How long ago a socket last received and sent data, if it ever has.
struct QuietTimes {
  std::optional<Millis> input;
  std::optional<Millis> output;
};

struct ListenerId {
  u64 cookie = 0;  // Zero if its owner could not bind it.
  uid_t uid = 0;
  Address address;
};

// The cookie of the socket's network namespace, and of this process's. Zero if it is no socket.
u64 namespace_of(int socket);
u64 own_namespace();

// For one thread at a time.
class Sockets {
 public:
  // The connection, in any state, that holds this address pair. One that is bound to an interface
  // is found only with that `ifindex`.
  std::optional<SocketInfo> find(const Flow& flow, u32 ifindex);
  QuietTimes quiet_times(const Flow& flow, u32 ifindex);
  // Destroys that socket, and no later one on the same address pair.
  void destroy(const Flow& flow, u32 ifindex, u64 cookie);
  // Those that still listen, and are that user's. Their waiting connections are aborted.
  void destroy_listeners(const std::vector<ListenerId>& listeners);

  // Established connections that do not carry `mark`.
  std::vector<SocketInfo> ordinary_connections(u32 mark);
  // Those that do carry it.
  std::vector<SocketInfo> marked_connections(u32 mark);
  // Those that are being made, or are established, to that port.
  std::vector<SocketInfo> connections_to(u16 port);
  std::unordered_set<u64> udp_cookies();
  std::vector<SocketInfo> listeners();

 private:
  std::vector<SocketInfo> list(u32 states, u16 peer_port);

  Netlink netlink_{NETLINK_SOCK_DIAG};
};

}  // namespace holdfast::daemon
