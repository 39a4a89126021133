// The socket filter on each of Holdfast's sockets. It lets in only what has passed the filter, and
// it lasts as long as the socket, whatever becomes of hooks, nftables rules and the daemon.
#pragma once

#include "filter/frame.hpp"

namespace holdfast::filter {

constexpr int kKeepAll = -1;
constexpr int kKeepNothing = 0;

// Whether the SYN's addresses and ports are still those that the filter saw.
HOLDFAST_INLINE bool has_same_flow(Packet* packet) {
  constexpr u32 kIpv4AddressesAt = 12;
  constexpr u32 kIpv6AddressesAt = 8;
  u32 words[9] = {};  // The addresses, then the ports.
  if (packet->protocol == kEthIpv4) {
    kernel::load_from_ip(packet, kIpv4AddressesAt, words, 8);
  } else {
    kernel::load_from_ip(packet, kIpv6AddressesAt, words, 2 * sizeof(Ip));
  }
  kernel::load(packet, 0, &words[8], 4);
  u64 sum = 0;
  for (const u32 word : words) sum += word;
  return packet->priority == kSeenPriority + fold(sum);
}

// It has passed all that the peer's own segment would have to. See protocol/witness.hpp.
HOLDFAST_INLINE int note_witness(Packet* packet) {
  constexpr u32 kTsvalAt = kMinTcpBytes + 4;
  u8 flags = 0;
  u32 number = 0;
  kernel::load(packet, __builtin_offsetof(TcpHeader, flags), &flags, sizeof flags);
  kernel::load(packet, (flags & kSyn) != 0 ? kAckAt : kTsvalAt, &number, sizeof number);
  number = swap(number);
  if (u32* slot = kernel::find<u32>(&hf_witnesses, number % kWitnesses)) *slot = number;
  return kKeepNothing;
}

HOLDFAST_INLINE int guard_input(Packet* packet) {
  if (is_witness(packet)) return note_witness(packet);
  const u32 priority = packet->priority;
  if (priority == kSeenPriority) return kKeepAll;
  // A rule of the host's may have set the priority, and a classifier may have set the other stamp.
  if (is_seen(priority) ? has_same_flow(packet) : packet->tc_index == kSeenIndex) return kKeepAll;
  const auto* detached = kernel::find<u64>(&hf_guard, GuardSlot::detached);
  if (detached == nullptr || *detached != 0) return kKeepAll;
  auto* drops = kernel::find<u64>(
      &hf_guard, is_seen(priority) ? GuardSlot::translated : GuardSlot::unfiltered);
  if (drops != nullptr && priority != kUnknownPriority) __sync_fetch_and_add(drops, 1);
  return kKeepNothing;
}

}  // namespace holdfast::filter
