// Header prediction. Nearly every packet of a session is an IPv4 segment with only ACK, perhaps PSH
// and perhaps timestamps. Such a packet is read in place, with no call to a helper, and goes
// straight to its session. The same functions parse it and the same protocol judges it, so this
// shortens only the way there. See journal/fast-path.md.
#pragma once

#include "filter/output_guard.hpp"
#include "filter/turn.hpp"

namespace holdfast::filter {

// Not a tcx verdict: the packet is untouched, and has to go the general way.
constexpr int kUnexpected = -2;

constexpr u32 kUsualTcpAt = kEthernetBytes + kIpv4Bytes;

// The start of a packet, as far as it lies in one piece.
struct LinearBytes {
  const u8* begin;
  const u8* end;
  u32 length;

  HOLDFAST_INLINE explicit LinearBytes(const Packet* packet) : length(packet->len) {
    // The verifier makes these fields pointers, and allows no 32-bit move of them.
    asm volatile("%0 = *(u32 *)(%2 + %3)\n %1 = *(u32 *)(%2 + %4)"
                 : "=&r"(begin), "=&r"(end)
                 : "r"(packet), "i"(__builtin_offsetof(Packet, data)),
                   "i"(__builtin_offsetof(Packet, data_end)));
  }

  [[nodiscard]] HOLDFAST_INLINE u32 size() const { return length; }

  // REQUIRES: `at` and `bytes` are constants, and name whole words of the IP packet.
  HOLDFAST_INLINE bool read(u32 at, void* into, u32 bytes) const {
    if (begin + at + bytes > end) return false;
    const auto* words = reinterpret_cast<const volatile u32*>(begin + at);
    auto* to = static_cast<u8*>(__builtin_assume_aligned(into, 4));
#pragma unroll
    for (u64 i = 0; i < bytes / 4; ++i) {
      const u32 word = words[i];
      __builtin_memcpy(to + (4 * i), &word, 4);
    }
    return true;
  }
};

// Whether the packet is the usual segment on a service's ports, and the table is open to it. Then
// Scratch has all that the general way would have read, and one that leaves has its port again
// there, though not yet in the packet. REQUIRES: the packet has an Ethernet header.
HOLDFAST_INLINE bool predict(const Packet* packet, Scratch& x, bool from_peer) {
  const LinearBytes bytes(packet);
  TcpHeader& header = x.header;
  if (packet->protocol != kEthIpv4 || !parse_ip(bytes, kEthernetBytes, false, x.ip) ||
      x.ip.protocol != kTcp || x.ip.transport_at != kUsualTcpAt || x.ip.partial ||
      !bytes.read(kUsualTcpAt, &header, kMinTcpBytes) || (header.flags & ~kPsh) != kAck) {
    return false;
  }
  if (!from_peer) {
    if (guard_of(packet, header) != Guarded::own) return false;
    restore_port(header);
  }
  if (!set_flow(x, header.source, header.destination, from_peer)) return false;
  const u32 options = header.bytes() - kMinTcpBytes;
  if (options != 0 &&
      (options != kUsualOptionBytes ||
       !bytes.read(kUsualTcpAt + kMinTcpBytes, header.options, kUsualOptionBytes))) {
    return false;
  }
  if (!is_header_within(packet, x) || decode_start(header, x.segment)) return false;
  measure_segment(x);
  x.link_bytes = kEthernetBytes;
  kernel::read_time(x.world);
  return take_turn(x) && !x.frozen;
}

HOLDFAST_STEP int hf_predict_in(Packet* packet) { return predict(packet, scratch(), true) ? 1 : 0; }

HOLDFAST_STEP int hf_predict_out(Packet* packet) {
  return predict(packet, scratch(), false) ? 1 : 0;
}

}  // namespace holdfast::filter
