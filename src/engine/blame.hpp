// The one table that says what becomes of an event which was out when a process died.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "engine/event.hpp"

namespace holdfast::engine {

// How the last process ended.
enum class Death : std::uint8_t {
  blameless,  // There was none, or it was fenced, or its store failed.
  orderly,    // It was told to stop, which is also how an exception that nobody catches looks.
  killed,     // From outside, which an event can cause, as by using up the memory, but seldom does.
  fault,      // By a fault signal, or because it hung.
};

enum class Treatment : std::uint8_t {
  run,
  run_watched,   // The same, but a death convicts it if no other event happens to be out.
  run_in_group,  // With only some of the other suspects. See Halves.
  run_alone,     // So that another death shows whether it is the cause.
  put_off,       // For a moment, so that the others are served before it is alone.
  set_aside,
  give_up,  // It is kept for a person, and never given out again.
};

// An event that is out or has failed. The host keeps these in memory that outlives the process, and
// that is all zeros at first and after a reboot.
struct BlameNote {
  enum class State : std::uint8_t {
    unused,  // So are all that follow it.
    free,
    waiting,
    left,  // Its thread rolled it back, and has not come for another.
    among_others,
    alone,
  };

  EventId event;
  Time earliest;  // As in Event.
  std::uint32_t deliveries = 0;
  std::uint8_t strikes = 0;
  State state = State::unused;
  bool threw = false;     // The last death that counted against it was orderly.
  bool last_try = false;  // Since then, another subject's event of its kind has succeeded.
};

// What else is known of the note with the same index. The host keeps these apart from the notes,
// whose layout earlier releases share. Such a release leaves them as they were.
struct BlameTrace {
  static constexpr std::uint16_t kAnyCompany = UINT16_MAX;

  std::int32_t thread = 0;      // The last that has used it while it was out. The host writes this.
  std::uint32_t discarded = 0;  // Its discard_mark(), once an operator has asked for that.
  // As a suspect, it is out in a group of at most so many. Zero means with no other event at all.
  std::uint16_t company = 0;
  std::uint8_t excuses = 0;  // Faults that it was out for, and that pointed at another event.
  bool is_singled_out : 1 = false;  // A death has pointed at this one.
  bool is_aside : 1 = false;        // In this process, which it may also be for being rolled back.
  std::uint8_t helpers_lost : 6 = 0;  // See Blame::lose_helper().
};

// A flag would stay set if an earlier release gave the note to another event.
constexpr std::uint32_t discard_mark(const EventId& event) { return event.name() >> 32 | 1; }

// When a suspect's deaths were. The host keeps these like the notes, but apart from them, because
// release 0.5.0 shares the notes and knows of no times.
struct BlameHistory {
  EventId event;
  Time earliest;   // As in its note, which tells it from the same event in another boot.
  Time guilty_at;  // When its strikes reached Blame::kGuilty.
  Time died_at;    // The last death that counted against it.
  std::uint16_t deaths = 0;
  std::uint16_t wrong_tries = 0;    // Last tries, as in its note, that have ended the process.
  std::uint8_t strikes = 0;         // It is void unless the event's note has the same.
  std::uint8_t hopeful_starts = 0;  // Those that have seemed mended, since it was found guilty.
  bool has_relapsed = false;        // It was already a suspect at the last death.
  bool was_cause = false;           // Of the last death, beyond doubt.
};

// What one process leaves for the next.
struct BlameMemory {
  std::span<BlameNote> notes;
  std::span<BlameTrace> traces;  // As many as there are notes.
  // A suspect for which these have no room begins its time again at each start.
  std::span<BlameHistory> histories;
};

// journal/finding-the-deadly-step.md has the reasons.
class Blame {
 public:
  static constexpr unsigned kKillStrikes = 1;
  static constexpr unsigned kFaultStrikes = 6;
  // From this many strikes on, an event is kept to the company that its trace gives.
  static constexpr unsigned kSuspect = kFaultStrikes;
  // It is set aside, unless it is an upstream's input, whose link must go on. Only a death while it
  // was alone takes it this far.
  static constexpr unsigned kGuilty = 2 * kFaultStrikes;
  // It is set aside for this long, plus as long as it has been guilty. So the pauses double.
  static constexpr Duration kFirstPause = std::chrono::minutes(1);
  // A sign that it may succeed now ends the pause. After a wrong one, this much of it remains,
  // which doubles. A sign does nothing else, so a wrong one costs a few deaths and no session.
  static constexpr Duration kShortestPause = std::chrono::milliseconds(250);
  // Only a death after it has been guilty for this long resets its session. A close, a row or a
  // record is never given up.
  static constexpr Duration kTimeForRollback = std::chrono::minutes(15);
  // After a second death, a suspect that keeps coming back is alone for this long in all, which
  // doubles with each further death.
  static constexpr Duration kTimeAlone = std::chrono::milliseconds(250);
  // The thread that faults may only be the victim of another step, so its word has a limit.
  static constexpr unsigned kMostExcuses = 16;
  static constexpr unsigned kMostHelpersLost = 63;

  // `faulted_thread` is as in BlameTrace, or zero if it is not known.
  Blame(BlameMemory memory, Death last, Time now, bool may_be_mended = false,
        std::int32_t faulted_thread = 0);

  // An upstream's message that `blocks_alone` is given up for exceptions even without evidence.
  // One that `has_moved` here from another store looks like a row's, and counts as a session's.
  [[nodiscard]] Treatment treatment(const EventId& event, bool from_upstream,
                                    bool blocks_alone = false, bool has_moved = false) const;
  [[nodiscard]] unsigned strikes(const EventId& event) const;
  [[nodiscard]] unsigned company(const EventId& event) const {
    return traces_[known_.at(event).note].company;
  }
  // The size of a group that begins with this suspect.
  [[nodiscard]] std::size_t places(const EventId& event) const;
  void put_off(const EventId& event) { known_.at(event).has_just_faulted = false; }
  // Returns until when. After that it is run alone.
  Time set_aside(const EventId& event);
  void note_aside(const EventId& event);
  // Marks the suspects and those set aside that have these names, and gives them.
  std::vector<EventId> discard(const std::vector<std::uint64_t>& names);
  [[nodiscard]] bool is_discarded(const EventId& event) const;
  // An exception may come from a failure that hits every event, such as a database's. So such an
  // event is given up only if it fails again just after another has succeeded.
  [[nodiscard]] bool awaits_evidence(const EventId& event) const;
  // Returns when.
  Time allow_last_try(const EventId& event);
  [[nodiscard]] unsigned deaths(const EventId& event) const { return known_.at(event).past.deaths; }

  [[nodiscard]] bool can_give(const EventId& event) const;
  // Fills in its note and its deliveries, and lowers its `earliest` to that of its first.
  void give(Event& event, bool alone);
  // Another event has been given out beside one that was alone.
  void has_company(std::uint32_t note) { notes_[note].state = BlameNote::State::among_others; }
  // Returns how often this process has had it back.
  unsigned take_back(const Claim& claim, bool left, Duration out_for = {});
  void thread_went_on(const EventId& event);
  // Takes back an event with which another process has died or hung. Only the first such helper
  // may have had other events too. `successes` counts those of events that run the same code.
  struct Loss {
    unsigned failures = 0;  // With no other event.
    std::chrono::seconds pause{};
    bool others_succeed = false;  // Since its last loss.
  };
  Loss lose_helper(const Claim& claim, std::uint64_t successes);
  // Its note is free at once, or once the next batch is durable.
  void forget(const Claim& claim);
  void forget_when_durable(const Claim& claim);
  [[nodiscard]] bool has_commits() const { return !committed_.empty() || !syncing_.empty(); }
  void batch_has_started() { syncing_.swap(committed_); }
  void batch_is_durable();
  // The same, but the note keeps its strikes until then, in case a crash brings the event back.
  void give_up(const EventId& event);
  // The subject is gone.
  void forget(Subject subject);
  // Those that no event has claimed, because it was done after all.
  void forget_inherited();
  // The number of the last record that a deadly call of the reader began with.
  [[nodiscard]] std::optional<std::uint64_t> suspect_record() const;

 private:
  struct Known {
    std::uint32_t note = 0;
    bool has_just_faulted = false;
    unsigned returns = 0;
    std::uint64_t successes_seen = 0;
    Duration tried_for{};
    bool has_waited = false;
    BlameHistory past;
  };

  void free_the_other_suspects();
  void save(std::span<BlameHistory> histories) const;
  [[nodiscard]] Time next_try(const BlameHistory& past) const;
  void release(std::uint32_t note);

  std::span<BlameNote> notes_;
  std::span<BlameTrace> traces_;
  std::uint32_t used_ = 0;
  Time started_;
  bool was_stopped_;    // By an operator, as no event can bring that about.
  bool may_be_mended_;  // The program seems new, or an operator seems to have restarted it.
  std::map<EventId, Known> known_;  // Those that were inherited, or have been taken back.
  std::vector<std::uint32_t> free_;
  std::vector<std::uint32_t> committed_;
  std::vector<std::uint32_t> syncing_;
};

}  // namespace holdfast::engine
