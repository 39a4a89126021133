// One store's events and transactions. It makes no system call, has no thread and reads no clock.
// journal/engine.md has the design, and says what it lacks before it can replace src/server.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "engine/blame.hpp"
#include "engine/sessions.hpp"
#include "engine/transaction.hpp"

namespace holdfast::engine {

// The host's loop is:
//
//   engine.receive(now);
//   while (auto event = engine.take(now)) ...    // And commit(), at once or after later turns.
//   engine.save(now);
//   // Sleep until due(), or until the wire, the journal or a step has news.
//
// So a handler's callback is a step that is committed before the next is taken.
class Engine {
 public:
  struct Start {
    ports::Loaded loaded;
    std::span<BlameNote> notes;  // As many events may be out at a time.
    Death last_death = Death::orderly;
    Time now;
  };

  Engine(Options options, ports::Wire& wire, ports::Journal& journal, Start start);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  // Releases what has become durable, and takes in what the wire has.
  void receive(Time now);
  // Starts a batch, if one is due.
  void save(Time now);
  [[nodiscard]] Time due() const;

  // The event is out until it is committed or rolled back.
  std::optional<Event> take(Time now);
  // False if nothing takes effect, because another transaction has changed what this one relies on:
  // a row, the timer or row that is due, or the state of the event's session if this one sets it.
  // The event then comes again if it still exists.
  bool commit(const EventId& event, const Transaction& transaction, Time now);
  // It comes again, after a pause that doubles from 2 ms to 1 s.
  void roll_back(const EventId& event, Time now);

  [[nodiscard]] const Rows& rows() const { return rows_; }
  [[nodiscard]] bool can_send(std::uint64_t session) const;

 private:
  // A step may block, so a suspect waits only so long to be alone, and the others for a suspect.
  // Theirs grows with each delivery, or a slow step could crash the process for ever.
  static constexpr Duration kLongestIsolation = std::chrono::seconds(5);

  struct Out {
    unsigned deliveries;
    std::uint64_t state_changes;
  };

  [[nodiscard]] Slot* slot_of(Subject subject) const;
  [[nodiscard]] Time next_expiry() const;
  void expire_deadlines(Time now);
  std::optional<Event> next_of(Subject subject);
  bool must_wait(bool alone, Time now);
  void set_aside(Subject subject, Time until);
  void give_up(const Event& event);
  void give(Event& event, bool alone, Time now);
  Out come_back(const EventId& event);
  void take_back(const EventId& event);

  [[nodiscard]] bool conflicts(const EventId& event, const Out& out,
                               const Transaction& transaction) const;
  void apply(const Transaction& transaction, const Transaction::Entry& entry, Time now);

  Options options_;
  ports::Journal& journal_;
  Blame blame_;
  order::InputHorizon horizon_;
  Deadlines deadlines_;
  Rows rows_;
  Turns turns_;
  Sessions sessions_;

  std::map<EventId, Out> out_;
  std::vector<Slot*> applied_to_;  // By the transaction in hand.
  std::optional<EventId> alone_;   // The suspect that is out, while no other event is.
  Time isolation_ends_ = kNever;   // Set while a suspect waits to be alone, or is.
  Time batch_started_ = kNever;    // Of the one in flight.
  Time received_;                  // All input from before this time has been read.
};

}  // namespace holdfast::engine
