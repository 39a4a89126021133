// Joins the fragments of a held session's segment, so that it can be checked and copied. Otherwise
// the next socket would have nothing to acknowledge until the peer's backed-off timer ran out.
// See journal/bugs/W6-fragmented-request-waits.md.
#pragma once

#include "filter/frame.hpp"
#include "protocol/fragment.hpp"

namespace holdfast::filter {

// One for each CPU, so it needs no lock. A packet's fragments all arrive on the same one.
struct Joiner {
  Joining joining;
  Fragment next;
  alignas(8) u8 bytes[2 * kMaxJoinedBytes];  // The verifier bounds an offset and a length apart.
};

// NOLINTBEGIN(misc-definitions-in-headers): the filter is one translation unit.
extern "C" {
HOLDFAST_MAP(hf_joiner, BPF_MAP_TYPE_PERCPU_ARRAY, 1, HOLDFAST_SIZES(u32, Joiner));
}
// NOLINTEND(misc-definitions-in-headers)

HOLDFAST_INLINE Joiner& joiner() { return element<Joiner>(&hf_joiner, 0); }

HOLDFAST_STEP int hf_erase_fragments([[maybe_unused]] Packet* packet) {
  Joiner& j = joiner();
  j.joining.length = 0;
  for (u32 at = 0; at < kMaxJoinedBytes; at += kChunkBytes) {
    wipe(j.bytes + at);
    merge_paths();  // The compiler can inline no longer run.
  }
  return 0;
}

// For every packet that arrives, so that no input lingers whose other fragments were lost.
HOLDFAST_INLINE void expire_fragments(Packet* packet) {
  const Joining& joining = joiner().joining;
  if (joining.length != 0 && kernel::now() - joining.began_at > kJoiningMs) {
    hf_erase_fragments(packet);
  }
}

// Keeps the packet's payload, if it is a `first` fragment or continues one. Returns whether it has.
HOLDFAST_STEP int hf_keep_fragment(Packet* packet, u32 link_bytes, int first) {
  Joiner& j = joiner();
  const u32 protocol = packet->protocol;
  if ((protocol != kEthIpv4 && protocol != kEthIpv6) ||
      !parse_fragment(PacketBytes{packet}, link_bytes, protocol == kEthIpv6, j.next)) {
    return 0;
  }
  if (first != 0) {
    hf_erase_fragments(packet);
    j.joining.began_at = kernel::now();
    j.joining.first = j.next;
  }
  if (first != 0 ? j.next.length > kMaxJoinedBytes : !j.joining.is_continued_by(j.next)) return 0;
  u8* const end = j.bytes + kernel::bounded<0, kMaxJoinedBytes>(j.joining.length);
  if (!kernel::load(packet, j.next.at, end, kernel::bounded<1, kMaxJoinedBytes>(j.next.length))) {
    return 0;
  }
  j.joining.length += j.next.length;
  return 1;
}

// For a packet with no transport header. Returns whether it has become a whole segment.
HOLDFAST_STEP int hf_join(Packet* packet, u32 link_bytes) {
  Joiner& j = joiner();
  if (j.joining.length == 0 || hf_keep_fragment(packet, link_bytes, 0) == 0 || !j.next.is_last) {
    return 0;
  }
  Scratch& x = scratch();
  const u64 length = kernel::bounded<1, kMaxJoinedBytes>(j.joining.length);
  const u64 ip_bytes = kernel::bounded<kIpv4Bytes, kIpv6Bytes>(
      write_ip(j.next.source, j.next.destination, j.joining.length, 0, x.ip_words));
  const u64 at = link_bytes + ip_bytes;
  // What a device has said of the fragment's checksum does not hold for the segment's.
  kernel::call<BPF_FUNC_csum_level>(packet, u64{BPF_CSUM_LEVEL_RESET});
  const bool done = kernel::call<BPF_FUNC_skb_change_tail>(packet, at + length, u64{0}) == 0 &&
                    kernel::store(packet, link_bytes, x.ip_words, ip_bytes, BPF_F_RECOMPUTE_CSUM) &&
                    kernel::store(packet, at, j.bytes, length, BPF_F_RECOMPUTE_CSUM);
  hf_erase_fragments(packet);
  return done ? 1 : 0;
}

}  // namespace holdfast::filter
