// What a Store does about a copy that has failed, or is being made again.
#include "store/store.hpp"

namespace holdfast::store {

void Store::notice_failure() {
  writer_.poll();
  tend_copies();
}

// The last batch must say to how many copies the next one goes.
void Store::tend_copies() {
  writer_.remake([this] { return take_inventory(); });
  unsealed_ |= writer_.awaits_job() || ((header_.flags & kMirrored) != 0) != writer_.is_mirrored();
}

Inventory Store::take_inventory() const {
  Inventory inventory{.store_id = id(),
                      .format = pages_ == Pages::declared ? kFormatWithPages : kFormat,
                      .opening = opening(),
                      .ancestors = writer_.ancestors(),
                      .records = records_->inventory()};
  for (const SavedSession* const session : sessions_) {
    for (const Piece& piece : session->image.pieces) inventory.pieces.push_back(piece.place);
  }
  return inventory;
}

// A copy that joins has its twin's dead bytes, but not that one's plans for erasing them. The next
// checkpoint then writes the logs afresh, in case the twin's were damaged.
void Store::erase_all_that_is_dead() {
  const auto erase_rest = [this](unsigned file) {
    const std::uint64_t length = writer_.length(file);
    erase_in(limits_.erase_delay, kFileNames[file], {job_->needed_lengths[file], length});
  };
  for (unsigned file = 0; file < kFileNames.size(); ++file) erase_rest(file);
  for (const Range& room : space_.rooms())
    erase_in(limits_.erase_delay, kFileNames[kPiecesFile], room);
  has_garbage_ = true;
}

}  // namespace holdfast::store
