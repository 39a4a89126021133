#include "store/shelf_reader.hpp"

namespace holdfast::store {

std::optional<ShelfName> parse_shelf_name(const ParsedEntry& parsed) {
  if (parsed.sections.size() != sizeof(SectionHeader) + sizeof(ShelfName)) return std::nullopt;
  return load<ShelfName>(parsed.sections, sizeof(SectionHeader));
}

ShelfReader::ShelfReader(std::uint64_t id, const ShelfName& name, std::uint64_t sequence,
                         const PieceSource& pieces, Cipher& cipher)
    : pieces_(pieces), cipher_(cipher), sequence_(sequence) {
  require_key(cipher.keys(), name.key);
  if (!read_piece(pieces, name.index, name.key, {id, kShelfIndex, 0}, cipher, index_)) return;
  std::vector<Place> places(std::min(index_.size() / sizeof(ShelfSlot), kShelfSlots));
  for (std::size_t slot = 0; slot < places.size(); ++slot) {
    places[slot] = load<ShelfSlot>(index_, slot * sizeof(ShelfSlot)).place;
  }
  if (pieces.expect && !places.empty()) {
    pieces.expect({places.front().offset, range_of(places.back()).end});
  }
  shelf_ = {id, name, std::move(places)};
}

std::uint64_t ShelfReader::session_in(std::size_t slot) const {
  return load<ShelfSlot>(index_, slot * sizeof(ShelfSlot)).session;
}

std::string_view ShelfReader::image_in(std::size_t slot, const ClearImages& known) {
  const FoundShelf& shelf = shelf_.value();
  const bool is_known = slot < known.size() && !known[slot].empty();
  if (!read_piece(pieces_, shelf.places[slot], is_known ? kNoKey : shelf.name.key,
                  {session_in(slot), kShelvedImage, 0}, cipher_, image_)) {
    return {};
  }
  return is_known ? known[slot] : image_;
}

ClearImages ShelfReader::decrypt_all() {
  ClearImages images(shelf_ ? shelf_->places.size() : 0);
  for (std::size_t slot = 0; slot < images.size(); ++slot) images[slot] = image_in(slot, {});
  return images;
}

ShelfReader::Finding ShelfReader::read(std::size_t slot, const ClearImages& known,
                                       SavedSession& session) {
  session.id = session_in(slot);
  const std::string_view image = image_in(slot, known);
  if (image.size() < sizeof(Entry) + sizeof(Origin)) return Finding::lost;
  const std::string_view payload = image.substr(sizeof(Entry));
  const ParsedEntry parsed{load<Entry>(image), payload.substr(0, sizeof(Origin)),
                           payload.substr(sizeof(Origin)), sequence_, shelf_.value().name.key};
  if (parsed.entry.session != session.id) return Finding::lost;
  session.origin = load<Origin>(parsed.origin);
  session.shelf = shelf_.value().id;
  session.slot = static_cast<std::uint16_t>(slot);
  return rebuild(session, {&parsed, 1}, pieces_, cipher_) ? Finding::sound : Finding::origin_only;
}

}  // namespace holdfast::store
