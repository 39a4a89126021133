#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "store/batch.hpp"
#include "store/shelf_reader.hpp"

namespace holdfast::store {

// The images of idle sessions, which lie in the pieces file so that checkpoints need not repeat
// them. A shelf never changes: sessions only leave it. No I/O. See journal/idle-sessions.md.
class Shelves {
 public:
  Shelves(BatchEncoder& encoder, PieceSpace& space, Cipher& cipher, std::vector<FoundShelf> found);

  [[nodiscard]] bool empty() const { return shelves_.empty(); }
  // For a session that recovery has found on a shelf.
  void adopt(SavedSession& session);
  // Puts them on a new shelf, and gives the bytes that this writes.
  std::size_t build(std::span<SavedSession* const> sessions, std::uint64_t sequence);
  // Gives the room that its image took. The next entry of that session must reach a log no later
  // than the next name().
  Range take_off(SavedSession& session);
  // Its image is out of date, so the next take_down() empties its shelf.
  void outdate(const SavedSession& session) { shelves_.at(session.shelf).is_unfit = true; }
  // Empties `all`, or else those that are unfit, under an old key, or better joined. Gives the
  // sessions that were on them.
  std::vector<SavedSession*> take_down(bool all);
  // Only as a checkpoint ends, since recovery reads the index of each that the last one named.
  void drop_empty();
  // Gives each an entry in the next batch. No session may leave before that is encoded.
  void name();

  void list_places(std::vector<Place>& places) const;
  // Gives how many of their places are.
  std::size_t mark_damaged(const std::function<bool(const Place&)>& is_damaged);

 private:
  struct Slot {
    Place place;
    SavedSession* session = nullptr;  // None once it has left.
  };
  struct Shelf {
    ShelfName name;
    std::vector<Slot> slots;
    std::size_t held = 0;
    bool is_unfit = false;
  };

  static void put(SavedSession& session, Shelf& shelf);

  BatchEncoder& encoder_;
  PieceSpace& space_;
  Cipher& cipher_;
  std::map<std::uint64_t, Shelf> shelves_;
};

}  // namespace holdfast::store
