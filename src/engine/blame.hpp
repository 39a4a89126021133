// The one table that says what becomes of an event which was out when a process died.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "engine/event.hpp"

namespace holdfast::engine {

// How the last process ended.
enum class Death : std::uint8_t {
  orderly,
  killed,  // From outside, which an event can cause, as by using up the memory, but seldom does.
  fault,   // By a fault signal, or because it hung.
};

enum class Treatment : std::uint8_t {
  run,
  run_alone,  // So that another death shows whether it is the cause.
  give_up,    // It is kept for a person, and never given out again.
};

// An event that is out or has failed. The host keeps these in memory that outlives the process.
struct BlameNote {
  enum class Out : std::uint8_t { no, among_others, alone };

  EventId event;  // Its kind is `none` if the note is free.
  std::uint32_t deliveries = 0;
  std::uint16_t strikes = 0;
  Out out = Out::no;
};

class Blame {
 public:
  static constexpr unsigned kKillStrikes = 1;
  static constexpr unsigned kFaultStrikes = 6;
  // From this many strikes on, an event runs alone.
  static constexpr unsigned kSuspect = 3;
  // It is set aside, unless it is an upstream's, whose link must go on. Only a death while it was
  // alone takes it this far.
  static constexpr unsigned kGuilty = 2 * kFaultStrikes;
  // A session's event is given up. A row or a record never is.
  static constexpr unsigned kHopeless = 6 * kFaultStrikes;
  // How long after a start it is set aside, which leaves time for a rollback. Each fault doubles
  // it.
  static constexpr Duration kFirstPause = std::chrono::minutes(1);

  Blame(std::span<BlameNote> notes, Death last, Time now);

  [[nodiscard]] Treatment treatment(const Event& event) const;
  // It is set aside until then.
  [[nodiscard]] Time not_before(const EventId& event) const;
  [[nodiscard]] std::size_t capacity() const { return notes_.size(); }

  // Returns how often it has been given out. REQUIRES: fewer than capacity() are out.
  unsigned give(const EventId& event, bool alone);
  // Another event has been given out beside one that was alone.
  void has_company(const EventId& event) { known_.at(event)->out = BlameNote::Out::among_others; }
  void take_back(const EventId& event) { known_.at(event)->out = BlameNote::Out::no; }
  void forget(const EventId& event);

 private:
  [[nodiscard]] unsigned strikes(const EventId& event) const;
  BlameNote& note_for(const EventId& event);

  std::span<BlameNote> notes_;
  Time started_;
  std::map<EventId, BlameNote*> known_;
  std::vector<BlameNote*> free_;
};

}  // namespace holdfast::engine
