#pragma once

#include <deque>
#include <thread>
#include <vector>

#include "first_error.hpp"
#include "judge/incident.hpp"
#include "run/rig.hpp"

namespace drill {

// Strikes with each fault on a thread of its own, so that faults may overlap. Two that need the
// same program take turns.
class Faults {
 public:
  Faults(Rig& rig, FirstError& error) : rig_(rig), error_(error) {}
  Faults(const Faults&) = delete;
  Faults& operator=(const Faults&) = delete;
  ~Faults();

  void start(const Fault& fault);
  // Waits for all that have started, and throws the run's first error, if any.
  void finish();

  // Valid after finish().
  [[nodiscard]] const std::deque<Incident>& incidents() const { return incidents_; }

 private:
  void strike(Incident& incident);

  Rig& rig_;
  FirstError& error_;
  std::deque<Incident> incidents_;
  std::vector<std::jthread> threads_;
};

}  // namespace drill
