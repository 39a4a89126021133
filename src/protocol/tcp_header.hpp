// Between a TCP header's bytes and a Segment.
#pragma once

#include "protocol/segment.hpp"

namespace holdfast::protocol {

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "swap() assumes it");

HOLDFAST_INLINE constexpr u16 swap(u16 value) { return __builtin_bswap16(value); }
HOLDFAST_INLINE constexpr u32 swap(u32 value) { return __builtin_bswap32(value); }

constexpr u32 kMinTcpBytes = 20;
constexpr u32 kMaxOptionBytes = 40;
constexpr u32 kUsualOptionBytes = 12;  // Two NOPs and the timestamps (RFC 7323 appendix A).
constexpr u32 kMaxTcpBytes = kMinTcpBytes + kMaxOptionBytes;

// In network order.
struct TcpHeader {
  u16 source;
  u16 destination;
  u32 seq;
  u32 ack;
  u8 words;  // In the high four bits.
  u8 flags;
  u16 window;
  u16 checksum;
  u16 urgent;
  // Longer than any header, so that a masked index is in bounds as far as the verifier can tell.
  u32 options[26];

  [[nodiscard]] HOLDFAST_INLINE u32 bytes() const { return (u32{words} >> 4) * 4; }
};

namespace option {

enum Kind : u8 { kEnd = 0, kNop = 1, kMss = 2, kScale = 3, kPermitSack = 4, kSack = 5, kTime = 8 };

constexpr u32 kTimeBytes = 10;
constexpr u32 kTwoNops = 0x0101;

// The first bytes of an option, as the low half of a word in network order.
HOLDFAST_INLINE constexpr u32 head(Kind kind, u32 bytes) { return u32{kind} << 8 | bytes; }

HOLDFAST_INLINE Seq read32(const u8* at) {
  return {u32{at[0]} << 24 | u32{at[1]} << 16 | u32{at[2]} << 8 | at[3]};
}

HOLDFAST_INLINE void read_one(const u8* at, u32 bytes, Segment& segment) {
  const u32 kind = at[0];
  if (kind == kTime && bytes == kTimeBytes) {
    segment.has_timestamps = true;
    segment.tsval = read32(at + 2);
    segment.tsecr = read32(at + 6);
    if (segment.has_scale && segment.permits_sack) segment.kin = Kin::other;
  } else if (kind == kSack && bytes % sizeof(SackBlock) == 2) {
    segment.sack_count = static_cast<u8>(bytes / sizeof(SackBlock));
    for (u64 i = 0; i < kMaxSackBlocks; ++i) {
      segment.sacks[i] = {read32(at + 2 + 8 * i), read32(at + 6 + 8 * i)};
    }
  } else if (kind == kMss && bytes == 4) {
    segment.mss = static_cast<u16>(at[2] << 8 | at[3]);
  } else if (kind == kScale && bytes == 3) {
    segment.has_scale = true;
    segment.scale = min(at[2], kMaxScale);
    if (segment.permits_sack) segment.kin = Kin::linux_like;
  } else if (kind == kPermitSack && bytes == 2) {
    segment.permits_sack = true;
  }
}

// Reads the option at `cursor`, and moves on. Returns false at the end of the list. Like Linux, it
// takes a bad length for the end.
HOLDFAST_INLINE bool read_next(const TcpHeader& header, u32& cursor, Segment& segment) {
  const u32 size = header.bytes() - kMinTcpBytes;
  if (cursor >= size) return false;
  const u8* at = reinterpret_cast<const u8*>(header.options) + (cursor & 63);
  const u32 bytes = at[0] == kNop ? 1 : at[1];
  if (at[0] == kEnd || (at[0] != kNop && bytes < 2) || cursor + bytes > size) return false;
  read_one(at, bytes, segment);
  cursor += bytes;
  return true;
}

}  // namespace option

// Reads the fixed fields, and the options if they are the usual ones. If it returns true, call
// option::read_next() from a cursor of zero until that returns false. Leaves `length` zero.
// REQUIRES: header.bytes() >= kMinTcpBytes.
HOLDFAST_INLINE bool decode_start(const TcpHeader& header, Segment& segment) {
  using namespace option;  // NOLINT(google-build-using-namespace)
  segment = {};
  segment.seq = {swap(header.seq)};
  segment.ack = {swap(header.ack)};
  segment.flags = header.flags;
  segment.window = swap(header.window);
  if (header.bytes() != kMinTcpBytes + kUsualOptionBytes ||
      header.options[0] != swap(kTwoNops << 16 | head(kTime, kTimeBytes))) {
    return header.bytes() != kMinTcpBytes;
  }
  segment.has_timestamps = true;
  segment.tsval = {swap(header.options[1])};
  segment.tsecr = {swap(header.options[2])};
  return false;
}

inline void decode(const TcpHeader& header, Segment& segment) {
  u32 cursor = 0;
  bool more = decode_start(header, segment);
  while (more) more = option::read_next(header, cursor, segment);
}

// Writes the segment's fields and options, and returns the bytes that the header needs. That is
// never more than the header which it was decoded from had, and the rest is padding. The ports,
// the length, the checksum and the urgent pointer are left alone.
HOLDFAST_INLINE u32 encode(const Segment& segment, TcpHeader& header) {
  using namespace option;  // NOLINT(google-build-using-namespace)
  header.seq = swap(segment.seq.raw);
  header.ack = swap(segment.ack.raw);
  header.flags = segment.flags;
  header.window = swap(segment.window);
  for (u32 i = 0; i < kMaxOptionBytes / 4; ++i) header.options[i] = 0;
  u32* next = header.options;
  const bool syn = segment.has(kSyn);
  if (syn) header.words &= 0xf0;  // The AE bit alone would ask for Accurate ECN.
  const bool permits = syn && segment.permits_sack;
  const u32 blocks = syn ? 0 : min<u32>(segment.sack_count, kMaxSackBlocks);
  const u32 sack_head = head(kSack, 2 + blocks * sizeof(SackBlock));
  if (syn && segment.mss != 0) *next++ = swap(head(kMss, 4) << 16 | segment.mss);
  if (syn && segment.has_scale)
    *next++ = swap(u32{kNop} << 24 | head(kScale, 3) << 8 | segment.scale);
  if (segment.has_timestamps && blocks != 0) {
    // Packed, because the sender may have packed them.
    *next++ = swap(head(kTime, kTimeBytes) << 16 | segment.tsval.raw >> 16);
    *next++ = swap(segment.tsval.raw << 16 | segment.tsecr.raw >> 16);
    *next++ = swap(segment.tsecr.raw << 16 | sack_head);
  } else if (segment.has_timestamps) {
    *next++ = swap((permits ? head(kPermitSack, 2) : kTwoNops) << 16 | head(kTime, kTimeBytes));
    *next++ = swap(segment.tsval.raw);
    *next++ = swap(segment.tsecr.raw);
  } else if (permits || blocks != 0) {
    *next++ = swap(kTwoNops << 16 | (permits ? head(kPermitSack, 2) : sack_head));
  }
  for (u32 i = 0; i < kMaxSackBlocks && i < blocks; ++i) {
    *next++ = swap(segment.sacks[i].left.raw);
    *next++ = swap(segment.sacks[i].right.raw);
  }
  return kMinTcpBytes + static_cast<u32>(next - header.options) * 4;
}

}  // namespace holdfast::protocol
