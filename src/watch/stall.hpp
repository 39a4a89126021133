// Which part of a loop's silence is its own fault.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include "ports/time.hpp"
#include "watch/pulse.hpp"

namespace holdfast::watch {

using ports::Duration;
using ports::Time;

// What the kernel says of a thread.
struct Sighting {
  enum class State : std::uint8_t {
    hidden,    // It is in another container, or another user's.
    runnable,  // It may still be waiting for a processor.
    asleep,
    behind,   // Asleep while another thread of its process is runnable, which may hold a lock.
    excused,  // It waits for a disk or for a lock of the kernel's, or a debugger has it.
    frozen,   // By a signal, or with its control group.
  };

  State state = State::hidden;
  Duration processor_time{};
  Duration process_time{};  // That of all threads of its process.
};

// Adds up the time for which one loop has not turned, and could have.
class Stall {
 public:
  // A watcher that was away for longer cannot know what happened meanwhile.
  static constexpr Duration kLongestGap = std::chrono::milliseconds(500);
  // One turn of the library has no bound like a callback's, so its work counts this much less.
  static constexpr int kLibraryDiscount = 5;

  // Returns the time so far. `look` gives a Sighting, and is not called for a loop that has turned
  // within the `grace`.
  template <typename Look>
  Duration observe(Time now, std::uint64_t beat, Duration grace, const Look& look) {
    const Duration gap = now - std::exchange(seen_at_, now);
    const Phase phase = Pulse::phase_of(beat);
    if (beat != std::exchange(beat_, beat) || phase == Phase::unwatched) {
      last_.reset();
      return length_ = {};
    }
    if (gap > kLongestGap) return length_;
    if (length_ + gap < grace) return length_ += gap;
    const Sighting seen = look();
    const Duration worked = last_ ? seen.processor_time - last_->processor_time : Duration();
    const Duration all_worked = last_ ? seen.process_time - last_->process_time : Duration();
    last_ = seen;
    return length_ +=
           share(phase, seen.state, gap, std::min(worked, kLongestGap), std::min(all_worked, gap));
  }

  // Whether the loop did this to itself, as opposed to being stopped from outside.
  [[nodiscard]] bool is_hang() const {
    return last_ && last_->state != Sighting::State::frozen &&
           Pulse::phase_of(beat_) != Phase::sleeping;
  }

 private:
  static Duration share(Phase phase, Sighting::State state, Duration gap, Duration worked,
                        Duration all_worked) {
    using enum Sighting::State;
    if (state == frozen) return gap;
    if (state == excused) return {};
    if (phase == Phase::library) return worked / kLibraryDiscount;
    if (state == behind) return all_worked;
    return state == runnable ? worked : gap;
  }

  Time seen_at_;
  std::uint64_t beat_ = 0;
  Duration length_{};
  std::optional<Sighting> last_;
};

}  // namespace holdfast::watch
