#pragma once

#include <cstdint>
#include <optional>

namespace holdfast::order {

// Whether the input that a Stream's application has not consumed may hold a whole message. A
// framing says so. Without one, what the application has looked at, and left untouched until its
// turn was over, is taken to be incomplete.
class Unconsumed {
 public:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  void note_look(Range input) { looked_ = input; }
  // A framing has found a message in what was last looked at.
  void note_message() { message_at_ = looked_.begin; }
  void end_turn(std::uint64_t consumed) {
    if (looked_.begin == consumed) left_ = looked_;
  }

  [[nodiscard]] bool may_have_message(Range input) const {
    return input.begin < input.end && (message_at_ == input.begin || !was_left(input));
  }
  // Only another turn of the application's can tell.
  [[nodiscard]] bool needs_look(Range input) const {
    return may_have_message(input) && message_at_ != input.begin;
  }

 private:
  [[nodiscard]] bool was_left(Range input) const {
    return left_.begin == input.begin && left_.end >= input.end;
  }

  Range looked_;
  Range left_;
  std::optional<std::uint64_t> message_at_;
};

}  // namespace holdfast::order
