#pragma once

#include <deque>
#include <mutex>

#include "first_error.hpp"
#include "judge/wire_judge.hpp"
#include "link/delay_line.hpp"
#include "run/host.hpp"
#include "run/liaison.hpp"
#include "terminals/terminals.hpp"

namespace drill {

// Everything that one run sets up, in the order in which it must be made.
struct Rig {
  Rig(const Scenario& plan, const System& tested, const Part& own, CorePlan divided,
      const std::filesystem::path& directory, const std::filesystem::path& segment_log,
      FirstError& error);

  // Starts the scenario's clock.
  void start_traffic();
  // Returns when every session has closed or been abandoned, and all its packets are judged.
  void end_traffic();

  // Calls `work` for the first `count` hosts at once, and returns when all are done.
  void on_hosts(std::uint32_t count, FirstError& error, const std::function<void(Host&)>& work);

  const Scenario& scenario;
  const System& system;
  const Part& part;
  CorePlan cores;
  Network network;
  Terminals terminals;  // Forks, so it comes before anything that has threads.
  Board& board;
  std::unique_ptr<Liaison> liaison;  // Null if the whole run is on this machine.
  DelayLine line;
  Conditions links;
  std::deque<Host> hosts;
  WireJudge judge;
  std::jthread upstream;
  std::mutex strikes_mutex;  // Different hosts may be in different faults at once.
  int strikes_that_hold_dials = 0;
};

}  // namespace drill
