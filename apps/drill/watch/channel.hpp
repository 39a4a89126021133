#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "clock.hpp"

// What the drill and the library that it preloads into the gateway share.
namespace drill {

// Names the directory that holds the files below.
inline constexpr const char* kWatchVariable = "HOLDFAST_DRILL_WATCH";
inline constexpr const char* kHeapVariable = "HOLDFAST_DRILL_HEAP_MIB";
inline constexpr const char* kSyncPipe = "/syncs";
inline constexpr const char* kDiskFile = "/disk";
inline constexpr const char* kUndoPrefix = "/undo-";

// One entry of a batch whose fdatasync has returned.
struct Synced {
  Nanos time = 0;
  std::uint64_t store = 0;
  std::uint64_t session = 0;
  std::uint64_t input_end = 0;
  std::array<std::uint8_t, 2> peer_tail{};  // The last two bytes of the peer's address.
  std::uint16_t peer_port = 0;              // Zero if the entry does not name the peer.
  bool fin = false;
  bool ended = false;
  bool may_close = false;  // The handler has had the end of the input, and the output has ended.
  std::uint8_t unused = 0;
};

// While `keeping_undo` is set, each write first appends this, and then the bytes that it replaces,
// to a file named after the written file's inode. A sync removes that file.
struct Undo {
  std::int64_t offset = 0;
  std::uint64_t length = 0;
};

// How the disk behaves. All zeros is healthy.
struct DiskState {
  std::atomic<Nanos> sync_delay;
  std::atomic<bool> stalled;
  std::atomic<bool> failing;
  std::atomic<bool> full;
  std::atomic<bool> keeping_undo;
  std::atomic<bool> powerless;            // Blocks new syncs, but not those that `stalled` holds.
  std::atomic<std::int64_t> bytes_per_s;  // Zero is unlimited.
  std::atomic<Nanos> busy_until;          // When all that has been written will be on the disk.
  std::atomic<std::int64_t> bytes_written;
};

}  // namespace drill
