// Whether a terminal may still be owed an answer. See journal/drain.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "engine/event.hpp"
#include "order/time.hpp"

namespace holdfast::engine {

// Counts the messages that their own transactions have not answered, less the transactions that
// have sent to the session since.
class Requests {
 public:
  // A message that has had no answer for this long is taken to need none.
  static constexpr std::chrono::seconds kLongestWait{30};
  static constexpr std::size_t kLongestHeartbeat = 1024;

  struct Unanswered {
    bool is_passed_on = false;  // To another session, or to a due row.
    // The hash of its bytes, if it is short and has done no more than set a timer.
    std::optional<std::size_t> as_heartbeat;
  };

  // Nothing says how many a predecessor has left open.
  void inherit(bool has_output, bool may_answer_late, Time now) {
    has_output_ = has_output;
    answers_late_ = may_answer_late;
    inherited_until_ = now + kLongestWait;
  }

  void note(const Unanswered& message, Time now) {
    if (now >= open_until_) open_ = 0;
    answers_late_ |= message.is_passed_on;
    if (message.as_heartbeat && (repeats_.is_empty(now) || message.as_heartbeat == repeated_)) {
      repeated_ = *message.as_heartbeat;
      return repeats_.add(1, now);
    }
    ++open_;
    if (!has_output_ && before_output_ == kMostBeforeOutput) return;
    before_output_ += has_output_ ? 0 : 1;
    open_until_ = now + kLongestWait;
  }

  // To judge by what was passed on, the input may need so many more answers than are counted.
  void note_further(std::uint32_t count, Time now) {
    if (count > 0) further_.add(count, now);
  }

  // The session's own input has led to output. If that is how it is always answered, one answer may
  // be for several messages.
  void note_prompt_output() {
    has_output_ = true;
    if (answers_late_) return;
    open_ = repeats_.count = 0;
    inherited_until_ = order::kLongAgo;
  }

  // Anything else has. A transaction may send one answer in several parts, so it counts once.
  // But one that may have taken several messages answers the further requests in the same way as
  // they were counted.
  void note_late_output(std::uint64_t transaction, bool may_be_several, Time now) {
    if (std::exchange(last_answer_, transaction) == transaction) {
      if (may_be_several && further_.count > 0) --further_.count;
      return;
    }
    has_output_ = true;
    answers_late_ |= any_is_open(now);
    if (now >= open_until_) open_ = 0;
    if (open_ > 0) {
      --open_;
    } else if (!further_.is_empty(now)) {
      --further_.count;
    } else if (repeats_.count > 0) {
      --repeats_.count;
    }
  }

  [[nodiscard]] bool any_is_open(Time now) const {
    return (open_ > 0 && now < open_until_) || repeats_.is_open(now) || further_.is_open(now) ||
           now < inherited_until_;
  }

 private:
  // Messages that may need no answer are counted apart, and only the first starts a wait.
  struct Doubtful {
    [[nodiscard]] bool is_empty(Time now) const { return count == 0 || now >= last + kLongestWait; }
    [[nodiscard]] bool is_open(Time now) const { return count > 0 && now < until; }
    void add(std::uint32_t more, Time now) {
      if (is_empty(now)) *this = {.until = now + kLongestWait};
      count += more;
      last = now;
    }

    Time until = order::kLongAgo;
    Time last = order::kLongAgo;
    std::uint32_t count = 0;
  };

  // A session that sends more with no output at all is a one-way stream, which must end some time.
  static constexpr std::uint8_t kMostBeforeOutput = 16;

  Time open_until_ = order::kLongAgo;
  Time inherited_until_ = order::kLongAgo;
  Doubtful repeats_;  // Copies of one message.
  Doubtful further_;
  std::size_t repeated_ = 0;
  std::uint64_t last_answer_ = 0;
  std::uint32_t open_ = 0;
  std::uint8_t before_output_ = 0;
  bool has_output_ = false;
  bool answers_late_ = false;
};

}  // namespace holdfast::engine
