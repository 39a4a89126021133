// A small payment switch. The first character of a message says what it asks for:
//
//   e  an echo       p  a payment    =  the issuer's answer    r  a record    t  a timer
//   n  a count       c  a close      k  another's close        a  an abort    !  a crash
#pragma once

#include <cstdint>
#include <list>

#include "checker.hpp"
#include "engine/engine.hpp"

namespace holdfast::simulated {

struct Crash : std::exception {
  explicit Crash(const engine::Claim& cause) : note(cause.note) {}

  std::uint32_t note;
};

// What stays the same through a schedule, or changes only between processes.
struct Habits {
  Duration longest_step{};        // Zero for a handler, which commits each event as it takes it.
  bool forwards_records = false;  // Whether the records' reader changes the store.
  bool has_bug = false;
  bool bug_throws = false;  // Otherwise it crashes. Only a handler can throw.
  Time back_end_returns;
};

class Application {
 public:
  Application(engine::Engine& engine, Checker& checker, const Habits& habits, Dice& dice)
      : engine_(engine), checker_(checker), habits_(habits), dice_(dice) {}

  // Throws Crash.
  void run();
  [[nodiscard]] Time due() const;

 private:
  struct Step {
    engine::Claim claim;
    engine::Transaction transaction;
    Commit commit;
    Time ends;
  };

  Step begin(const engine::Event& event);
  void name_message(Step& step);
  void handle(Step& step);
  void read_records(const engine::Event& event, Step& step);
  const engine::Rows::Row* get(Step& step, std::string_view key);
  void end(Step& step);

  engine::Engine& engine_;
  Checker& checker_;
  const Habits& habits_;
  Dice& dice_;
  std::list<Step> steps_;
};

}  // namespace holdfast::simulated
