// The program on the control group of each application. Without the nftables rules nothing hides a
// segment's port, so this keeps it from leaving by an interface that has no filter. The kernel
// keeps it for as long as the group or any of its sockets lasts, whatever becomes of the daemon.
#pragma once

#include "filter/frame.hpp"

namespace holdfast::filter {

// Whether it is a TCP segment on which the rules have left no trace. The packet starts with its IP
// header, and may be a tunnel's.
HOLDFAST_INLINE bool is_bare_segment(Packet* packet) {
  constexpr u32 kIpv4ProtocolAt = 9;
  constexpr u32 kIpv6ProtocolAt = 6;
  u8 ip[kIpv4ProtocolAt + 1] = {};
  if (!kernel::load(packet, 0, ip, sizeof ip)) return false;
  const bool v6 = ip[0] >> 4 == 6;
  if ((v6 ? ip[kIpv6ProtocolAt] : ip[kIpv4ProtocolAt]) != kTcp) return false;
  TcpHeader header{};
  return kernel::load(packet, v6 ? kIpv6Bytes : 4 * (ip[0] & 0xf), &header, kMinTcpBytes) &&
         header.destination != 0 && header.urgent != swap(kPlainSegment);
}

HOLDFAST_INLINE bool may_exit(Packet* packet) {
  const u32 ifindex = packet->ifindex;
  bpf_sock* socket = packet->sk;
  const Exit* exit = kernel::find<Exit>(&hf_exits, ifindex);
  if (socket == nullptr || (exit != nullptr && *exit == Exit::covered)) return true;
  auto* full = kernel::call<BPF_FUNC_sk_fullsock, bpf_sock*>(socket);
  if (full == nullptr) return true;
  const auto* own =
      kernel::call<BPF_FUNC_sk_storage_get, OwnSocket*>(&hf_own_sockets, full, u64{0}, u64{0});
  // The rules leave no trace on a plain connection's segments for an interface that they know.
  if (own == nullptr || (exit != nullptr && *own == OwnSocket::may_be_plain)) return true;
  const auto* detached = kernel::find<u64>(&hf_guard, GuardSlot::detached);
  return detached == nullptr || *detached != 0 || !is_bare_segment(packet);
}

}  // namespace holdfast::filter
