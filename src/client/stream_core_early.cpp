// A StreamCore that is served through the filter. See early_calls.hpp.
#include <cerrno>
#include <cstring>
#include <utility>

#include "client/stream_core.hpp"

namespace holdfast::client {

void StreamCore::begin_early(Early early, std::uint64_t sent) {
  early_ = std::make_unique<Early>(std::move(early));
  read_ = durable_.cut.input;
  committed_ = {read_, false};
  written_ = sent;
}

void StreamCore::end_early() {
  if (!early_) return;
  explicit_bzero(early_->fed.data(), early_->fed.size());
  early_.reset();
  reading_ = Reading::drained;
}

void StreamCore::feed(std::string_view bytes) {
  if (bytes.empty()) return;
  std::string& fed = early_->fed;
  std::string joined;  // Growing in place would leave card data on the heap.
  joined.reserve(fed.size() + bytes.size());
  joined.append(fed).append(bytes);
  explicit_bzero(fed.data(), fed.size());
  fed.swap(joined);
  explicit_bzero(joined.data(), joined.capacity());
  reading_ = Reading::carried;
}

ssize_t StreamCore::read_fed(std::span<char> buffer) {
  std::string& fed = early_->fed;
  const std::size_t count = fed.copy(buffer.data(), buffer.size());
  const std::size_t left = fed.size() - count;
  std::memmove(fed.data(), fed.data() + count, left);
  explicit_bzero(fed.data() + left, count);
  fed.resize(left);
  if (left == 0) reading_ = Reading::drained;
  return count != 0 ? static_cast<ssize_t>(count) : -EAGAIN;
}

void StreamCore::note_replied(std::uint64_t committed, std::uint64_t sent) {
  if (!early_) return;
  committed_.first = committed;
  written_ = sent;
}

void StreamCore::note_acknowledged(std::uint64_t offset) {
  if (!early_) return;
  early_->acknowledged = std::min(offset, written_);
  drop_output_before(early_->acknowledged);
}

}  // namespace holdfast::client
