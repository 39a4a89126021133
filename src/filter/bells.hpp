// Tells a store's owner which of its sessions without a socket have something for it. A bell that
// is lost only makes that session wait for its splice.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

HOLDFAST_INLINE Bells& bells_of(u64 store_id) {
  return element<Bells>(&hf_bells, static_cast<u32>(store_id % kBellRings));
}

HOLDFAST_INLINE volatile Bell& bell_at(Bells& bells, u64 number) {
  return bells.ring[kernel::bounded<0, kBellsInRing - 1>(number % kBellsInRing)];
}

// For Scratch::session_id, once its input is in the copy.
HOLDFAST_STEP int hf_ring([[maybe_unused]] Packet* packet, u64 store_id) {
  Bells& bells = bells_of(store_id);
  const u64 number = __sync_fetch_and_add(&bells.rung, 1) + 1;
  volatile Bell& bell = bell_at(bells, number);
  bell.store_id = store_id;
  bell.session_id = scratch().session_id;
  bell.number = number;
  return 0;
}

// Call::input is the number of the last bell that has been heard. The room is at Scratch::cursor.
HOLDFAST_LOOP(hf_hear_bell) {
  Scratch& x = scratch();
  const u64 number = static_cast<u64>(x.call.input) + 1;
  const volatile Bell& bell = bell_at(bells_of(x.caller.store_id), number);
  if (bell.number < number) {  // It has yet to ring, or is being written.
    x.call.status = Status::ok;
    return 1;
  }
  ++x.call.input;
  const u64 id = bell.session_id;
  if (bell.store_id != x.caller.store_id) return 0;
  kernel::store(packet, x.cursor + x.errand.length, &id, sizeof id);
  x.errand.length += sizeof id;
  return x.errand.length == kFetchBytes ? 1 : 0;
}

HOLDFAST_STEP int hf_list_speakers(Packet* packet) {
  Scratch& x = scratch();
  const auto rung = static_cast<Offset>(bells_of(x.caller.store_id).rung);
  // A new table counts from zero again.
  if (x.call.input > rung) x.call.input = has_flag(x.call, kFresh) ? rung : 0;
  raise<Offset>(x.call.input, has_flag(x.call, kFresh) ? rung : rung - kBellsInRing);
  x.call.status = Status::unfinished;
  x.errand.length = 0;
  kernel::repeat(hf_hear_bell, packet, kBellsInRing);
  return 0;
}

}  // namespace holdfast::filter
