// The rule of filter/listen_queue.hpp: which SYNs go unanswered while a service has no listener.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

// The connections that the filter may accept in an outage: as many as a listener's queue has by
// default (net.core.somaxconn). They are all spliced before their terminals' later ones are served.
constexpr u64 kListenQueue = 4096;

// The counts of a service's inbound sessions at which its listen queue is full, and then the table
// nearly is. Zero means never.
struct QueueLimits {
  u32 queue_full_at;
  u32 table_full_at;
};

// `stored` sessions wait for their stores, and `queued` ones for any listener. The handshakes that
// are under way when the limit is reached still need their entries.
HOLDFAST_INLINE constexpr QueueLimits limits_for(u64 stored, u64 queued, u64 free_entries) {
  const u64 room = free_entries + queued;
  const u64 usable = room - (room / 8);
  return {static_cast<u32>(stored + min(usable, kListenQueue)), static_cast<u32>(stored + usable)};
}

// A balancer's health check sends no input, and has to pass for as long as the table has room.
HOLDFAST_INLINE bool keeps_syn(u32& queue_full_at, u32 table_full_at, i64 sessions,
                               const auto& has_waiting_input) {
  if (queue_full_at == 0 || sessions < queue_full_at) return false;
  // Stored sessions that end make no room in it, so it stays full until the daemon counts again.
  if (queue_full_at != 1) queue_full_at = 1;
  return sessions >= table_full_at || has_waiting_input();
}

}  // namespace holdfast::protocol
