#pragma once

#include <functional>
#include <list>

#include "mapping.hpp"
#include "rig/process.hpp"
#include "terminals/session.hpp"

namespace drill {

// All of a run's terminal processes. They are forked at once, so the caller must have no other
// threads yet, and they wait for connect().
class Terminals {
 public:
  // Called in each new process, to put it in its place and to say where it connects.
  using Placement = std::function<void(Setting&)>;

  Terminals(const Scenario& scenario, const Placement& place);
  // Stands in for terminals on another machine, whose counts somebody copies to the board.
  explicit Terminals(const Scenario& scenario) : scenario_(scenario) {}

  [[nodiscard]] Board& board() const { return *board_; }
  // Throws if some session cannot be opened.
  void connect();
  // Starts the scenario's clock. The steady window ends `steady_s` later at the latest.
  void start(double steady_s);
  // Has every session make a last request and close, and abandons those that take too long.
  void finish();

 private:
  void throw_if_one_failed();

  const Scenario& scenario_;
  Mapping<Board> board_ = map_shared<Board>();
  std::list<ProcessGroup> processes_;
};

}  // namespace drill
