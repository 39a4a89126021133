#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <stdexcept>
#include <vector>

#include "engine/event.hpp"

namespace holdfast::engine {

struct UnfitRelease : std::runtime_error {
  using runtime_error::runtime_error;
};

// Tells a session that makes the handler throw from a release whose handler throws for everyone.
//
// A callback is on probation until as many sessions have passed it as the process loaded. Until
// then, a session for which it throws is set aside, so that a rollback still finds it, and is reset
// only once as many have passed as have thrown. Terminals and upstreams are counted apart.
class Probation {
 public:
  void note_loaded(bool upstream, std::size_t count = 1) { loaded_.at(upstream ? 1 : 0) += count; }
  // Once for each session.
  void passed(Kind kind, bool upstream) { ++tally(kind, upstream).passes; }
  // True if the session is to be set aside, and false if it is to be reset now. It is a `witness`
  // against the release if it was stored, the process is young, and no earlier one has set it
  // aside for the same.
  bool excuses(Kind kind, bool upstream, std::uint64_t session, bool witness, Time now);
  // A close is called until it succeeds, since no reset is left to end it. Returns how often it has
  // thrown.
  unsigned close_threw(std::uint64_t session) { return ++throws_of_closes_[session]; }
  void forget(std::uint64_t session) { throws_of_closes_.erase(session); }

  [[nodiscard]] std::size_t set_aside() const { return set_aside_; }
  [[nodiscard]] Time due() const { return due_; }
  // The sessions that are to be reset after all. Throws UnfitRelease instead if a callback
  // has thrown for more than a few witnesses, and for more than have passed it.
  std::vector<std::uint64_t> conclude(Time now);

 private:
  struct Tally {
    std::size_t passes = 0;
    std::size_t witnesses = 0;
    std::vector<std::uint64_t> set_aside;
    Time since;  // When the first of those was.
  };

  Tally& tally(Kind kind, bool upstream) {
    return tallies_.at((2 * static_cast<std::size_t>(kind)) + (upstream ? 1 : 0));
  }

  std::array<Tally, 2 * static_cast<std::size_t>(Kind::due)> tallies_;
  std::array<std::size_t, 2> loaded_{};
  std::map<std::uint64_t, unsigned> throws_of_closes_;
  std::size_t set_aside_ = 0;
  Time due_ = kNever;
};

}  // namespace holdfast::engine
