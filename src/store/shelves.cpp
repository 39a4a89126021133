#include "store/shelves.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace holdfast::store {

Shelves::Shelves(BatchEncoder& encoder, PieceSpace& space, Cipher& cipher,
                 std::vector<FoundShelf> found)
    : encoder_(encoder), space_(space), cipher_(cipher) {
  for (const FoundShelf& each : found) {
    Shelf& shelf = shelves_[each.id] = {.name = {.index = each.name.index, .key = each.name.key}};
    for (const Place& place : each.places) shelf.slots.push_back({place});
    space_.keep(range_of(each.name.index));
  }
}

void Shelves::put(SavedSession& session, Shelf& shelf) {
  shelf.slots.at(session.slot).session = &session;
  shelf.name.set(session.slot, true);
  ++shelf.held;
}

void Shelves::adopt(SavedSession& session) {
  Shelf& shelf = shelves_.at(session.shelf);
  put(session, shelf);
  space_.keep(range_of(shelf.slots[session.slot].place));
}

std::size_t Shelves::build(std::span<SavedSession* const> sessions, std::uint64_t sequence) {
  // The index outlives an erased image, and its checksum must then say nothing of that.
  std::vector<std::uint32_t> salts(sessions.size());
  fill_at_random(std::as_writable_bytes(std::span(salts)));
  std::size_t bytes = 0;
  std::vector<std::string> images(sessions.size());
  for (std::size_t i = 0; i < sessions.size(); ++i) {
    bytes += encoder_.write_image(*sessions[i], sequence, salts[i], images[i]);
    if (cipher_.keys().current() == kNoKey) continue;
    cipher_.encrypt(images[i], 0, bytes_of(PieceContext{sessions[i]->id, kShelvedImage, 0}));
  }
  const std::vector<Place> places = space_.add_in_a_row(images);

  const std::uint64_t id = random_id();
  Shelf& shelf = shelves_[id];
  std::string index;
  for (std::size_t i = 0; i < sessions.size(); ++i) {
    index.append(bytes_of(ShelfSlot{sessions[i]->id, places[i]}));
    shelf.slots.push_back({places[i]});
    sessions[i]->shelf = id;
    sessions[i]->slot = static_cast<std::uint16_t>(i);
    sessions[i]->has_logged_image = false;
    put(*sessions[i], shelf);
  }
  shelf.name.index = space_.add(index, {id, kShelfIndex, 0}, cipher_);
  shelf.name.key = cipher_.keys().current();
  return bytes + index.size();
}

Range Shelves::take_off(SavedSession& session) {
  Shelf& shelf = shelves_.at(std::exchange(session.shelf, 0));
  Slot& slot = shelf.slots[session.slot];
  slot.session = nullptr;
  shelf.name.set(session.slot, false);
  --shelf.held;
  return range_of(slot.place);
}

std::vector<SavedSession*> Shelves::take_down(bool all) {
  const auto is_sparse = [](const auto& each) {
    return each.second.held > 0 && each.second.held < kShelfSlots / 2;
  };
  const bool joins = std::ranges::count_if(shelves_, is_sparse) > 1;
  std::vector<SavedSession*> sessions;
  for (const auto& each : shelves_) {
    const Shelf& shelf = each.second;
    const bool is_fit = !shelf.is_unfit && shelf.name.key == cipher_.keys().current();
    if (!all && is_fit && !(joins && is_sparse(each))) continue;
    for (const Slot& slot : shelf.slots) {
      if (slot.session != nullptr) space_.drop(take_off(*sessions.emplace_back(slot.session)));
    }
  }
  return sessions;
}

void Shelves::drop_empty() {
  std::erase_if(shelves_, [this](const auto& each) {
    if (each.second.held == 0) space_.drop(range_of(each.second.name.index));
    return each.second.held == 0;
  });
}

void Shelves::name() {
  for (const auto& [id, shelf] : shelves_) encoder_.add_shelf(id, shelf.name);
}

void Shelves::list_places(std::vector<Place>& places) const {
  for (const auto& [id, shelf] : shelves_) {
    places.push_back(shelf.name.index);
    for (const Slot& slot : shelf.slots) {
      if (slot.session != nullptr) places.push_back(slot.place);
    }
  }
}

std::size_t Shelves::mark_damaged(const std::function<bool(const Place&)>& is_damaged) {
  std::size_t total = 0;
  for (auto& [id, shelf] : shelves_) {
    std::size_t count = is_damaged(shelf.name.index) ? 1 : 0;
    count += std::ranges::count_if(shelf.slots, [&](const Slot& slot) {
      return slot.session != nullptr && is_damaged(slot.place);
    });
    shelf.is_unfit |= count > 0;
    total += count;
  }
  return total;
}

}  // namespace holdfast::store
