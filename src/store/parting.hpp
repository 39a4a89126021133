// A copy that serves alone remembers the last opening that it shared with its twin. If the twin
// returns after many restarts, that shows it to have nothing of its own.
#pragma once

#include <cstdint>
#include <vector>

#include "store/lease.hpp"

namespace holdfast::store {

// A store's history has the batches of that opening up to that number.
struct Ancestor {
  std::uint64_t opening = 0;
  std::uint64_t sequence = 0;
};

// For an opening without the twin, which has `found` that batch last. Gives what an earlier one has
// noted, or else notes this. Neither function throws for a bad disk.
std::vector<Ancestor> note_parting(const Lease& copy, const BatchHeader& found);
void forget_parting(const Lease& copy);

}  // namespace holdfast::store
