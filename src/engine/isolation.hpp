#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "engine/event.hpp"

namespace holdfast::engine {

// Keeps other steps back while a suspect is out, and until its commit is durable. A death then
// shows whether it is the cause, and no other step's can undo its commit.
class Isolation {
 public:
  [[nodiscard]] bool is_on() const { return stage_ != Stage::off; }
  // The note of the suspect that is out with no other event.
  [[nodiscard]] std::optional<std::uint32_t> alone() const {
    return stage_ == Stage::out ? std::optional(note_) : std::nullopt;
  }
  [[nodiscard]] Time ends() const { return ends_; }

  // For a suspect while others are out.
  bool keeps_back(unsigned deaths, Time now) {
    if (ends_ == kNever) ends_ = now + kLongest * (deaths + 1);
    return now < ends_;
  }
  void begin(const Claim& suspect, unsigned deaths, Time now) {
    stage_ = Stage::out;
    note_ = suspect.note;
    ends_ = now + kLongest * (deaths + 1);
  }
  void end() { *this = {}; }
  void has_committed() { stage_ = Stage::committed; }
  void batch_has_started() {
    if (stage_ == Stage::committed) stage_ = Stage::syncing;
  }
  // The loop needs one more turn, to wake the threads.
  void batch_is_durable(Time now) {
    if (stage_ == Stage::syncing) ends_ = std::min(ends_, now + Duration(1));
  }

 private:
  // A step may block, so a suspect waits only so long to be alone, and the others for a suspect.
  // Both grow with each death, or a slow step could crash the process for ever.
  static constexpr Duration kLongest = std::chrono::seconds(5);

  enum class Stage : std::uint8_t { off, out, committed, syncing };

  Stage stage_ = Stage::off;
  std::uint32_t note_ = 0;
  Time ends_ = kNever;
};

}  // namespace holdfast::engine
