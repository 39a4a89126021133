// The numbers of protocol/witness.hpp.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

// Gives the last of so many new numbers. None is zero.
HOLDFAST_INLINE u32 number_witnesses(u32 count) {
  return (__sync_fetch_and_add(&element<u32>(&hf_witnesses, kWitnesses), count) + count) | 1U << 31;
}

HOLDFAST_INLINE bool has_passed(u32 number) {
  return element<u32>(&hf_witnesses, number % kWitnesses) == number;
}

// World::witness for a peek. A session that has yet to be taken has sent two.
HOLDFAST_INLINE u32 passed_witness(const Session& s) {
  const u32 number = s.early.witness;
  return has_passed(number) && (s.phase == Phase::early || has_passed(number - 1)) ? number : 0;
}

}  // namespace holdfast::filter
