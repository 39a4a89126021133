#pragma once

#include <algorithm>
#include <cstdint>

namespace holdfast::order {

// Whether the input that a Stream's application has not consumed may hold a whole message. A
// framing says so. Without one, what the application has looked at, and left untouched until its
// turn was over, is taken to be incomplete, unless it has consumed that before a roll-back.
class Unconsumed {
 public:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  void note_look(Range input) { looked_ = input; }
  // A framing has found a message in what was last looked at.
  void note_message() { note_consumed(looked_.begin + 1); }
  // A framing has found none there.
  void note_no_message() { incomplete_ = looked_; }
  void note_consumed(std::uint64_t end) { whole_below_ = std::max(whole_below_, end); }
  void end_turn(std::uint64_t consumed) {
    if (looked_.begin == consumed) left_ = looked_;
  }

  // The application cannot take a message now, so it shows nothing by leaving one.
  void forget_looks() { looked_ = left_ = {}; }

  [[nodiscard]] bool may_have_message(Range input) const {
    return input.begin < input.end && (input.begin < whole_below_ || !was_left(input));
  }
  // Only another turn of the application's can tell.
  [[nodiscard]] bool needs_look(Range input) const {
    return may_have_message(input) && input.begin >= whole_below_;
  }

 private:
  [[nodiscard]] bool was_left(Range input) const {
    const auto covers = [&](Range it) { return it.begin == input.begin && it.end >= input.end; };
    return covers(left_) || covers(incomplete_);
  }

  Range looked_;
  Range left_;
  Range incomplete_;
  std::uint64_t whole_below_ = 0;  // A message begins at each boundary below this.
};

}  // namespace holdfast::order
