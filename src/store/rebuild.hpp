#pragma once

#include <functional>
#include <span>
#include <string>

#include "store/found_batch.hpp"
#include "store/saved_session.hpp"

namespace holdfast::store {

// Puts what the pieces file has in that place into `out`, which is empty.
using PieceReader = std::function<void(const Place& place, std::string& out)>;

// Fills a `session` that has only its id and origin from an image and the entries that follow it.
// False if a piece is damaged, or they do not join up. REQUIRES: there is an entry.
bool rebuild(SavedSession& session, std::span<const ParsedEntry> entries,
             const PieceReader& read_pieces, Cipher& cipher);

}  // namespace holdfast::store
