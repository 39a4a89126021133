// Which of a Store's sessions go on shelves, and when.
#include <algorithm>

#include "store/store.hpp"

namespace holdfast::store {
namespace {

// Fewer images than this cost about as much as their shelf's entries.
constexpr std::size_t kLeastOnAShelf = 16;

}  // namespace

// What it holds of its streams can be dropped with no entry, and rows are too dear to lose by the
// hundred.
bool Store::is_idle(const SavedSession& session) const {
  const std::uint32_t wait = session.is_restless ? limits_.long_rest : limits_.short_rest;
  return checkpoints_ - session.changed_in > wait && !session.has(kRow) && session.input.empty() &&
         session.output.empty() && needs_image(session);
}

// A store that gains little from shelves keeps a format that release 0.6.0 reads.
bool Store::wants_shelves() const {
  if (limits_.least_idle == Limits::kNoShelves) return false;
  if (!shelves_->empty()) return true;
  const auto idle = std::ranges::count_if(awake_, [this](auto* each) { return is_idle(*each); });
  return !hastens_ && static_cast<std::size_t>(idle) >= limits_.least_idle;
}

void Store::plan_shelves() {
  const bool has_shelves = header_.format == kFormatWithShelves;
  for (SavedSession* const session : shelves_->take_down(!has_shelves)) list_as_awake(*session);
  unvisited_ = awake_.size();
  unsorted_ = has_shelves && !hastens_ ? awake_.size() : 0;
}

// Gives the bytes that it writes.
std::size_t Store::shelve_some() {
  std::vector<SavedSession*> idle;
  while (unsorted_ > 0 && idle.size() < kShelfSlots) {
    if (SavedSession* const session = awake_[--unsorted_]; is_idle(*session)) {
      idle.push_back(session);
    }
  }
  if (idle.size() < std::min(kLeastOnAShelf, limits_.least_idle)) return 0;
  for (SavedSession* const session : idle) unlist_as_awake(*session);
  return shelves_->build(idle, header_.sequence);
}

// Erasing its image costs a block, and so is worth it only after a long rest.
void Store::wake(SavedSession& session) {
  space_.drop(shelves_->take_off(session));
  list_as_awake(session);
  session.is_restless = checkpoints_ - session.changed_in <= limits_.long_rest;
}

void Store::revised(SavedSession& session) {
  has_garbage_ = true;
  if (session.shelf != 0) shelves_->outdate(session);
}

}  // namespace holdfast::store
