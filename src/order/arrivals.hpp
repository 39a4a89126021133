#pragma once

#include <cstdint>
#include <vector>

#include "order/time.hpp"

namespace holdfast::order {

// When one session's input reached the host. Each time is the earliest that it can have been.
//
// Input that is read soon after its socket was seen empty needs no more than that. For the rest,
// the caller asks the filter.
class Arrivals {
 public:
  static constexpr std::chrono::milliseconds kPrecision{20};

  // The socket's side, in TCP's offsets.

  // The socket had no input at that time.
  void note_empty(Time time) { unread_ = {time, 0, time}; }
  [[nodiscard]] Time unread_since() const { return unread_.since; }
  // Input has been read, from that offset on. If this is false, follow it with note_answer().
  [[nodiscard]] bool can_date(std::uint64_t offset, Time now);
  // The filter has had that input since `since`, and has all below `end`.
  void note_answer(Time since, std::uint64_t end, Time now);

  // The application's side, in its own offsets.

  // What was read, as far as `end`, has to wait.
  void keep(std::uint64_t end) { keep(end, latest_); }
  void keep(std::uint64_t end, Time time);
  void forget_through(std::uint64_t end);
  // When the input below `end` was all there. What was not kept has the time of the last read.
  [[nodiscard]] Time time_of(std::uint64_t end) const;
  // Of what is kept, or kNever.
  [[nodiscard]] Time oldest() const { return kept_.empty() ? kNever : kept_.front().time; }

 private:
  struct Unread {
    Time since;
    std::uint64_t end = 0;
    Time rest_since;  // Of the input from `end` on.
  };
  struct Mark {
    std::uint64_t end;
    Time time;
  };

  Unread unread_;
  Time latest_ = kNever;
  std::vector<Mark> kept_;
};

}  // namespace holdfast::order
