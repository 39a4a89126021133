// What the kernel's own socket table says about a flow.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

enum SocketKind : int {
  kNoSocket = 0,
  kListener = 1,
  kConnection = 2,  // Half open and TIME_WAIT too, though their mark cannot be read.
  kMarked = 4,      // It is Holdfast's.
  kOrdinary = 8,    // It is not.
};

// The caller must release it. With a `peer_port` of zero it can only be a listener.
HOLDFAST_INLINE bpf_sock* look_up_socket(Packet* packet, const Scratch& x, u16 peer_port) {
  bpf_sock_tuple tuple{};
  u64 bytes = sizeof tuple.ipv6;
  if (is_v4(x.flow.local)) {
    tuple.ipv4 = {x.flow.peer.words[3], x.flow.local.words[3], peer_port, swap(x.flow.local_port)};
    bytes = sizeof tuple.ipv4;
  } else {
    __builtin_memcpy(tuple.ipv6.saddr, &x.flow.peer, sizeof(Ip));
    __builtin_memcpy(tuple.ipv6.daddr, &x.flow.local, sizeof(Ip));
    tuple.ipv6.sport = peer_port;
    tuple.ipv6.dport = swap(x.flow.local_port);
  }
  return kernel::call<BPF_FUNC_skc_lookup_tcp, bpf_sock*>(packet, &tuple, bytes,
                                                          i64{BPF_F_CURRENT_NETNS}, u64{0});
}

// Tells the guard of exit_guard.hpp that Scratch::flow's socket is a protected session's.
HOLDFAST_STEP int hf_guard_socket(Packet* packet) {
  const Scratch& x = scratch();
  const u32 mark = settings().mark;
  bpf_sock* socket = look_up_socket(packet, x, swap(x.flow.peer_port));
  if (socket == nullptr) return 0;
  auto* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket);
  if (full != nullptr && full->state != BPF_TCP_LISTEN && (full->mark & mark) != 0) {
    auto* own = kernel::call<BPF_FUNC_sk_storage_get, OwnSocket*>(&hf_own_sockets, full, u64{0},
                                                                  u64{BPF_SK_STORAGE_GET_F_CREATE});
    if (own != nullptr) *own = OwnSocket::of_session;
  }
  kernel::call<BPF_FUNC_sk_release>(socket);
  return 0;
}

// Returns the SocketKind for Scratch::flow, and fills in Scratch::world. With `listeners_only`,
// looks past a connection on the flow.
HOLDFAST_STEP int hf_find_socket(Packet* packet, int listeners_only) {
  Scratch& x = scratch();
  const u32 mark = settings().mark;
  const u16 peer_port = listeners_only != 0 ? 0 : swap(x.flow.peer_port);
  x.world.socket_exists = x.is_half_open = false;
  bpf_sock* socket = look_up_socket(packet, x, peer_port);
  if (socket == nullptr) return kNoSocket;
  x.world.socket_exists = socket->state != BPF_TCP_LISTEN;
  int kind = x.world.socket_exists ? kConnection : kListener;
  if (const auto* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket)) {
    kind |= (full->mark & mark) != 0 ? kMarked : kOrdinary;
  } else {
    x.is_half_open = kernel::call<BPF_FUNC_get_listener_sock, bpf_sock*>(socket) != nullptr;
  }
  if (const auto* tcp = kernel::call<BPF_FUNC_tcp_sock, bpf_tcp_sock*>(socket)) {
    x.world.socket_expects = {tcp->rcv_nxt};
    x.socket_isn = {tcp->snd_una - 1};
    // The verifier allows no narrower load.
    const u64 received = *static_cast<const volatile __u64*>(&tcp->bytes_received);
    x.socket_peer_isn = {x.world.socket_expects.raw - static_cast<u32>(received) - 1};
  }
  kernel::call<BPF_FUNC_sk_release>(socket);
  return kind;
}

// Only the socket's own mark counts, since the host's rules may have changed the packet's. A SYN
// cookie and TIME_WAIT send without a socket.
HOLDFAST_INLINE bool is_from_marked_socket(Packet* packet) {
  if (packet->ingress_ifindex != 0) return false;  // It is only being forwarded.
  u32 mark = packet->mark;
  if (bpf_sock* socket = packet->sk) {
    if (const auto* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket)) {
      mark = full->mark;
    } else if (const auto* listener = kernel::call<BPF_FUNC_get_listener_sock, bpf_sock*>(socket)) {
      mark = listener->mark;
    }
  }
  return (mark & settings().mark) != 0;
}

// Whether the segment has outlived its socket in a queue of the host's, such as a neighbour's. The
// kernel's own RSTs and the ACKs of TIME_WAIT come from no stream socket.
HOLDFAST_STEP int hf_is_from_closed_socket(Packet* packet) {
  constexpr u32 kStream = 1;  // SOCK_STREAM
  bpf_sock* socket = packet->sk;
  if (socket == nullptr) return 0;
  const volatile bpf_sock* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket);
  return full != nullptr && full->type == kStream && full->state == BPF_TCP_CLOSE ? 1 : 0;
}

// Whether the host has applied NAT to an outgoing segment, whose flow is then not its socket's.
HOLDFAST_STEP int hf_is_translated(Packet* packet) {
  const Flow& flow = scratch().flow;
  bpf_sock* socket = packet->sk;
  if (socket == nullptr) return 0;
  const volatile bpf_sock* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket);
  if (full == nullptr) return 0;
  u32 difference =
      (full->src_port ^ flow.local_port) | (swap(u16{full->dst_port}) ^ flow.peer_port);
  if (is_v4(flow.local)) {
    difference |= (full->src_ip4 ^ flow.local.words[3]) | (full->dst_ip4 ^ flow.peer.words[3]);
  } else {
#pragma unroll
    for (u32 i = 0; i < 4; ++i) {
      difference |=
          (full->src_ip6[i] ^ flow.local.words[i]) | (full->dst_ip6[i] ^ flow.peer.words[i]);
    }
  }
  return difference != 0 ? 1 : 0;
}

HOLDFAST_INLINE u32 find_service(const Ip& ip, u16 port, PortUse use) {
  const Endpoint endpoint{ip, port, use};
  const u32* index = kernel::find<u32>(&hf_endpoints, endpoint);
  return index != nullptr ? *index : 0;
}

HOLDFAST_INLINE Subnet host_subnet(u32 service, const Ip& ip) {
  return {8 * (sizeof service + sizeof ip), service, ip};
}

// A router or a container host passes on traffic for the same port of other machines.
HOLDFAST_INLINE bool is_in_transit(const Scratch& x) {
  const u8* own = kernel::find<u8>(&hf_addresses, host_subnet(0, x.flow.local));
  return own != nullptr && *own == 0;
}

// The service that Scratch::flow would belong to, or zero.
HOLDFAST_STEP int hf_service_of([[maybe_unused]] Packet* packet, int outbound) {
  const Flow& flow = scratch().flow;
  if (outbound != 0)
    return static_cast<int>(find_service(flow.peer, flow.peer_port, kUpstreamPort));
  const u32 exact = find_service(flow.local, flow.local_port, kListenPort);
  return static_cast<int>(exact != 0 ? exact : find_service({}, flow.local_port, kListenPort));
}

// Whether that service's application takes connections to Scratch::flow's address, when it is up.
HOLDFAST_STEP int hf_is_listened_on([[maybe_unused]] Packet* packet, u32 service) {
  const Flow& flow = scratch().flow;
  Endpoint bound{flow.local, flow.local_port, static_cast<u16>(service)};
  if (kernel::find<u8>(&hf_listeners, bound) != nullptr) return 1;
  bound.ip = {};
  if (kernel::find<u8>(&hf_listeners, bound) != nullptr) return 1;
  bound.ip.words[2] = kMappedWord;
  return is_v4(flow.local) && kernel::find<u8>(&hf_listeners, bound) != nullptr ? 1 : 0;
}

HOLDFAST_INLINE u32 service_either_way(Packet* packet) {
  const int inbound = hf_service_of(packet, 0);
  return static_cast<u32>(inbound != 0 ? inbound : hf_service_of(packet, 1));
}

// While it is being moved or refilled, no connection may open and none is refused.
HOLDFAST_INLINE bool is_table_incomplete(const Scratch& x) {
  return x.frozen || settings().refilling != 0;
}

// By the filter's own count, which needs no daemon, but also has the connections that it has
// accepted in an outage. An application that is starting may end all its sessions before it
// listens.
HOLDFAST_INLINE bool has_no_sessions(u32 service) {
  return inbound_sessions(service) == 0 && settings().refilling == 0 &&
         kernel::now() >= element<Millis>(&hf_starting, service % kMaxServices);
}

// Whether a SYN that finds no listener is refused, and not held for the application.
HOLDFAST_INLINE bool turns_away(u32 service) {
  const Prospect& prospect = prospect_of(service);
  return prospect.draining || prospect.vacant || has_no_sessions(service);
}

// Whether another user's listener may have the service's port.
HOLDFAST_INLINE bool is_given_up(u32 service) {
  const Prospect& prospect = prospect_of(service);
  return !prospect.draining && ((prospect.vacant && !prospect.awaited) || has_no_sessions(service));
}

// For one hold time after a table was lost, an owner may yet claim a socket that has no entry.
HOLDFAST_INLINE bool may_yet_return(const Scratch& x, u32 service) {
  return x.world.now < settings().born_at + service_at(service).hold_ms;
}

}  // namespace holdfast::filter
