#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "store/format.hpp"
#include "store/pieces.hpp"
#include "store/saved_session.hpp"

namespace holdfast::store {

// Lays out batches, one after another. Sessions must stay unchanged from being added until
// encode().
class BatchEncoder {
 public:
  // The bytes that an entry adds to the log, and to the pieces file.
  struct Cost {
    std::size_t logged = 0;
    std::size_t moved = 0;
  };

  BatchEncoder(Cipher& cipher, PieceSpace& space, std::vector<std::uint64_t> previous_ids)
      : cipher_(cipher), space_(space), previous_ids_(std::move(previous_ids)) {}

  // Adds what has changed since the session's last entry.
  Cost add_changes(SavedSession& session);
  // Adds all of it. Bytes that have not changed since its last image stay in pieces, or go there.
  Cost add_image(SavedSession& session, std::uint64_t sequence);
  // The same, but the entry and its payload go to `out`, in clear and with `salt` for a checksum.
  // Gives all the bytes that it takes.
  std::size_t write_image(SavedSession& session, std::uint64_t sequence, std::uint32_t salt,
                          std::string& out);
  void add_forgotten(std::uint64_t id);
  void add_shelf(std::uint64_t id, const ShelfName& name);
  [[nodiscard]] bool empty() const { return entries_.empty(); }

  // Puts everything ahead of the records in `head`, completes `header`, and starts the next batch.
  void encode(BatchHeader& header, std::string_view records, std::string& head);

 private:
  struct PlannedEntry {
    Entry entry;
    const Origin* origin = nullptr;
    std::size_t section_count = 0;
  };
  struct PlannedSection {
    std::uint32_t tag = 0;
    std::uint64_t offset = 0;
    std::string_view bytes;
    Place place;
  };
  // The state, or what is held of a stream.
  struct Part {
    [[nodiscard]] std::string_view at(Range wanted) const {
      return bytes.substr(wanted.begin - range.begin, wanted.size());
    }
    // Each stretch of `within` that is still held and has not changed, in order.
    void for_each_unchanged(Range within, const auto& visit) const {
      Range rest{std::max(within.begin, range.begin), std::min(within.end, range.end)};
      for (const Range& change : changed) {
        if (change.begin >= rest.end) break;
        if (change.begin == change.end || change.end <= rest.begin) continue;
        if (rest.begin < change.begin) visit(Range{rest.begin, change.begin});
        rest.begin = change.end;
      }
      if (rest.begin < rest.end) visit(rest);
    }

    std::uint32_t tag = 0;
    Range range;
    std::string_view bytes;
    std::span<const Range> changed;
  };

  void begin_entry(SavedSession& session, bool image);
  void add_section(const PlannedSection& section);
  void add_bytes(const Part& part, Range range);
  void add_piece(const Piece& piece);
  void add_whole_part(const Part& part, const SavedSession::Image& before);
  void add_between_pieces(const Part& part, Range range);
  Cost end_entry(SavedSession& session, bool image);
  static void append_sections(std::span<const PlannedSection> sections, std::string& out);
  void append_payload(const BatchHeader& header, PlannedEntry& planned,
                      std::span<const PlannedSection> sections, std::string& head);

  Cipher& cipher_;
  PieceSpace& space_;
  std::vector<PlannedEntry> entries_;
  std::vector<PlannedSection> sections_;
  std::vector<Piece> pieces_;  // Of the entry in hand.
  Cost cost_;                  // Of the entry in hand.
  std::vector<std::uint64_t> previous_ids_;
  std::vector<std::uint32_t> checksums_;
};

}  // namespace holdfast::store
