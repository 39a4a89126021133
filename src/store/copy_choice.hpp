// Which of a store's copies the others are made equal to. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "store/copies.hpp"
#include "store/format.hpp"

namespace holdfast::store {

struct Candidate {
  [[nodiscard]] std::uint64_t sequence() const { return last ? last->sequence : 0; }
  [[nodiscard]] std::uint64_t position() const { return standing.base + sequence(); }
  // Whether it can be seen to have all that `other` has.
  [[nodiscard]] bool continues(const Candidate& other) const;

  std::optional<BatchHeader> last;
  std::vector<BatchHeader> history;  // Of the batches that its logs still hold.
  std::uint64_t damage = 0;
  Standing standing;
  bool half_made = false;
};

// Gives nothing if two have each served without the other, and nothing says which did so last.
// REQUIRES: there is a candidate.
std::optional<std::size_t> choose_copy(std::span<const Candidate> candidates);

}  // namespace holdfast::store
