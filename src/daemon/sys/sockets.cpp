#include "daemon/sys/sockets.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "control/convert.hpp"

namespace holdfast::daemon {
namespace {

constexpr u64 kAnyCookie = ~u64{0};
constexpr std::size_t kTriesForEachListener = 24;  // All of them miss once in e^24 times.

inet_diag_req_v2 request_for(const Flow& flow, u32 ifindex, u64 cookie) {
  const int family = control::peer_of(flow).family();
  inet_diag_req_v2 request{
      .sdiag_family = static_cast<u8>(family), .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U};
  request.id.idiag_if = ifindex;
  request.id.idiag_sport = htons(flow.local_port);
  request.id.idiag_dport = htons(flow.peer_port);
  const std::size_t first = family == AF_INET ? 3 : 0;
  std::copy(flow.local.words + first, std::end(flow.local.words), request.id.idiag_src);
  std::copy(flow.peer.words + first, std::end(flow.peer.words), request.id.idiag_dst);
  std::memcpy(request.id.idiag_cookie, &cookie, sizeof cookie);
  return request;
}

protocol::Ip ip_of(u8 family, const u32 (&words)[4]) {
  if (family == AF_INET) return {{0, 0, htonl(0xffff), words[0]}};
  return {{words[0], words[1], words[2], words[3]}};
}

SocketInfo parse_socket(const nlmsghdr& message) {
  const auto& socket = body_of<inet_diag_msg>(message);
  SocketInfo info{.flow = {ip_of(socket.idiag_family, socket.id.idiag_src),
                           ip_of(socket.idiag_family, socket.id.idiag_dst),
                           ntohs(socket.id.idiag_sport), ntohs(socket.id.idiag_dport)},
                  .uid = socket.idiag_uid,
                  .ifindex = socket.id.idiag_if,
                  .state = socket.idiag_state};
  std::memcpy(&info.cookie, socket.id.idiag_cookie, sizeof info.cookie);
  if (const nlattr* mark = find_attribute(message, sizeof socket, INET_DIAG_MARK)) {
    info.mark = mnl_attr_get_u32(mark);
  }
  return info;
}

}  // namespace

u64 namespace_of(int socket) {
  u64 cookie = 0;
  socklen_t size = sizeof cookie;
  getsockopt(socket, SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size);
  return cookie;
}

u64 own_namespace() {
  static const u64 cookie = namespace_of(Netlink(NETLINK_SOCK_DIAG).fd());
  return cookie;
}

std::optional<SocketInfo> Sockets::find(const Flow& flow, u32 ifindex) {
  std::optional<SocketInfo> found;
  netlink_.request(SOCK_DIAG_BY_FAMILY, 0, request_for(flow, ifindex, kAnyCookie));
  netlink_.exchange([&](const nlmsghdr& message) { found = parse_socket(message); });
  // With no connection, the kernel answers with the port's listener.
  return found && found->state != TCP_LISTEN ? found : std::nullopt;
}

QuietTimes Sockets::quiet_times(const Flow& flow, u32 ifindex) {
  // The C library's tcp_info ends before the kernel's later fields.
  struct Info {
    tcp_info early;
    std::array<std::byte, 152 - sizeof(tcp_info)> skipped;
    u32 data_segs_in;
    u32 data_segs_out;
  } info{};
  inet_diag_req_v2 request = request_for(flow, ifindex, kAnyCookie);
  request.idiag_ext = 1U << (INET_DIAG_INFO - 1);
  netlink_.request(SOCK_DIAG_BY_FAMILY, 0, request);
  netlink_.exchange([&](const nlmsghdr& message) {
    const nlattr* found = find_attribute(message, sizeof(inet_diag_msg), INET_DIAG_INFO);
    if (found && mnl_attr_get_payload_len(found) >= sizeof info) {
      std::memcpy(&info, mnl_attr_get_payload(found), sizeof info);
    }
  });
  QuietTimes times;
  if (info.data_segs_in != 0) times.input = info.early.tcpi_last_data_recv;
  if (info.data_segs_out != 0) times.output = info.early.tcpi_last_data_sent;
  return times;
}

void Sockets::destroy(const Flow& flow, u32 ifindex, u64 cookie) {
  netlink_.request(SOCK_DESTROY, NLM_F_ACK, request_for(flow, ifindex, cookie));
  const int error = netlink_.exchange([](const nlmsghdr&) {});
  if (error != 0 && error != ENOENT && error != ESTALE) {
    throw std::system_error(error, std::generic_category(), "destroying a socket");
  }
}

// The kernel finds a socket as it would for a segment, so of the listeners that share a port it
// takes the one that the peer's port hashes to. Ports are tried until that one has the cookie.
void Sockets::destroy_listeners(const std::vector<ListenerId>& listeners) {
  for (const u8 family : {AF_INET, AF_INET6}) {
    if (std::ranges::count(listeners, family, [](auto& each) { return each.address.family(); }) ==
        0)
      continue;
    netlink_.request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                     inet_diag_req_v2{family, IPPROTO_TCP, 0, 0, 1U << TCP_LISTEN});
    const auto all = netlink_.list("listeners", body_of<inet_diag_msg>);
    for (const inet_diag_msg& socket : all) {
      const auto is_named = [&](const ListenerId& each) {
        return std::memcmp(&each.cookie, socket.id.idiag_cookie, sizeof each.cookie) == 0 &&
               each.uid == socket.idiag_uid;
      };
      if (!std::ranges::any_of(listeners, is_named)) continue;
      inet_diag_req_v2 request{family, IPPROTO_TCP, 0, 0, 1U << TCP_LISTEN, socket.id};
      const std::size_t tries =
          std::min<std::size_t>(kTriesForEachListener * all.size(), UINT16_MAX);
      for (int error = ENOENT; error == ENOENT && request.id.idiag_dport++ < tries;) {
        netlink_.request(SOCK_DESTROY, NLM_F_ACK, request);
        error = netlink_.exchange([](const nlmsghdr&) {});
      }
    }
  }
}

std::vector<SocketInfo> Sockets::ordinary_connections(u32 mark) {
  // The kernel applies this test itself, which spares it describing every protected socket.
  struct Test {
    inet_diag_bc_op op;
    inet_diag_markcond unmarked;
  };
  const Test test{{INET_DIAG_BC_MARK_COND, sizeof(Test), sizeof(Test) + 4}, {0, mark}};
  std::vector<SocketInfo> found;
  for (const u8 family : {AF_INET, AF_INET6}) {
    nlmsghdr* request = netlink_.request(
        SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
        inet_diag_req_v2{family, IPPROTO_TCP, 0, 0, 1U << TCP_ESTABLISHED | 1U << TCP_CLOSE_WAIT});
    mnl_attr_put(request, INET_DIAG_REQ_BYTECODE, sizeof test, &test);
    std::ranges::copy(netlink_.list("sockets", parse_socket), std::back_inserter(found));
  }
  return found;
}

std::vector<SocketInfo> Sockets::marked_connections(u32 mark) {
  std::vector<SocketInfo> found = list(1U << TCP_ESTABLISHED | 1U << TCP_CLOSE_WAIT, 0);
  std::erase_if(found, [&](const SocketInfo& each) { return (each.mark & mark) == 0; });
  return found;
}

std::vector<SocketInfo> Sockets::list(u32 states, u16 peer_port) {
  std::vector<SocketInfo> found;
  for (const u8 family : {AF_INET, AF_INET6}) {
    netlink_.request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                     inet_diag_req_v2{family, IPPROTO_TCP, 0, 0, states, {0, htons(peer_port)}});
    std::ranges::copy(netlink_.list("sockets", parse_socket), std::back_inserter(found));
  }
  return found;
}

std::vector<SocketInfo> Sockets::listeners() { return list(1U << TCP_LISTEN, 0); }

std::vector<SocketInfo> Sockets::connections_to(u16 port) {
  return list(1U << TCP_SYN_SENT | 1U << TCP_ESTABLISHED, port);
}

std::unordered_set<u64> Sockets::udp_cookies() {
  std::unordered_set<u64> cookies;
  netlink_.request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                   inet_diag_req_v2{AF_INET, IPPROTO_UDP, 0, 0, ~0U});
  for (const SocketInfo& each : netlink_.list("sockets", parse_socket)) cookies.insert(each.cookie);
  return cookies;
}

}  // namespace holdfast::daemon
