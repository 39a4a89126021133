// Whether this generation of programs and tables may act. See hf_turn in filter/tables.hpp.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

// Sets Scratch::frozen, which then holds for the whole run. False if the packet is for another
// generation's program. REQUIRES: World::now is set.
HOLDFAST_INLINE bool take_turn(Scratch& x) {
  const Settings& own = settings();
  u64& word = element<u64>(&hf_turn, 0);
  u64 turn = *static_cast<volatile u64*>(&word);
  const u64 running = turn_of(own.generation);
  if (turn != running && generation_in(turn) == own.generation && has_lapsed(turn, x.world.now)) {
    // The daemon may be renewing the freeze or passing the turn at this moment. One of us wins.
    const u64 found = __sync_val_compare_and_swap(&word, turn, running);
    turn = found == turn ? running : found;
  }
  x.frozen = turn != running;
  return generation_in(turn) == own.generation;
}

// An older generation has the turn. Generations are the ids of maps, which the kernel counts up.
HOLDFAST_INLINE bool awaits_turn() {
  const u64 turn = *static_cast<volatile u64*>(&element<u64>(&hf_turn, 0));
  return generation_in(turn) < settings().generation;
}

}  // namespace holdfast::filter
