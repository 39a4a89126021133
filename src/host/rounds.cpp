#include "host/rounds.hpp"

#include <utility>

namespace holdfast::host {
namespace {

// A session that pauses for so many rounds loses at most 5% of its rate by waiting for one.
constexpr int kRoundsInAPause = 20;
// A round must bring so many sessions together to be worth its delay.
constexpr int kLeastSessions = 2;
// So many in a row that fail to do so are no chance, even in a thin crowd.
constexpr int kMostInVain = 3;
// A batch of this size has paid for itself, and a stream's window may be what limits it.
constexpr std::uint64_t kLargeBatch = std::uint64_t{512} << 10;

}  // namespace

void Rounds::note_session(Clock::duration quiet_for, std::uint64_t bytes) {
  ++sessions_;
  bytes_ += bytes;
  if (quiet_for >= kRoundsInAPause * length_) ++occasional_;
}

void Rounds::batch_starts(Time now) {
  const Clock::duration counted_for = now - counted_since_;
  if (counted_for >= kRoundsInAPause * length_) {
    has_crowd_ = std::exchange(occasional_, 0) * length_ >= kLeastSessions * counted_for;
    counted_since_ = now;
  }
  // One client that goes through its sessions in turn looks like a crowd, until it is made to wait.
  const bool has_waited = ends_ != kAtOnce;
  const bool was_in_vain = std::exchange(sessions_, 0) < kLeastSessions && has_waited;
  in_vain_ = was_in_vain ? in_vain_ + 1 : 0;
  if (in_vain_ >= kMostInVain) has_crowd_ = false;
  const bool is_large = std::exchange(bytes_, 0) >= kLargeBatch;
  ends_ = has_crowd_ && !is_large ? now + length_ : kAtOnce;
}

}  // namespace holdfast::host
