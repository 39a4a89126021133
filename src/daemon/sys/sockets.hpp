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
  u8 state = 0;  // TCP_ESTABLISHED and so on.
};

struct ListenerId {
  u64 cookie = 0;  // Zero if its owner could not bind it.
  uid_t uid = 0;
  Address address;
};

// For one thread at a time.
class Sockets {
 public:
  // The connection, in any state, that holds this address pair.
  std::optional<SocketInfo> find(const Flow& flow);
  // Destroys that socket, and no later one on the same address pair.
  void destroy(const Flow& flow, u64 cookie);
  // Those that still listen, and are that user's. Their waiting connections are aborted.
  void destroy_listeners(const std::vector<ListenerId>& listeners);

  // Established connections that do not carry `mark`.
  std::vector<SocketInfo> ordinary_connections(u32 mark);
  std::unordered_set<u64> udp_cookies();
  std::vector<SocketInfo> listeners();

 private:
  Netlink netlink_{NETLINK_SOCK_DIAG};
};

}  // namespace holdfast::daemon
