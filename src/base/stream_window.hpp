#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace holdfast {

enum class Dropped : std::uint8_t { left, zeroed };

// The bytes of a stream in [begin(), end()). It holds no memory once all has been dropped, and
// little more than is left once most has been. So any change may move the bytes.
class StreamWindow {
 public:
  StreamWindow() = default;
  StreamWindow(std::uint64_t begin, std::string bytes, Dropped what = Dropped::left)
      : bytes_(std::move(bytes)), end_(begin + bytes_.size()), when_dropped_(what) {}

  [[nodiscard]] std::uint64_t begin() const { return end_ - size(); }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::size_t size() const { return bytes_.size() - dropped_; }
  [[nodiscard]] std::size_t capacity() const { return bytes_.capacity(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::string_view view() const { return std::string_view(bytes_).substr(dropped_); }
  // What is held of the stream at and after `offset`. REQUIRES: offset <= end().
  [[nodiscard]] std::string_view from(std::uint64_t offset) const {
    return view().substr(std::max(offset, begin()) - begin());
  }

  void append(std::string_view bytes) {
    // Moving only when at least as much was dropped keeps the copying linear.
    if (bytes_.size() + bytes.size() > bytes_.capacity() && dropped_ >= size()) {
      const std::size_t kept = size();
      std::memcpy(bytes_.data(), &bytes_[dropped_], kept);
      wipe(kept);
      bytes_.resize(kept);
      dropped_ = 0;
    }
    bytes_.append(bytes);
    end_ += bytes.size();
  }

  // An offset past end() skips that much of the stream.
  void drop_before(std::uint64_t offset) {
    if (offset >= end_) {
      wipe(size());
      std::string().swap(bytes_);
      dropped_ = 0;
      end_ = offset;
    } else if (offset > begin()) {
      wipe(offset - begin());
      dropped_ += offset - begin();
      if (bytes_.capacity() > kSpareBytes + (kMostWaste * size())) shrink();
    }
  }

  // REQUIRES: begin() <= offset <= end().
  void truncate(std::uint64_t offset) {
    bytes_.resize(bytes_.size() - (end_ - offset));
    end_ = offset;
  }

 private:
  // Limits on memory count sizes, so these bound what they overlook. A window that drains is
  // copied for a seventh of its length in all.
  static constexpr std::size_t kMostWaste = 8;
  static constexpr std::size_t kSpareBytes = 512;

  void shrink() {
    std::string rest(view());
    wipe(size());
    bytes_.swap(rest);
    dropped_ = 0;
  }

  // The first `count` bytes that are held.
  void wipe(std::size_t count) {
    if (when_dropped_ == Dropped::zeroed) explicit_bzero(&bytes_[dropped_], count);
  }

  std::string bytes_;
  std::size_t dropped_ = 0;
  std::uint64_t end_ = 0;
  Dropped when_dropped_ = Dropped::left;
};

}  // namespace holdfast
