#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "client/stream_core.hpp"

namespace holdfast::host {

// The one buffer that a shard reads into. Input that is consumed before the next read, of any
// session, is never copied out of it.
class ReadBuffer {
 public:
  std::span<char> lend(client::StreamCore& core, std::size_t most) {
    take_back();
    borrower_ = &core;
    return std::span(bytes_).first(std::min(most, bytes_.size()));
  }

  // The borrower's SavedSession lacks the last read until this is called.
  void take_back() {
    if (borrower_ != nullptr) std::exchange(borrower_, nullptr)->keep_input();
  }

  void forget(const client::StreamCore& core) noexcept {
    if (borrower_ == &core) borrower_ = nullptr;
  }

 private:
  std::vector<char> bytes_ = std::vector<char>(std::size_t{256} << 10);
  client::StreamCore* borrower_ = nullptr;
};

}  // namespace holdfast::host
