#pragma once

#include <chrono>
#include <cstdint>
#include <thread>

#include "client/crash_watch.hpp"
#include "engine/blame.hpp"
#include "store/lease.hpp"
#include "watch/pulse.hpp"

namespace holdfast::watch {

// A loop's signs of life, and the record of its end. Make and use it on the loop's thread.
//
// Standbys and successors read the pulse in the lease, which passes on with the store. The loop's
// own watcher reads a second one, and so also finds a loop that hangs and has been fenced.
class Vitals {
 public:
  // A loop must turn at least this often, even when it is idle.
  static constexpr std::chrono::milliseconds kLongestSleep{250};

  // Enters a phase for as long as it lives. It does nothing while the loop is unwatched.
  class During {
   public:
    During(Vitals& vitals, Phase phase) : vitals_(vitals), before_(vitals.phase()) {
      if (before_ != Phase::unwatched) vitals_.enter(phase);
    }
    During(const During&) = delete;
    During& operator=(const During&) = delete;
    ~During() { vitals_.enter(before_); }

   private:
    Vitals& vitals_;
    Phase before_;
  };

  // A limit of zero means that nobody is to replace the loop.
  Vitals(const store::Lease& lease, Pulse& own, std::chrono::milliseconds limit);
  Vitals(const Vitals&) = delete;
  Vitals& operator=(const Vitals&) = delete;
  ~Vitals();

  [[nodiscard]] engine::Death last_death() const { return last_death_; }
  [[nodiscard]] std::int32_t last_faulted_thread() const { return last_faulted_thread_; }
  [[nodiscard]] std::chrono::milliseconds longest_sleep() const { return longest_sleep_; }
  [[nodiscard]] Phase phase() const { return Pulse::phase_of(beat_); }

  void enter(Phase phase) {
    beat_ = (((beat_ >> Pulse::kPhaseBits) + 1) << Pulse::kPhaseBits) |
            static_cast<std::uint64_t>(phase);
    own_.beat.store(beat_, std::memory_order_relaxed);
    if (!lease_.fenced()) shared_.beat.store(beat_, std::memory_order_relaxed);
  }

  // For a loop that may wait inside the library, so that a standby can tell that from a freeze.
  void start_ticker();
  // What the successor is told if this is destroyed, and the process has not died first.
  void will_end_as(engine::Death death) { ending_ = death; }
  // Ends the process at once, and tells the successor that it hung.
  [[noreturn]] void die_of_hang();

 private:
  const store::Lease& lease_;
  Pulse& shared_;
  Pulse& own_;
  engine::Death last_death_;
  std::int32_t last_faulted_thread_;
  std::chrono::milliseconds longest_sleep_;
  client::CrashFlag crash_flag_;
  std::uint64_t beat_;
  engine::Death ending_ = engine::Death::blameless;
  std::jthread ticker_;
};

}  // namespace holdfast::watch
