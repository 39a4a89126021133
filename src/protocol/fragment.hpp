// Which IP fragments make up one TCP segment. Only fragments that come in order are joined.
#pragma once

#include "protocol/ip_header.hpp"

namespace holdfast::protocol {

constexpr u32 kMaxJoinedBytes = 2048;  // A sender on Ethernet stays below that.
// A router sends the fragments of a packet back to back. This is enough for them at 64 kbit/s.
constexpr Millis kJoiningMs = 500;

struct Fragment {
  Ip source;
  Ip destination;
  u32 id;
  u32 offset;  // In the segment, header included.
  u32 at;      // In the packet.
  u32 length;
  bool is_last;
};

// Returns false unless the packet at `at` is a fragment of a TCP segment, with no other extension
// header. `bytes` is as for parse_ip().
template <typename Bytes>
HOLDFAST_INLINE bool parse_fragment(const Bytes& bytes, u32 at, bool v6, Fragment& fragment) {
  u32 words[kIpv4Bytes / 4];
  if (!bytes.read(at, words, sizeof words)) return false;
  u32 end = at;
  if (v6) {
    end += kIpv6Bytes + (swap(words[1]) >> 16);
    if (static_cast<u8>(swap(words[1]) >> 8) != kFragment ||
        !bytes.read(at + 8, &fragment.source, 2 * sizeof(Ip)) || is_v4(fragment.source) ||
        !bytes.read(at + kIpv6Bytes, words, 8) || swap(words[0]) >> 24 != kTcp) {
      return false;
    }
    fragment.id = words[1];
    fragment.offset = swap(words[0]) & 0xfff8;
    fragment.at = at + kIpv6Bytes + 8;
    fragment.is_last = (swap(words[0]) & 1) == 0;
  } else {
    if (static_cast<u8>(swap(words[2]) >> 16) != kTcp) return false;
    fragment.source = {{0, 0, kMappedWord, words[3]}};
    fragment.destination = {{0, 0, kMappedWord, words[4]}};
    fragment.id = swap(words[1]) >> 16;
    fragment.offset = (swap(words[1]) & 0x1fff) * 8;
    fragment.at = at + (swap(words[0]) >> 24 & 0xf) * 4;
    fragment.is_last = (swap(words[1]) & 0x2000) == 0;
    end += swap(words[0]) & 0xffff;
  }
  fragment.length = end - fragment.at;
  return fragment.at < end && end <= bytes.size();
}

// A segment of which the start has come.
struct Joining {
  u32 length;  // Zero if there is none.
  Millis began_at;
  Fragment first;

  [[nodiscard]] HOLDFAST_INLINE bool is_continued_by(const Fragment& next) const {
    u32 differences = (first.id ^ next.id) | (length ^ next.offset);
    for (u32 i = 0; i < 4; ++i) {
      differences |= (first.source.words[i] ^ next.source.words[i]) |
                     (first.destination.words[i] ^ next.destination.words[i]);
    }
    return differences == 0 && length != 0 && length + next.length <= kMaxJoinedBytes;
  }
};

}  // namespace holdfast::protocol
