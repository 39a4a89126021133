// The pace at which a loop closes its sessions while the host is drained. See journal/drain.md.
#pragma once

#include <algorithm>
#include <chrono>

#include "order/time.hpp"

namespace holdfast::client {

// In each turn:
//
//   drain.set_rate(owner.drain_rate(), now);
//   // Listen only while !drain.is_on().
//   while (drain.due() <= now && (session = one that is between messages)) {
//     session.close();
//     drain.note_closed(now);
//   }
class Drain {
 public:
  using Time = order::Time;
  // A loop that has fallen behind makes up for no more than this, so that it sends no burst.
  static constexpr std::chrono::milliseconds kLongestArrears{100};

  // In sessions a second. Zero ends the drain.
  void set_rate(double rate, Time now) {
    if (rate == rate_) return;
    rate_ = rate;
    due_ = is_on() ? now : order::kNever;
  }

  [[nodiscard]] bool is_on() const { return rate_ > 0; }
  // When the next session may be closed.
  [[nodiscard]] Time due() const { return due_; }

  // REQUIRES: due() <= now, for both.
  void note_closed(Time now) {
    const std::chrono::duration<double> gap(1 / rate_);
    due_ = std::max(due_, now - kLongestArrears) + std::chrono::ceil<Time::duration>(gap);
  }
  // No session could be closed, so the loop need not look again at once.
  void note_none_ready(Time now) { due_ = now + kLongestArrears; }

 private:
  double rate_ = 0;
  Time due_ = order::kNever;
};

// Guesses whether a peer waits for an answer, from the order in which its session's input and
// output were confirmed. A switch has finished with a request long before its issuer answers.
class Question {
 public:
  // Input that has had no output for this long is taken to need none.
  static constexpr std::chrono::seconds kLongestWait{30};

  Question() = default;
  // Nothing says whether a predecessor had answered its last input.
  Question(bool has_input, order::Time now)
      : open_until_(has_input ? now + kLongestWait : order::kLongAgo) {}

  void note_input(order::Time now, bool was_ever_answered) {
    // A stream that is never answered would otherwise keep its question open for ever.
    if (was_ever_answered || open_until_ == order::kLongAgo) open_until_ = now + kLongestWait;
  }
  void note_output() { open_until_ = order::kLongAgo; }
  [[nodiscard]] bool is_open(order::Time now) const { return now < open_until_; }

 private:
  order::Time open_until_ = order::kLongAgo;
};

}  // namespace holdfast::client
