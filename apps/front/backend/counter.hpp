// Where a back end takes its steps and hands in those that are finished.
//
// Each call of the library waits for its loop's lock, which a recovery holds for up to 0.1 s at a
// time. So the back end goes there seldom, and meanwhile sends another thread. See
// journal/back-ends.md.
#pragma once

#include <array>
#include <future>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "backend/wires.hpp"
#include "holdfast/steps.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::front {

class Counter {
 public:
  // What a step does to its own terminal. The output is kept for the operator if that has gone.
  struct Ending {
    std::string output;
    bool hangs_up = false;
  };

  struct Fetched {
    Step step;
    std::optional<Address> peer;  // Only if they were asked for.
    Time arrived;                 // Never too late, since that could take it out of doubt.
  };

  Counter(Steps& steps, bool fetches_peers);

  [[nodiscard]] Steps& steps() const { return steps_; }
  void commit_soon(Step step, Ending ending);
  void commit_soon(Step step) { commit_soon(std::move(step), {}); }
  [[nodiscard]] bool has_finished() const { return !finished_.steps.empty(); }
  // On its return, all that was finished is committed.
  void commit_finished();

  // The library's descriptor has had an edge. It has the next only once the steps have run out.
  void note_ring() { may_have_steps_ = true; }
  [[nodiscard]] bool may_have_steps() const { return may_have_steps_; }

  // Commits what is finished, and fetches up to `room` steps. If the library has been slow, it
  // returns at once, and bell() has an edge when that is done. Call collect() before the next.
  void visit(std::size_t room);
  [[nodiscard]] int bell() const { return bell_.get(); }
  [[nodiscard]] bool is_away() const { return errand_.valid(); }
  // The steps that have been fetched, which the caller takes out. Throws what Steps::next() has.
  std::span<Fetched> collect();

 private:
  static constexpr std::size_t kMostInAVisit = 1024;

  struct Finished {
    std::vector<Step> steps;
    std::vector<Ending> endings;  // One for each.
  };

  void commit(Finished& finished);
  void exchange();
  void fetch();

  Steps& steps_;
  const bool fetches_peers_;
  const UniqueFd bell_;
  Finished finished_;
  bool may_have_steps_ = true;

  // These are the errand's until it is done.
  Finished handed_in_;
  std::array<Step, kMostInAVisit> taken_;
  std::array<Fetched, kMostInAVisit> fetched_;
  Time slow_until_;
  std::size_t room_ = 0;
  std::size_t count_ = 0;
  std::future<void> errand_;
  std::jthread thread_;
};

// Keeps those bytes in a row for the operator, as a part of the step's commit. `what` is the first
// word of the row's name.
void keep(Step& step, std::string_view what, std::string_view bytes);

}  // namespace holdfast::front
