// Makes room in a full table. The daemon's ticks remove spent entries, but it may be away.
#pragma once

#include "filter/sockets.hpp"
#include "filter/table.hpp"
#include "protocol/debt.hpp"

namespace holdfast::filter {

// More than one, since another CPU may take the room first.
constexpr u32 kRemovalsAtOnce = 8;
// The queue may begin with many entries that the daemon has removed. Each is looked at only once.
constexpr u32 kMostLooks = 1 << 20;

// Takes one flow from hf_leftovers. Unlike a tick, it does not wait for RSTs that are still owed.
HOLDFAST_LOOP(hf_remove_leftover) {
  Scratch& x = scratch();
  if (kernel::call<BPF_FUNC_map_peek_elem>(&hf_leftovers, &x.leftover) != 0 ||
      x.world.now < x.leftover.due ||
      kernel::call<BPF_FUNC_map_pop_elem>(&hf_leftovers, &x.leftover) != 0) {
    return 1;
  }
  x.flow = x.leftover.flow;
  Entry* entry = find_entry(x);
  if (entry == nullptr) return 0;
  hf_find_socket(packet, 0);
  bool stays = false;
  x.spent = false;
  locked(*entry, x, [&](Session& s) __attribute__((always_inline)) {
    if (!gives_way(s)) return;
    stays = s.phase == Phase::ended ? x.world.now < s.deadline : x.world.socket_exists;
    // Only the daemon can note the loss of a debt.
    if (protocol::is_kept_for_store(s) && max(s.wait.owed_since, s.forerunner.wait.owed_since) > 0)
      stays = true;
    x.spent = !stays;
    if (x.spent) retire(*entry, x);
  });
  if (stays) queue_leftover(x, entry->session.service);
  if (!x.spent) return 0;
  erase_retired(x);
  return ++x.removals < kRemovalsAtOnce ? 0 : 1;
}

// As hf_insert(), for a new connection.
HOLDFAST_INLINE int insert_making_room(Packet* packet, Scratch& x) {
  if (const int insertion = hf_insert(packet); insertion != kNoRoom) return insertion;
  x.removals = 0;
  kernel::repeat(hf_remove_leftover, packet, kMostLooks);
  x.flow = x.fresh.flow;
  return hf_insert(packet);
}

}  // namespace holdfast::filter
