#include "store/copy_choice.hpp"

#include <algorithm>
#include <tuple>

namespace holdfast::store {
namespace {

bool served_alone(const Candidate& copy) {
  return copy.last && (copy.last->flags & kMirrored) == 0;
}

auto rank(const Candidate& copy) {
  return std::tuple(copy.last.has_value(), !copy.refuted, copy.sequence(), served_alone(copy),
                    ~copy.damage);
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
  const auto is_rival = [&](const Candidate& other) {
    return &other != &*best && !other.refuted && served_alone(other) && !best->continues(other);
  };
  if (std::ranges::any_of(candidates, is_rival)) return std::nullopt;
  return best - candidates.begin();
}

}  // namespace holdfast::store
