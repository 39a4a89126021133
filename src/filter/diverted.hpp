// A SYN for a protected listener is shifted (protocol/shift.hpp) before the host's rules have seen
// it. They may then reject it, or give it to another program or machine. The peer must notice
// nothing of the shift, and such a connection must not come to depend on the filter.
#pragma once

#include "filter/emit.hpp"

namespace holdfast::filter {

// The opening of Scratch::flow, if the host was given its SYN with this number.
HOLDFAST_INLINE Opening* find_shifted_syn(const Scratch& x, Seq isn) {
  auto* opening = kernel::find<Opening>(&hf_openings, x.flow);
  const bool matches = opening != nullptr && opening->shifted && !opening->outbound &&
                       isn + kPeerShift == opening->theirs.seq;
  return matches ? opening : nullptr;
}

// From now on the SYN, and any repeat of it, keeps its own number.
HOLDFAST_INLINE void divert(Opening& opening) {
  opening.shifted = false;
  opening.diverted = true;
  opening.ours_at = 0;
}

// A RST that refuses a shifted SYN is given the ACK that the peer expects.
HOLDFAST_STEP int hf_unshift_refusal(Packet* packet) {
  Scratch& x = scratch();
  if (find_shifted_syn(x, x.segment.ack - 1) == nullptr) return 0;
  x.segment.ack = x.segment.ack + kPeerShift;
  return hf_rewrite(packet, 0) != 0 ? hf_read_segment(packet) : 0;
}

// The same for an ICMP error, which quotes the SYN.
HOLDFAST_STEP int hf_icmp_out(Packet* packet) {
  Scratch& x = scratch();
  const u32 at = x.ip.transport_at;
  if (read_quoted_segment(packet, x, true) && find_shifted_syn(x, x.segment.seq) != nullptr) {
    move_quoted_seq(packet, x, at, kPeerShift);
  }
  return kNext;
}

// Takes a SYN-ACK that no protected listener has sent. If it answers a shifted SYN, this resets its
// sender and gives the host that SYN again, unshifted. Returns whether it has used the packet up.
HOLDFAST_STEP int hf_start_again_unshifted(Packet* packet) {
  Scratch& x = scratch();
  Opening* opening = find_shifted_syn(x, x.segment.ack - 1);
  if (opening == nullptr) return 0;
  divert(*opening);
  const u32 arrives_by = opening->arrives_by;
  make_reset(x.segment, x.segment.ack);
  if (hf_address_to_socket(packet) == 0) return 1;
  kernel::send_copy_in(packet, arrives_by);
  x.segment = opening->theirs;
  x.segment.length = 0;
  x.link_bytes = kEthernetBytes;
  if (hf_reshape(packet, 0) != 0) kernel::send_copy_in(packet, arrives_by);
  return 1;
}

// If that SYN-ACK has left without meeting the filter, the peer resets it and repeats its SYN.
// Returns whether Scratch::segment is that RST.
HOLDFAST_INLINE bool resets_shifted_answer(const Scratch& x) {
  Opening* opening = find_shifted_syn(x, x.segment.seq - 1);
  if (opening == nullptr) return false;
  if (opening->ours_at == 0) divert(*opening);
  return true;
}

}  // namespace holdfast::filter
