// The bytes of the input copy. protocol/copy.hpp decides which.
#pragma once

#include "filter/slots.hpp"

namespace holdfast::filter {

HOLDFAST_INLINE ChunkKey chunk_key(const Scratch& x, u64 place) {
  return {x.session_id, static_cast<u32>(place >> kChunkShift)};
}

HOLDFAST_INLINE u8* find_in_block(ChunkKey key) {
  const u64 index = kernel::bounded<0, kBlockChunks - 1>(key.number % kBlockChunks);
  key.number -= index;
  u8* block = kernel::find<u8>(&hf_blocks, key);
  if (block == nullptr) return nullptr;
  asm volatile("" : "+r"(block));  // The verifier allows no arithmetic ahead of that test.
  return block + (index * kChunkBytes);
}

HOLDFAST_INLINE u8* find_in_hashes(const ChunkKey& key) {
  u8* chunk = find_in_block(key);
  return chunk != nullptr ? chunk : kernel::find<u8>(&hf_chunks, key);
}

HOLDFAST_INLINE u8* find_chunk(const ChunkKey& key) {
  Slot* slot = find_slot(key);
  return slot != nullptr ? slot->bytes : find_in_hashes(key);
}

// Adds an element of `chunks` chunks to hf_chunks or hf_blocks. Null if the map is full.
HOLDFAST_INLINE u8* take(const Scratch& x, void* map, const ChunkKey& key, u32 chunks) {
  if (kernel::put(map, key, x.zeros, BPF_NOEXIST)) {
    count(Counter::chunks_taken, chunks);
    if (map == &hf_chunks) __sync_fetch_and_sub(&unreserved_chunks(), 1);
  }
  return kernel::find<u8>(map, key);
}

// Erases an element and frees it. False if there is none.
HOLDFAST_INLINE bool give_back(const Scratch& x, void* map, const ChunkKey& key, u32 chunks) {
  u8* bytes = kernel::find<u8>(map, key);
  if (bytes == nullptr) return false;
  erase_bytes(x, bytes, u64{chunks} * kChunkBytes);
  kernel::erase(map, key);
  count(Counter::chunks_freed, chunks);
  if (map == &hf_chunks) __sync_fetch_and_add(&unreserved_chunks(), 1);
  return true;
}

// Moves bytes between Scratch::staging and a chunk. The verifier cannot see that offset and length
// fit together, so the kernel checks that at run time.
HOLDFAST_INLINE bool exchange(Scratch& x, u8* chunk, u64 offset, u64 bytes, bool to_chunk) {
  bpf_dynptr view;
  if (kernel::call<BPF_FUNC_dynptr_from_mem>(chunk, u64{kChunkBytes}, u64{0}, &view) != 0) {
    return false;
  }
  u8* staging = x.staging;
  return (to_chunk
              ? kernel::call<BPF_FUNC_dynptr_write>(&view, offset, staging, bytes, u64{0})
              : kernel::call<BPF_FUNC_dynptr_read>(staging, bytes, &view, offset, u64{0})) == 0;
}

// The next piece of Scratch::arrival.copy that lies in one chunk.
struct Piece {
  ChunkKey key;
  u64 offset;
  u64 bytes;
  u64 left;  // Of the whole job.

  [[nodiscard]] HOLDFAST_INLINE bool could_start_block() const {
    return offset == 0 && key.number % kBlockChunks == 0;
  }
};

HOLDFAST_INLINE Piece next_piece(const Scratch& x) {
  const u64 place = x.arrival.copy.place + x.copied;
  const u64 offset = place % kChunkBytes;
  const u64 left = x.arrival.copy.length - x.copied;
  return {chunk_key(x, place), offset, min(left, kChunkBytes - offset), left};
}

// Copies the job's next bytes to `to`, and returns whether the loop is to stop.
HOLDFAST_INLINE int load_piece(Packet* packet, Scratch& x, u8* to, u64 bytes) {
  const u64 from = x.cursor + x.arrival.copy.skip + x.copied;
  if (!kernel::load(packet, from, to, bytes)) return 1;
  x.copied += static_cast<u32>(bytes);
  return x.copied == x.arrival.copy.length ? 1 : 0;
}

HOLDFAST_INLINE u8* room_in(Slot& slot, const Piece& piece) {
  slot.used = piece.offset + piece.bytes;
  return slot.bytes;
}

HOLDFAST_INLINE u8* chunk_to_fill(const Scratch& x, const Piece& piece) {
  if (piece.offset != 0) {
    Slot* slot = find_slot(piece.key);
    return slot != nullptr ? room_in(*slot, piece) : find_in_hashes(piece.key);
  }
  // If the chunk before is in a slot, no block stands for this one.
  if (!piece.could_start_block() &&
      find_slot({piece.key.session_id, piece.key.number - 1}) == nullptr) {
    if (u8* chunk = find_in_block(piece.key)) return chunk;
  }
  Slot* slot =
      is_bulk(x.arrival.copy.behind + x.arrival.copy.length) ? nullptr : take_slot(piece.key);
  if (slot != nullptr) return room_in(*slot, piece);
  const bool has_room = x.copied < x.arrival.copy.leading || unreserved_chunks() > 0;
  return has_room ? take(x, &hf_chunks, piece.key, 1) : nullptr;
}

// Copies from the payload, which is at Scratch::cursor.
HOLDFAST_LOOP(hf_copy_piece_in) {
  Scratch& x = scratch();
  const Piece piece = next_piece(x);
  const CopyJob& job = x.arrival.copy;
  const bool wants_block = is_bulk(job.behind + job.length) && piece.could_start_block();
  if (wants_block) {
    if (u8* block = take(x, &hf_blocks, piece.key, kBlockChunks)) {
      return load_piece(packet, x, block, kernel::bounded<1, kBlockBytes>(piece.left));
    }
  }
  u8* chunk = wants_block && is_bulk(job.behind + x.copied) ? nullptr : chunk_to_fill(x, piece);
  if (chunk == nullptr) {
    count(Counter::copy_full);
    return 1;
  }
  const u64 bytes = kernel::bounded<1, kChunkBytes>(piece.bytes);
  if (piece.offset == 0) return load_piece(packet, x, chunk, bytes);
  const int stop = load_piece(packet, x, x.staging, bytes);
  exchange(x, chunk, piece.offset, bytes, true);
  wipe(x.staging);
  return stop;
}

// Copies toward a fetch call's room, which is at Scratch::cursor.
HOLDFAST_LOOP(hf_copy_piece_out) {
  Scratch& x = scratch();
  const Piece piece = next_piece(x);
  u8* chunk = find_chunk(piece.key);
  if (piece.bytes == 0 || chunk == nullptr) return 1;
  const u64 bytes = kernel::bounded<1, kChunkBytes>(piece.bytes);
  const bool copied = exchange(x, chunk, piece.offset, bytes, false) &&
                      kernel::store(packet, x.cursor + x.copied, x.staging, bytes);
  wipe(x.staging);
  if (copied) x.copied += static_cast<u32>(bytes);
  return copied ? 0 : 1;
}

// Runs Scratch::arrival.copy, and leaves the bytes done in Scratch::copied.
HOLDFAST_INLINE void copy_pieces(kernel::LoopBody* copy_piece, Packet* packet, Scratch& x) {
  x.copied = 0;
  kernel::repeat(copy_piece, packet, x.arrival.copy.length / kChunkBytes + 2);
}

HOLDFAST_LOOP(hf_free_chunk) {
  Scratch& x = scratch();
  ChunkRange& range = x.arrival.freed;
  const ChunkKey key{x.session_id, range.first};
  const bool was_block = !free_slot(x, key) && !give_back(x, &hf_chunks, key, 1) &&
                         give_back(x, &hf_blocks, key, kBlockChunks);
  const u32 step = min(was_block ? kBlockChunks : 1, range.count);
  range.first += step;
  range.count -= step;
  return range.count == 0 ? 1 : 0;
}

// Frees Scratch::arrival.freed.
HOLDFAST_INLINE void free_chunks(Packet* packet, Scratch& x) {
  if (x.arrival.freed.count != 0) kernel::repeat(hf_free_chunk, packet, x.arrival.freed.count);
  x.arrival.freed.count = 0;
}

}  // namespace holdfast::filter
