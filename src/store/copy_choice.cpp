#include "store/copy_choice.hpp"

#include <algorithm>
#include <tuple>

namespace holdfast::store {
namespace {

bool served_alone(const Candidate& copy) {
  return copy.last && !copy.half_made && (copy.last->flags & kMirrored) == 0;
}

auto rank(const Candidate& copy) {
  return std::tuple(copy.last.has_value(), !copy.half_made, !copy.standing.refuted, copy.sequence(),
                    served_alone(copy), ~copy.damage);
}

// A copy that has lost its base has too low a position, so then a refutation of the other decides.
bool served_later(const Candidate& other, const Candidate& best) {
  if (best.standing.base == 0 && other.standing.refuted && !best.standing.refuted) return false;
  if (other.half_made && (best.standing.base == 0 || other.standing.refuted)) return false;
  return other.position() > best.position();
}

// One of the best copy's openings came after the other's last, and yet lacked its batches: a backup
// was restored. The very last batch does not count, since a crash can leave that in one copy alone.
bool was_left_behind(const Candidate& other, const Candidate& best) {
  if (other.half_made || other.standing.base == 0) return false;
  return std::ranges::any_of(best.standing.beginnings, [&](const auto& beginning) {
    const auto [base, found] = beginning;
    return base > other.standing.base && found + 1 < other.sequence();
  });
}

}  // namespace

bool Candidate::continues(const Candidate& other) const {
  if (!other.last || other.sequence() > sequence()) return false;
  const BatchHeader& end = *other.last;
  return std::ranges::any_of(history, [&](const BatchHeader& each) {
    return (each.sequence == end.sequence && each.checksum == end.checksum) ||
           (each.sequence == end.sequence + 1 && each.predecessor == end.checksum);
  });
}

std::optional<std::size_t> choose_copy(std::span<const Candidate> candidates) {
  const auto best = std::ranges::max_element(candidates, {}, rank);
  // A copy whose last batch went to its twin too has nothing of its own, however far behind it is.
  // But if it served later, or a restore has left it behind, that twin was a third copy.
  const auto is_rival = [&](const Candidate& other) {
    return &other != &*best && !best->continues(other) &&
           (served_later(other, *best) ||
            (!other.standing.refuted && (served_alone(other) || was_left_behind(other, *best))));
  };
  if (std::ranges::any_of(candidates, is_rival)) return std::nullopt;
  return best - candidates.begin();
}

}  // namespace holdfast::store
