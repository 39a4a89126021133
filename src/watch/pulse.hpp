// What a loop shows of itself to those who watch it. See journal/watchdog.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "client/crash_watch.hpp"
#include "engine/blame.hpp"

namespace holdfast::watch {

// What the loop's thread is doing.
enum class Phase : std::uint8_t {
  unwatched,    // Starting or stopping.
  sleeping,     // Waiting for events, for a fraction of a second.
  library,      // It may have to wait for the disk or the daemon.
  application,  // A callback, which must not block.
};

// It lives in shared memory, and all zeros mean that there is no loop.
struct Pulse {
  static constexpr unsigned kPhaseBits = 2;
  static constexpr unsigned kTickBits = 8;
  static Phase phase_of(std::uint64_t beat) {
    return static_cast<Phase>(beat & ((1U << kPhaseBits) - 1));
  }
  static Pulse& in(std::span<std::byte, 64> bytes) {
    return *reinterpret_cast<Pulse*>(bytes.data());
  }

  std::atomic<std::uint64_t> holder;  // Its number in the store's lease.
  std::atomic<std::uint64_t> beat;    // A count of the changes of phase, and below it the phase.
  std::atomic<std::uint32_t> limit_ms;
  std::atomic<std::int32_t> thread;
  // These two tell a successor how the loop ended.
  std::atomic<engine::Death> death;
  client::CrashSigns crash;
  // A thread that waits for nothing but the clock, and so stops only if the whole process does. It
  // writes the holder's number, since earlier releases have no such thread, and below it a count.
  std::atomic<std::int32_t> ticker;
  std::atomic<std::uint64_t> tick;
  std::atomic<std::int32_t> faulted_thread;  // Zero if none has, or if that is not known.
};
static_assert(sizeof(Pulse) <= 64);

}  // namespace holdfast::watch
