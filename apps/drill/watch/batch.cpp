#include "watch/batch.hpp"

#include <cstring>

namespace drill {
namespace {

constexpr std::size_t kHeaderSize = 128;
constexpr std::size_t kEntrySize = 80;
constexpr std::size_t kPeerSize = 18;
constexpr std::uint64_t kImage = 1;
constexpr std::uint64_t kEnded = 4;
constexpr std::uint64_t kInputEnded = 8;
constexpr std::uint64_t kOutputEnded = 16;
constexpr std::uint64_t kEndHandled = 32;

template <std::size_t Size>
std::uint64_t field(std::span<const std::uint8_t> bytes, std::size_t at) {
  std::uint64_t value = 0;
  for (std::size_t i = 0; i < Size; ++i) value |= std::uint64_t{bytes[at + i]} << (8 * i);
  return value;
}

}  // namespace

void read_batch(std::span<const std::uint8_t> bytes, std::vector<Synced>& entries) {
  if (bytes.size() < kHeaderSize || std::memcmp(bytes.data(), "HFSBATCH", 8) != 0) return;
  const std::size_t end = kHeaderSize + field<4>(bytes, 56) * kEntrySize;
  if (end > bytes.size()) return;
  for (std::size_t at = kHeaderSize; at < end; at += kEntrySize) {
    const std::uint64_t flags = field<4>(bytes, at + 4);
    Synced entry{.store = field<8>(bytes, 16),
                 .session = field<8>(bytes, at + 8),
                 .input_end = field<8>(bytes, at + 16),
                 .fin = (flags & kInputEnded) != 0,
                 .ended = (flags & kEnded) != 0,
                 .may_close = (flags & kOutputEnded) != 0 && (flags & kEndHandled) != 0};
    const std::uint64_t payload = field<8>(bytes, at + 56);
    if ((flags & kImage) != 0 && payload <= bytes.size() - kPeerSize) {
      entry.peer_tail = {bytes[payload + 14], bytes[payload + 15]};
      entry.peer_port = static_cast<std::uint16_t>(field<2>(bytes, payload + 16));
    }
    entries.push_back(entry);
  }
}

}  // namespace drill
