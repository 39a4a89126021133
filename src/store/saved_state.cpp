#include "store/saved_state.hpp"

namespace holdfast::store {
namespace {

// A change is noted from its first byte to its last within each stretch of this length.
constexpr std::size_t kStretch = 256;
// Two changes this close are cheaper to write as one.
constexpr std::size_t kJoinedGap = 32;

}  // namespace

void SavedState::assign(std::string_view bytes) {
  const std::size_t common = std::min(bytes.size(), size());
  Range change;
  for (std::size_t at = 0; at < common; at += kStretch) {
    const std::string_view before = view().substr(at, std::min(kStretch, common - at));
    const std::string_view after = bytes.substr(at, before.size());
    if (before == after) continue;
    const auto first = std::ranges::mismatch(before, after).in1;
    const auto last = std::mismatch(before.rbegin(), before.rend(), after.rbegin()).first.base();
    const std::size_t begin = at + (first - before.begin());
    if (change.size() == 0 || begin > change.end + kJoinedGap) {
      note_change(change);
      change.begin = begin;
    }
    change.end = at + (last - before.begin());
  }
  note_change(change);
  note_change({common, bytes.size()});
  since_entry_.remove({bytes.size(), size()});
  bytes_.assign(bytes);
}

bool SavedState::append(std::string_view bytes) {
  const bool moves = size() + bytes.size() > bytes_.capacity();
  note_change({size(), size() + bytes.size()});
  bytes_.append(bytes);
  return moves;
}

void SavedState::overwrite(std::size_t offset, std::string_view bytes) {
  note_change({offset, offset + bytes.size()});
  bytes_.replace(offset, bytes.size(), bytes);
}

void SavedState::note_change(Range range) {
  since_entry_.add(range);
  since_image_.add(range);
}

void SavedState::logged(bool image) {
  since_entry_.clear();
  if (image) since_image_.clear();
}

}  // namespace holdfast::store
