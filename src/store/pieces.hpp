#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/format.hpp"
#include "store/ranges.hpp"

namespace holdfast::store {

// New pieces, and where each stretch of their bytes goes.
struct PieceWrites {
  std::string bytes;
  std::vector<Range> places;
};

// The room in the pieces file. A piece is written once, and each of its bytes is then left alone
// for as long as it is needed. No I/O.
class PieceSpace {
 public:
  // All that the file holds counts as dropped until keep() says otherwise.
  explicit PieceSpace(std::uint64_t file_size) : end_(file_size), found_end_(file_size) {}

  // Nothing past this is in use.
  [[nodiscard]] std::uint64_t end() const { return end_; }
  void keep(Range place) { kept_.push_back(place); }
  // The next batch no longer refers to it.
  void drop(Range place) {
    if (place.size() > 0) dropped_.push_back(place);
  }
  RangeSet take_dropped();
  // What add() may use below end().
  [[nodiscard]] std::vector<Range> rooms() const;
  // Lets add() use them again.
  void free(const RangeSet& places);

  Place add(std::string_view bytes, const PieceContext& context, Cipher& cipher);
  // Side by side, so that they take one write and one read. They are stored as they are.
  std::vector<Place> add_in_a_row(std::span<const std::string> pieces);
  // What add() was given since the last call.
  PieceWrites take_writes();

 private:
  Range place_last(std::uint64_t length);
  Range allocate(std::uint64_t length);
  void add_room(Range room);
  Range take_room(std::uint64_t begin);

  std::uint64_t end_;
  std::uint64_t found_end_;  // The file's size on opening, until the first take_dropped().
  std::vector<Range> kept_;
  std::vector<Range> dropped_;
  std::map<std::uint64_t, std::uint64_t> free_;                     // From begin to end.
  std::set<std::pair<std::uint64_t, std::uint64_t>> free_by_size_;  // Size and begin.
  PieceWrites writes_;
};

}  // namespace holdfast::store
