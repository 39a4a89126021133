// How many connections the filter accepts for a listener that is away.
//
// A terminal that gives up in an outage leaves a connection with a request, and dials again. Its
// FIN waits behind the zero window, so nothing tells such a connection from one that is wanted. The
// filter therefore has a listen queue of limited length, as a listener has. Beyond that it keeps
// the SYN among the openings and does not answer, so a terminal that gives up leaves nothing to
// serve. The daemon has the kept SYNs delivered when the listeners are back. See
// journal/listen-queue.md.
#pragma once

#include "filter/frame.hpp"
#include "protocol/listen_queue.hpp"

namespace holdfast::filter {

// Input from the peer of Scratch::flow has to wait.
HOLDFAST_INLINE void note_asker(const Scratch& x) {
  const u8 present = 1;
  if (kernel::find<u8>(&hf_askers, x.flow.peer) == nullptr) {
    kernel::put(&hf_askers, x.flow.peer, &present, BPF_ANY);
  }
}

HOLDFAST_INLINE bool must_keep_syn(const Scratch& x, u32 service) {
  Prospect& prospect = prospect_of(service);
  return keeps_syn(prospect.queue_full_at, prospect.table_full_at, inbound_sessions(service),
                   [&]() __attribute__((always_inline)) {
                     return kernel::find<u8>(&hf_askers, x.flow.peer) != nullptr;
                   });
}

// Makes a kept SYN that is coming in again look like any packet from the wire.
HOLDFAST_INLINE void receive_kept_syn(Packet* packet) {
  if (packet->tc_index != kKeptSyn || packet->mark != kKeptSyn) return;
  packet->mark = packet->tc_index = 0;
  kernel::call<BPF_FUNC_skb_change_type>(packet, u64{kToThisHost});
}

// `opening` is about to replace `known`, for the same SYN. The peer's clock is followed from the
// time at which a TSval first came, so a SYN that was only delivered again keeps its time.
HOLDFAST_INLINE void go_on_keeping(Opening& opening, const Opening& known) {
  opening.kept_since = known.kept_since;
  if (known.theirs.has_timestamps && known.theirs.tsval == opening.theirs.tsval) {
    opening.theirs_at = known.theirs_at;
  }
}

}  // namespace holdfast::filter
