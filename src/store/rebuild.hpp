#pragma once

#include <functional>
#include <span>
#include <string>

#include "store/found_batch.hpp"
#include "store/saved_session.hpp"

namespace holdfast::store {

struct PieceSource {
  // Puts what the pieces file has in that place into `out`, which is empty.
  std::function<void(const Place& place, std::string& out)> read;
  // If there is one, it is told of a range in which several pieces will be read next.
  std::function<void(Range range)> expect;
};

// Sets `out` to the piece in clear. False if it is damaged.
bool read_piece(const PieceSource& pieces, const Place& place, KeyId key,
                const PieceContext& context, Cipher& cipher, std::string& out);

// Fills a `session` that has only its id and origin from an image and the entries that follow it.
// False if a piece is damaged, or they do not join up. REQUIRES: there is an entry.
bool rebuild(SavedSession& session, std::span<const ParsedEntry> entries, const PieceSource& pieces,
             Cipher& cipher);

}  // namespace holdfast::store
