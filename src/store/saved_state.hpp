#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "store/ranges.hpp"

namespace holdfast::store {

// A session's state, which notes the bytes that change so that only those are written.
class SavedState {
 public:
  SavedState() = default;
  // As recovery found it, with the parts that changed after its last image.
  SavedState(std::string bytes, RangeSet since_image)
      : bytes_(std::move(bytes)), since_image_(std::move(since_image)) {}

  [[nodiscard]] std::string_view view() const { return bytes_; }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  // `bytes` may be a part of view().
  void assign(std::string_view bytes);
  // True if view() has moved.
  bool append(std::string_view bytes);
  // REQUIRES: they end within it.
  void overwrite(std::size_t offset, std::string_view bytes);
  void shrink_to_fit() { bytes_.shrink_to_fit(); }

  // The rest is for the store.
  [[nodiscard]] const RangeSet& since_entry() const { return since_entry_; }
  [[nodiscard]] std::span<const Range> since_image() const {
    return {since_image_.begin(), since_image_.end()};
  }
  void logged(bool image);

 private:
  void note_change(Range range);

  std::string bytes_;
  RangeSet since_entry_;
  RangeSet since_image_;
};

}  // namespace holdfast::store
