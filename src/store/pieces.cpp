#include "store/pieces.hpp"

namespace holdfast::store {

// Sorted first, since a RangeSet grows cheaply only at its end.
RangeSet PieceSpace::take_dropped() {
  std::ranges::sort(kept_, {}, &Range::begin);
  std::uint64_t done = 0;
  for (const Range& place : std::exchange(kept_, {})) {
    dropped_.push_back({done, place.begin});
    done = std::max(done, place.end);
  }
  dropped_.push_back({done, std::exchange(found_end_, 0)});
  std::ranges::sort(dropped_, {}, &Range::begin);
  RangeSet places;
  for (const Range& place : std::exchange(dropped_, {})) places.add(place);
  return places;
}

void PieceSpace::free(const RangeSet& places) {
  for (Range room : places) {
    if (free_.contains(room.end)) room.end = take_room(room.end).end;
    const auto after = free_.lower_bound(room.begin);
    if (after != free_.begin() && std::prev(after)->second == room.begin) {
      room.begin = take_room(std::prev(after)->first).begin;
    }
    if (room.end == end_) {
      end_ = room.begin;
    } else {
      add_room(room);
    }
  }
}

std::vector<Range> PieceSpace::rooms() const {
  std::vector<Range> rooms;
  rooms.reserve(free_.size());
  for (const auto& [begin, end] : free_) rooms.push_back({begin, end});
  return rooms;
}

void PieceSpace::add_room(Range room) {
  if (room.size() == 0) return;
  free_.emplace(room.begin, room.end);
  free_by_size_.emplace(room.size(), room.begin);
}

Range PieceSpace::take_room(std::uint64_t begin) {
  const Range room{begin, free_.extract(begin).mapped()};
  free_by_size_.erase({room.size(), begin});
  return room;
}

Place PieceSpace::add(std::string_view bytes, const PieceContext& context, Cipher& cipher) {
  const std::size_t from = writes_.bytes.size();
  writes_.bytes.append(bytes);
  if (cipher.keys().current() != kNoKey) cipher.encrypt(writes_.bytes, from, bytes_of(context));
  const std::string_view stored = std::string_view(writes_.bytes).substr(from);
  const Range place = place_last(stored.size());
  return {place.begin, static_cast<std::uint32_t>(stored.size()), checksum(stored)};
}

std::vector<Place> PieceSpace::add_in_a_row(std::span<const std::string> pieces) {
  const std::size_t from = writes_.bytes.size();
  for (const std::string& piece : pieces) writes_.bytes.append(piece);
  std::uint64_t offset = place_last(writes_.bytes.size() - from).begin;
  std::vector<Place> places;
  for (const std::string& piece : pieces) {
    places.push_back({offset, static_cast<std::uint32_t>(piece.size()), checksum(piece)});
    offset += piece.size();
  }
  return places;
}

// Finds room for the last `length` of the bytes that are to be written.
Range PieceSpace::place_last(std::uint64_t length) {
  const Range place = allocate(length);
  if (!writes_.places.empty() && writes_.places.back().end == place.begin) {
    writes_.places.back().end = place.end;
  } else {
    writes_.places.push_back(place);
  }
  return place;
}

// The smallest room that fits, and of those the first.
Range PieceSpace::allocate(std::uint64_t length) {
  const auto best = free_by_size_.lower_bound({length, 0});
  if (best == free_by_size_.end()) {
    end_ += length;
    return {end_ - length, end_};
  }
  const Range room = take_room(best->second);
  add_room({room.begin + length, room.end});
  return {room.begin, room.begin + length};
}

PieceWrites PieceSpace::take_writes() { return std::exchange(writes_, {}); }

}  // namespace holdfast::store
