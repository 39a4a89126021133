// Sends the segments that the filter makes. One for the socket comes in as the peer's do. One for
// the peer goes to the loopback device's input, where the daemon's nftables rules hand it to the
// host's output path, so that it is routed and encrypted as the socket's own would be.
#pragma once

#include "filter/table.hpp"

namespace holdfast::filter {

// How long an answer to a probe is believed, and so the longest that a flush can go unnoticed.
constexpr Millis kProbeGapMs = 100;

// Sets Scratch::path and Scratch::ifindex for Scratch::flow.
HOLDFAST_STEP int hf_find_path([[maybe_unused]] Packet* packet) {
  Scratch& x = scratch();
  x.path = {};
  x.ifindex = 0;
  const Entry* entry = find_entry(x);
  if (entry != nullptr && !x.segment.has(kSyn)) {
    x.path = entry->session.path;
    x.ifindex = entry->session.splice.ifindex;
  } else if (const auto* opening = kernel::find<Opening>(&hf_openings, x.flow)) {
    x.path = opening->path;
    x.ifindex = opening->ifindex;
  }
  if ((x.path.first_word | x.path.mark) == 0) x.path.mark = settings().mark;
  return 0;
}

// Gives the packet the loopback device's link header, where it has an Ethernet header or none.
HOLDFAST_INLINE bool address_to_loopback(Packet* packet, u32 link_bytes) {
  const u16 header[kEthernetBytes / 2] = {0, 0, 0, 0, 0, 0, static_cast<u16>(packet->protocol)};
  return (link_bytes != 0 ||
          kernel::call<BPF_FUNC_skb_change_head>(packet, u64{kEthernetBytes}, u64{0}) == 0) &&
         kernel::store(packet, 0, header, sizeof header);
}

// REQUIRES: Packet::tc_index is kForPeer.
HOLDFAST_INLINE int queue_for_host(Packet* packet, u32 link_bytes) {
  // No helper removes a tunnel's outer header, but a redirect to the tunnel's own input does.
  if (link_bytes != 0 && link_bytes != kEthernetBytes) {
    return kernel::redirect(packet->ifindex, BPF_F_INGRESS);
  }
  return address_to_loopback(packet, link_bytes) ? kernel::redirect(kLoopback, BPF_F_INGRESS)
                                                 : kDrop;
}

// Makes the packet into Scratch::segment, and sends it to the peer.
HOLDFAST_STEP int hf_answer_peer(Packet* packet) {
  const Scratch& x = scratch();
  hf_find_path(packet);
  if (hf_replace(packet, 1) == 0) return kDrop;
  packet->mark = x.path.mark;
  packet->tc_index = kForPeer;
  return queue_for_host(packet, x.link_bytes);
}

// Lets a packet on past any other programs on the hook. The kernel then sets Packet::tc_index anew.
HOLDFAST_INLINE int pass_with_index(Packet* packet, u32 index) {
  packet->tc_classid = index;
  return kPass;
}

HOLDFAST_STEP int hf_address_to_socket(Packet* packet) {
  if (hf_replace(packet, 0) == 0 || !address_to_loopback(packet, scratch().link_bytes)) return 0;
  packet->mark = packet->tc_index = kForSocket;
  return 1;
}

// The same for the socket. The host's rules meet it on the interface that the peer's segments use.
HOLDFAST_STEP int hf_answer_socket(Packet* packet) {
  const Scratch& x = scratch();
  if (hf_address_to_socket(packet) == 0) return kDrop;
  keep_on_this_cpu(packet);  // So that a splice ends within its connect(2).
  // A redirect would lose the route, and without one a loopback address is refused.
  if (packet->ifindex == kLoopback) return pass_with_index(packet, kForSocket);
  const u32 arrives_by = x.path.arrives_by;
  // Unlike a redirect, a copy reports an interface that has gone.
  const bool copied =
      arrives_by != 0 && arrives_by != packet->ifindex && kernel::send_copy_in(packet, arrives_by);
  return copied ? kernel::swallow() : kernel::redirect(packet->ifindex, BPF_F_INGRESS);
}

// Takes a segment of hf_answer_socket()'s. Only a mark cannot come from another namespace.
HOLDFAST_INLINE bool receive_made(Packet* packet) {
  if (packet->tc_index != kForSocket || packet->mark != kForSocket) return false;
  packet->mark = 0;
  kernel::call<BPF_FUNC_skb_change_type>(packet, u64{kToThisHost});
  return true;
}

HOLDFAST_INLINE Probe& probe_of(const Packet* packet, Scratch& x) {
  return packet->protocol == kEthIpv4 ? x.probe4 : x.probe6;
}

// A probe takes the way of a made segment, but from the loopback address to itself, so that it
// comes back to the filter whatever the host's routes and policies are.
HOLDFAST_INLINE int send_probe(Packet* packet, Scratch& x) {
  const Ip loopback = packet->protocol == kEthIpv4 ? Ip{{0, 0, kMappedWord, swap(u32{0x7f00'0001})}}
                                                   : Ip{{0, 0, 0, swap(u32{1})}};
  x.flow = {loopback, loopback, 0, 0};
  x.segment = {.flags = kRst};
  x.link_bytes = kEthernetBytes;
  x.path = {};
  if (hf_reshape(packet, 1) == 0) return kDrop;
  packet->mark = 0;
  packet->priority = kProbePriority;
  return kPass;
}

HOLDFAST_INLINE bool is_for_link_local(Packet* packet) {
  constexpr u32 kDestinationAt = kEthernetBytes + kIpv6Bytes - sizeof(Ip);
  u16 prefix = 0;
  return packet->protocol == kEthIpv6 && kernel::load(packet, kDestinationAt, &prefix, 2) &&
         (swap(prefix) & 0xffc0) == 0xfe80;
}

// With no rules to hand it to the host, a segment leaves by the interface that the socket last
// used. No route can find a link-local peer, so it is answered where it was last heard.
HOLDFAST_STEP int hf_send_directly(Packet* packet) {
  Scratch& x = scratch();
  if (hf_read_ip(packet, kEthernetBytes) == 0 || !read_flow(packet, x, false) ||
      hf_read_segment(packet) == 0) {
    return kDrop;
  }
  hf_find_path(packet);
  const bool goes_back = x.ifindex == 0 || (x.path.arrives_by != 0 && is_for_link_local(packet));
  const u64 ifindex = goes_back ? x.path.arrives_by : x.ifindex;
  return static_cast<int>(kernel::call<BPF_FUNC_redirect_neigh>(ifindex, u64{0}, u64{0}, u64{0}));
}

// On the loopback device's input, for a packet whose tc_index is kForPeer, kBehindProbe or kProbe.
HOLDFAST_STEP int hf_hand_to_host(Packet* packet) {
  Scratch& x = scratch();
  const u32 stage = packet->tc_index;
  packet->tc_index = 0;
  packet->tstamp = 0;  // The fq discipline would take the time of its arrival for a departure time.
  if (stage == kProbe) return send_probe(packet, x);
  if (is_for_link_local(packet)) return hf_send_directly(packet);
  const Millis now = kernel::now();
  Probe& probe = probe_of(packet, x);
  if (now - probe.answered_at < kProbeGapMs) {
    packet->priority = kMadePriority;
    packet->mark ^= 1;  // The rules flip it back, and that change makes the kernel route it anew.
    return kPass;
  }
  if (stage == kBehindProbe) return hf_send_directly(packet);
  // This CPU's queue keeps its order, so the answer is in by the time that the segment comes again.
  keep_on_this_cpu(packet);
  if (probe.sent_at != now) {
    probe.sent_at = now;
    packet->tc_index = kProbe;
    kernel::send_copy_in(packet, kLoopback);
  }
  packet->tc_index = kBehindProbe;
  return kernel::redirect(kLoopback, BPF_F_INGRESS);
}

}  // namespace holdfast::filter
