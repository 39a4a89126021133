// The bookkeeping of the input copy. The chunks are written and freed outside the session's lock,
// so a writer only ever touches chunks from Copy::end on, and whoever frees only those before it.
#pragma once

#include "protocol/session.hpp"

namespace holdfast::protocol {

constexpr u32 kChunkShift = 10;
constexpr u32 kChunkBytes = 1U << kChunkShift;
// A block stands for this many chunks, from a number that is a multiple of it. Bulk input is kept
// in blocks, because finding a place costs more than filling it.
constexpr u32 kBlockChunks = 16;
constexpr u32 kBlockBytes = kBlockChunks * kChunkBytes;
// Keeps one stalled bulk flow from taking the room of thousands of small requests.
constexpr Offset kMaxCopyBytes = Offset{4} << 20;

// `length` bytes of a segment's payload, from `skip` on, belong at `place`.
struct CopyJob {
  u64 place;  // The chunk's number times kChunkBytes, plus the position in it.
  u32 skip;
  u32 length;
  u32 behind;  // The uncommitted bytes that the copy has before them.
  // How many of them may belong to the oldest uncommitted segment. Linux wakes only at an ACK for a
  // whole segment, so these bytes may take room that is reserved for them.
  u32 leading;
};

// Whether a copy of this length is worth blocks. Once it has this much, it goes on in blocks or not
// at all, so that bulk input leaves the chunks to small requests. An ACK for the part that was
// copied is enough to wake its sender.
HOLDFAST_INLINE constexpr bool is_bulk(u32 bytes) { return bytes >= kBlockBytes / 2; }

struct ChunkRange {
  u32 first;
  u32 count;
};

HOLDFAST_INLINE u64 place_of(const Copy& copy, Offset at) {
  return (u64{copy.first} << kChunkShift) + static_cast<u64>(at - copy.begin);
}

HOLDFAST_INLINE bool covers(const Copy& copy, Offset at) {
  return copy.begin <= at && at < copy.end;
}

HOLDFAST_INLINE bool empties(const Copy& copy, Offset done) {
  return done >= copy.end && copy.busy == 0;
}

// How many chunks can go once the input before `done` is not needed. Unless that is all of them,
// they end where a block could.
HOLDFAST_INLINE u32 spare_chunks(const Copy& copy, Offset done) {
  const Offset bytes = max<Offset>(min(done, copy.end) - copy.begin, 0);
  if (empties(copy, done)) return static_cast<u32>((bytes + kChunkBytes - 1) >> kChunkShift);
  const auto whole = static_cast<u32>(bytes >> kChunkShift);
  return whole - min(whole, (copy.first + whole) % kBlockChunks);
}

// Gives up the chunks that are no longer needed, or with `everything` all of them.
HOLDFAST_INLINE ChunkRange release_chunks(Session& s, bool everything) {
  Copy& copy = s.copy;
  const Offset done = everything ? copy.end : s.in.committed;
  const bool emptied = empties(copy, done);
  const ChunkRange range{copy.first, spare_chunks(copy, done)};
  copy.first += range.count;
  copy.begin = emptied ? copy.end : copy.begin + (Offset{range.count} << kChunkShift);
  return range;
}

HOLDFAST_INLINE ChunkRange release_chunks(Session& s) {
  return release_chunks(s, s.phase == Phase::ended);
}

// The copy is one unbroken run. One that starts past the commit point gives way to a segment that
// covers it, because only an ACK for the oldest segment wakes a peer that has backed off.
// If the job has a length, call finish_copy() afterwards.
HOLDFAST_INLINE CopyJob plan_copy(Session& s, Offset start, u32 length, ChunkRange& freed) {
  Copy& copy = s.copy;
  const Offset stop = start + length;
  if (copy.busy != 0 || stop <= s.in.committed) return {};
  if (copy.begin > s.in.committed && start <= s.in.committed) freed = release_chunks(s, true);
  if (copy.begin == copy.end) {
    copy.begin = copy.end = max(start, s.in.committed);
    copy.first += (0 - copy.first) % kBlockChunks;
  }
  const Offset kept = stop - max(copy.begin, s.in.committed);
  if (start > copy.end || stop <= copy.end || kept > kMaxCopyBytes) return {};
  copy.busy = 1;
  const Offset added = stop - copy.end;
  const Offset behind = max<Offset>(kept - added, 0);
  const Offset leading = max<Offset>(max<Offset>(s.facts.agreed.peer_mss, 536) - behind, 0);
  return {place_of(copy, copy.end), static_cast<u32>(copy.end - start), static_cast<u32>(added),
          static_cast<u32>(behind), static_cast<u32>(leading)};
}

HOLDFAST_INLINE void finish_copy(Session& s, u32 written) {
  s.copy.end += written;
  s.copy.busy = 0;
}

// Whether its peer may be backed off for want of an ACK that only the copy can earn.
HOLDFAST_INLINE bool is_worth_listing(const Session& s) {
  return is_held(s) && s.copy.end > max(s.copy.begin, s.in.committed);
}

}  // namespace holdfast::protocol
