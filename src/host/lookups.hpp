#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "host/clock.hpp"

namespace holdfast::host {

struct Exchange;

// Asks the filter about the input of many lines in one call, just ahead of their reads.
//
// An answer that covers all of a read is as good as one that follows it, since the input could have
// been read at that moment. But a RST can come at any time, and our own stored output can draw one.
// So the question is put only when the first of those lines is read, after the turn's writes, and
// again in a new turn or after a delay. journal/a-waiting-session.md has the alternatives.
class Lookups {
 public:
  struct Answer {
    std::optional<WaitingInput::Status> status;
    Time at;
  };

  // The line is about to be read, and will then need an answer.
  void expect(std::uint64_t id, const Exchange& exchange);
  // Describes a session whose input has just been read as far as `read_end`.
  Answer take(const WaitingInput::Name& session, std::uint64_t read_end, bool was_expected,
              Exchange& exchange);

 private:
  void fill_batch(const WaitingInput::Name& first, const Exchange& exchange);

  std::deque<std::uint64_t> expected_;  // In the order of their reads, as a rule.
  // Each answer is taken once, and leaves with its name.
  std::vector<WaitingInput::Name> batch_;
  std::vector<std::optional<WaitingInput::Status>> answers_;
  Time asked_at_;
};

}  // namespace holdfast::host
