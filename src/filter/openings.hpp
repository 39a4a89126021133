// Follows first handshakes, and makes a session of each one that completes.
#pragma once

#include "filter/diverted.hpp"
#include "filter/room.hpp"

namespace holdfast::filter {

// The canary's subnets choose among terminals, and not among upstreams.
HOLDFAST_INLINE bool is_chosen(const Scratch& x, u32 index, bool outbound) {
  const Service& service = service_at(index);
  const Subnet peer = host_subnet(index, x.flow.peer);
  return !service.drain &&
         (outbound || !service.canary || kernel::find<u8>(&hf_canaries, peer) != nullptr);
}

// For a handshake whose opening has gone with a table: whether its SYN would be shifted now.
HOLDFAST_STEP int hf_was_shifted(Packet* packet, u32 service) {
  return is_chosen(scratch(), service, false) && hf_find_socket(packet, 1) == (kListener | kMarked)
             ? 1
             : 0;
}

// Notes the first SYN, ours or theirs, and makes Scratch::segment what the other end is to get.
HOLDFAST_STEP int hf_note_syn(Packet* packet, u32 service, int outbound) {
  Scratch& x = scratch();
  Opening& opening = x.opening;
  opening = {};
  opening.service = static_cast<u8>(service);
  opening.outbound = outbound != 0;
  opening.protect = is_chosen(x, service, opening.outbound);
  // We send no blocks, so each hole costs a timeout, and only an echo undoes that back-off.
  const bool sack =
      service_at(service).sack && x.segment.has_timestamps && !prospect_of(service).no_timestamps;
  restrict_syn(x.segment, sack || !opening.protect);
  if (opening.outbound) {
    opening.ours = x.segment;
    opening.ours_at = x.world.now;
    opening.ifindex = packet->ifindex;
  } else {
    opening.theirs = x.segment;
    opening.theirs_at = x.world.now;
    opening.arrives_by = packet->ifindex;
  }
  // The kernel answers a repeated SYN from what the first one said.
  const Opening* known = kernel::find<Opening>(&hf_openings, x.flow);
  const bool repeated = known != nullptr && !opening.outbound && !known->outbound &&
                        known->theirs.seq == x.segment.seq &&
                        (known->ours_at != 0 || known->diverted);
  if (known != nullptr && is_kept(*known) && known->theirs.seq == x.segment.seq) {
    go_on_keeping(opening, *known);
  }
  if (repeated) opening.protect = known->protect && !known->diverted;
  opening.shifted = repeated ? known->shifted : opening.protect;
  return repeated || kernel::put(&hf_openings, x.flow, &opening, BPF_ANY) ? 1 : 0;
}

// REQUIRES: the packet has the header in Scratch::rewritten.
HOLDFAST_INLINE bool stamp_as_shifted(Packet* packet, const Scratch& x) {
  u32 was = x.rewritten.urgent;
  u32 is = swap(kShiftedSyn);
  const u32 at = x.ip.transport_at;
  return kernel::store(packet, at + __builtin_offsetof(TcpHeader, urgent), &is, sizeof(u16)) &&
         kernel::add_to_checksum(packet, at + kChecksumAt, kernel::sum(&was, 4, &is, 4, 0));
}

// The same, and writes that to the packet.
HOLDFAST_STEP int hf_open(Packet* packet, u32 service, int outbound) {
  if (hf_note_syn(packet, service, outbound) == 0) return 0;
  if (outbound != 0) return hf_rewrite(packet, 0);
  Scratch& x = scratch();
  if (x.opening.protect && prospect_of(service).vacant) prospect_of(service).vacant = false;
  x.segment.ack = {x.opening.protect ? kProtectedSyn : 0};
  x.segment.seq = x.segment.seq - peer_shift(x.opening.shifted);
  // Some listeners would acknowledge data on a SYN even without Fast Open. The peer sends it again.
  const bool written = x.segment.length == 0
                           ? hf_rewrite(packet, 0) != 0
                           : hf_replace(packet, 0) != 0 && hf_read_ip(packet, x.link_bytes) != 0;
  return written && (!x.opening.shifted || stamp_as_shifted(packet, x)) ? 1 : 0;
}

// Notes our SYN-ACK. It acknowledges the SYN and nothing more, because Fast Open was stripped.
HOLDFAST_INLINE bool note_syn_ack(Packet* packet, Scratch& x) {
  Opening* opening = kernel::find<Opening>(&hf_openings, x.flow);
  if (opening == nullptr || opening->outbound) return false;
  x.segment.ack = x.segment.ack + peer_shift(opening->shifted);
  if (!(x.segment.ack == opening->theirs.seq + 1)) return false;
  if (opening->ours_at != 0 && !(opening->ours.seq == x.segment.seq)) {
    // A successor's listener answers a repeated SYN, and the peer may have the first answer by now.
    // So that one stands. Its ACK will find no socket, and reach the successor as an orphan.
    x.segment = opening->ours;
    return hf_replace(packet, 1) != 0;
  }
  opening->ours = x.segment;
  opening->ifindex = packet->ifindex;
  opening->ours_at = x.world.now;
  u32& least = least_mss_of(opening->service);
  if (x.segment.mss != 0 && (least == 0 || x.segment.mss < least)) least = x.segment.mss;
  return !opening->shifted || hf_rewrite(packet, 0) != 0;
}

enum Completion : int { kNotOpening, kStillOpening, kEstablished, kRefused };

// Makes a session of Scratch::opening.
HOLDFAST_STEP int hf_establish(Packet* packet) {
  Scratch& x = scratch();
  const u64 table_id = settings().table_id;
  const u64 random = u64{kernel::call<BPF_FUNC_get_prandom_u32, u32>()} << 32 |
                     kernel::call<BPF_FUNC_get_prandom_u32, u32>();
  __builtin_memset(&x.fresh, 0, sizeof x.fresh);
  establish(x.fresh.session, x.opening, max<u64>(random ^ table_id, 1), table_id, x.world.now);
  Wait& wait = x.fresh.session.wait;
  if (wait.opened_at == x.world.now) wait.opened_micro = x.world.micro;
  const int insertion = insert_making_room(packet, x);
  if (insertion == kRetry) return kStillOpening;
  kernel::erase(&hf_openings, x.flow);
  count(insertion == kNoRoom ? Counter::drop_table_full : Counter::opened);
  return insertion == kNoRoom ? kRefused : kEstablished;
}

// Whether a tombstone's SYN has opened a connection that a listener would have taken. If so, this
// sets Scratch::opening.
HOLDFAST_STEP int hf_has_crossed(Packet* packet) {
  Scratch& x = scratch();
  const Entry* entry = find_entry(x);
  if (entry == nullptr || !answers_bare_syn(entry->session, x.segment)) return 0;
  open_simultaneously(x.opening, entry->session, x.segment, x.world.now);
  if (is_table_incomplete(x) || !is_chosen(x, x.opening.service, false) ||
      hf_find_socket(packet, 0) != (kListener | kMarked) || hf_has_good_checksum(packet) == 0) {
    return 0;
  }
  prospect_of(x.opening.service).vacant = false;
  return 1;
}

// Looks at a segment from the peer that may end a handshake.
HOLDFAST_STEP int hf_complete(Packet* packet) {
  Scratch& x = scratch();
  if (x.segment.has(kSyn) && hf_has_crossed(packet) != 0) return hf_establish(packet);
  const Opening* known = kernel::find<Opening>(&hf_openings, x.flow);
  if (known == nullptr) return kNotOpening;
  x.opening = *known;
  if (!completes(x.opening, x.segment) || x.frozen || hf_has_good_checksum(packet) == 0) {
    return kStillOpening;
  }
  if (x.opening.outbound) {
    x.opening.theirs = x.segment;
    x.opening.theirs_at = x.world.now;
  }
  return hf_establish(packet);
}

}  // namespace holdfast::filter
