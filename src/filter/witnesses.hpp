// The numbers of protocol/witness.hpp.
#pragma once

#include "filter/maps.hpp"

namespace holdfast::filter {

// Gives the last of so many new numbers. None is zero.
HOLDFAST_INLINE u32 number_witnesses(u32 count) {
  return (__sync_fetch_and_add(&element<u32>(&hf_witnesses, kWitnesses), count) + count) | 1U << 31;
}

HOLDFAST_INLINE bool was_noted(u32 number) {
  return element<u32>(&hf_witnesses, number % kWitnesses) == number;
}

}  // namespace holdfast::filter
