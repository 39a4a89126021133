#pragma once

#include <algorithm>

#include "order/time.hpp"

namespace holdfast::order {

// When the oldest input was written that one session has yet to handle. Input that waited with its
// sender looks new when it arrives, so a date that the wire has given stands until all that came
// while the wire gave it is handled.
class LateInput {
 public:
  // All that waits, and all that comes before the next answer, may be as old as this.
  void date_back(Time since) {
    next_ = std::min(next_, since);
    if (since > since_ || since == kNever) return;
    since_ = since;
    until_ = next_ = kNever;
  }

  // At `now`, no input from before `unread` was yet to be read. `unhandled` is the oldest arrival
  // among the input that has been read.
  void note_answer(Time unread, Time unhandled, Time now) {
    if (unread <= since_) return date_back(unread);
    until_ = std::min(until_, now);
    next_ = std::min(next_, unread);
    const Time oldest = std::min(unread, unhandled);
    if (oldest <= until_) return;
    since_ = oldest == kNever ? kNever : next_;
    until_ = since_ < unread ? now : kNever;
    next_ = since_ < unread ? unread : kNever;
  }

  [[nodiscard]] Time since() const { return since_; }

 private:
  Time since_ = kNever;
  Time until_ = kNever;  // What had come by then dates from since_,
  Time next_ = kNever;   // and the rest from this.
};

}  // namespace holdfast::order
