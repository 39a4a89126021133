#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/rebuild.hpp"

namespace holdfast::store {

// A shelf whose index is sound.
struct FoundShelf {
  std::uint64_t id = 0;
  ShelfName name;
  std::vector<Place> places;  // Of each slot.
};

// The images of a shelf's slots. They spare its decryption, but not the check of the disk's bytes.
using ClearImages = std::vector<std::string>;

// Nothing if that entry of a shelf is malformed.
std::optional<ShelfName> parse_shelf_name(const ParsedEntry& parsed);

// Reads one shelf. No I/O but through `pieces`.
class ShelfReader {
 public:
  // `sequence` is that of the batch that names it. Throws WrongKey.
  ShelfReader(std::uint64_t id, const ShelfName& name, std::uint64_t sequence,
              const PieceSource& pieces, Cipher& cipher);

  // Nothing if its index is damaged.
  [[nodiscard]] const std::optional<FoundShelf>& shelf() const { return shelf_; }
  [[nodiscard]] std::uint64_t session_in(std::size_t slot) const;

  // An image that cannot be read is empty.
  ClearImages decrypt_all();

  enum class Finding { sound, origin_only, lost };
  // Fills a `session` that is new. `known` may be empty.
  Finding read(std::size_t slot, const ClearImages& known, SavedSession& session);

 private:
  std::string_view image_in(std::size_t slot, const ClearImages& known);

  const PieceSource& pieces_;
  Cipher& cipher_;
  std::uint64_t sequence_;
  std::optional<FoundShelf> shelf_;
  std::string index_;
  std::string image_;
};

}  // namespace holdfast::store
