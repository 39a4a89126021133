#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/stream_window.hpp"
#include "store/format.hpp"
#include "store/saved_state.hpp"

namespace holdfast::store {

// Some bytes of a session that had stopped changing, and so were moved out of the logs.
struct Piece {
  [[nodiscard]] Range in_file() const { return range_of(place); }

  std::uint32_t part = 0;   // kState, kInput or kOutput.
  bool is_damaged = false;  // In one of the copies, so that the next image writes it anew.
  Range range;              // In that part.
  Place place;
};

// All that is durable about a session. Change it freely, then tell the Store.
struct SavedSession {
  static constexpr std::uint32_t kNowhere = ~std::uint32_t{0};

  [[nodiscard]] bool has(std::uint32_t flag) const { return (flags & flag) != 0; }

  std::uint64_t id = 0;
  // Set by the caller ahead of commit(), and loaded as it was stored. Zero means that it has none.
  std::uint64_t version = 0;
  StreamWindow input;   // Read and not consumed.
  StreamWindow output;  // Sent by the handler and not acknowledged.
  SavedState state;
  std::uint64_t timer_ms = 0;
  std::uint32_t flags = 0;
  // Small values, by tags from kFirstExtra on. Set `extras_changed`, and all are written again.
  std::map<std::uint32_t, std::string> extras;
  bool extras_changed = false;

  // The store's own notes.
  std::uint64_t logged_input = 0;
  Range logged_output;
  std::uint64_t active_sequence = 0;  // Set by recovery: the last batch that changed it, or zero.
  std::uint32_t index = kNowhere;
  std::uint32_t changed_index = kNowhere;
  std::uint32_t awake_index = kNowhere;
  std::uint32_t changed_in = 0;  // How many checkpoints had begun by its last change.
  std::uint64_t shelf = 0;       // The id of the one that it is on, or zero.
  std::uint16_t slot = 0;
  bool has_logged_image = false;  // Its last image is in a log, so that changes can follow it.
  bool is_restless = false;       // Its last rest on a shelf was short.
  struct Image {
    std::uint64_t sequence = 0;  // Of its batch, or zero if there is none yet.
    std::uint64_t input_end = 0;
    std::uint64_t output_end = 0;
    KeyId key = kNoKey;
    std::vector<Piece> pieces;  // By part, and then in order.
  } image;

  Origin origin;
  bool origin_changed = false;  // Only an image holds the origin, so the next entry will be one.
};

}  // namespace holdfast::store
