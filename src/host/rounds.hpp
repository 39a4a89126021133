#pragma once

#include <cstddef>
#include <cstdint>

#include "host/clock.hpp"

namespace holdfast::host {

// Decides when a loop gathers requests for its next batch, instead of starting one for each few.
//
// A batch costs as much processor time as about ten requests, mostly in waking cores. To wait pays
// only while a crowd of sessions speaks now and then: others will join the batch, and none of them
// is slowed down. Peers that each wait for a reply to send again would only lose throughput.
// It is told the time, and decides nothing but how long to wait. journal/rounds.md has the trials.
class Rounds {
 public:
  explicit Rounds(Clock::duration length) : length_(length) {}

  // A session goes into the next batch with so many bytes, and was last saved `quiet_for` ago.
  void note_session(Clock::duration quiet_for, std::uint64_t bytes);
  void batch_starts(Time now);
  // Others wait for the next batch, so the round ends now.
  void cut_short() { ends_ = kAtOnce; }

  // No batch starts before then, and sockets do not wake the loop.
  [[nodiscard]] Time ends() const { return ends_; }

 private:
  Clock::duration length_;
  Time ends_ = kAtOnce;
  bool has_crowd_ = false;
  int in_vain_ = 0;  // The last so many rounds have gathered nothing.

  Time counted_since_ = kAtOnce;
  std::int64_t occasional_ = 0;  // Sessions that have spoken after a pause, since then.

  // Of the next batch.
  std::size_t sessions_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace holdfast::host
