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
  // A step may block, so a suspect waits only so long to be alone, and the others for a suspect.
  // Both grow with each death, or a slow step could crash the process for ever.
  static constexpr Duration patience(unsigned deaths) {
    return std::chrono::seconds(5) * (deaths + 1);
  }

  [[nodiscard]] bool is_on() const { return stage_ != Stage::off && !is_chance_; }
  // The note of the suspect that is out with no other event.
  [[nodiscard]] std::optional<std::uint32_t> alone() const {
    return stage_ == Stage::out ? std::optional(note_) : std::nullopt;
  }
  [[nodiscard]] Time ends() const { return ends_; }

  // For a suspect while others are out.
  bool keeps_back(unsigned deaths, Time now) {
    if (ends_ == kNever) ends_ = now + patience(deaths);
    return now < ends_;
  }
  void begin(const Claim& suspect, unsigned deaths, Time now) {
    stage_ = Stage::out;
    note_ = suspect.note;
    ends_ = now + patience(deaths);
  }
  // It is alone by chance, and keeps no other back.
  void watch(const Claim& suspect) {
    stage_ = Stage::out;
    note_ = suspect.note;
    is_chance_ = true;
  }
  void end() { *this = {}; }
  void has_committed() { stage_ = is_chance_ ? Stage::off : Stage::committed; }
  void batch_has_started() {
    if (stage_ == Stage::committed) stage_ = Stage::syncing;
  }
  // The loop needs one more turn, to wake the threads.
  void batch_is_durable(Time now) {
    if (stage_ == Stage::syncing) ends_ = std::min(ends_, now + Duration(1));
  }

 private:
  enum class Stage : std::uint8_t { off, out, committed, syncing };

  Stage stage_ = Stage::off;
  std::uint32_t note_ = 0;
  Time ends_ = kNever;
  bool is_chance_ = false;
};

}  // namespace holdfast::engine
