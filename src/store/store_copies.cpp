// What a Store does about a copy that is slow or damaged, has failed, or is being made again.
#include <fmt/format.h>

#include <algorithm>

#include "store/store.hpp"

namespace holdfast::store {

void Store::notice_failure() {
  writer_.poll();
  // A busy store keeps writing its logs afresh. This has a quiet one do so, and find a lost disk.
  has_garbage_ |= tend_proofreaders() && header_.sequence > 0;
  tend_copies();
}

void Store::watch_disks() {
  for (const Side* side : writer_.working()) {
    if (const auto news = disk_watches_[side].note(side->writer->effort(), committed_at_)) {
      writer_.add_notice(fmt::format("the disk of {} {}", side->path.string(), *news));
    }
  }
}

// True if one has begun a round.
bool Store::tend_proofreaders() {
  bool has_begun = false;
  for (const Side* side : writer_.working()) {
    Proofreader& proofreader = side->writer->proofreader();
    if (const std::size_t count = mark_damaged(proofreader.take_failures()); count > 0) {
      has_garbage_ = true;
      writer_.add_notice(fmt::format("{} is damaged, and {} of its pieces will be written anew",
                                     (side->path / kFileNames[kPiecesFile]).string(), count));
    }
    if (!proofreader.wants_places()) continue;
    proofreader.give(places_of_pieces());
    has_begun = true;
  }
  return has_begun;
}

// Gives how many of them are still in use.
std::size_t Store::mark_damaged(std::vector<Place> places) {
  if (places.empty()) return 0;
  const auto name = [](const Place& place) { return std::pair(place.offset, place.checksum); };
  std::ranges::sort(places, {}, name);
  const auto is_damaged = [&](const Place& place) {
    return std::ranges::binary_search(places, name(place), {}, name);
  };
  std::size_t count = shelves_->mark_damaged(is_damaged);
  for (SavedSession* const session : sessions_) {
    for (Piece& piece : session->image.pieces) {
      if (!is_damaged(piece.place)) continue;
      piece.is_damaged = true;
      revised(*session);
      ++count;
    }
  }
  return count;
}

std::vector<Place> Store::places_of_pieces() const {
  std::vector<Place> places;
  shelves_->list_places(places);
  for (const SavedSession* const session : sessions_) {
    for (const Piece& piece : session->image.pieces) places.push_back(piece.place);
  }
  return places;
}

// The last batch must say to how many copies the next one goes.
void Store::tend_copies() {
  writer_.remake([this] { return take_inventory(); });
  unsealed_ |= writer_.awaits_job() || ((header_.flags & kMirrored) != 0) != writer_.is_mirrored();
}

Inventory Store::take_inventory() const {
  return {.store_id = id(),
          .format = declared_format_,
          .opening = opening(),
          .ancestors = writer_.ancestors(),
          .records = records_->inventory(),
          .pieces = places_of_pieces()};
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
