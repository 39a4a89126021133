#pragma once

#include <deque>
#include <exception>
#include <mutex>
#include <thread>
#include <vector>

#include "report/incident.hpp"
#include "run/rig.hpp"

namespace drill {

// Strikes with each fault on a thread of its own, so that faults may overlap. Two that need the
// same program take turns.
class Faults {
 public:
  explicit Faults(Rig& rig) : rig_(rig) {}
  Faults(const Faults&) = delete;
  Faults& operator=(const Faults&) = delete;
  ~Faults();

  void start(const Fault& fault);
  // Waits for all that have started, and throws the error of the first that failed.
  void finish();
  // Does a service manager's job: starts a gateway that exited by itself. Call it now and then.
  void supervise();

  // Valid after finish().
  [[nodiscard]] const std::deque<Incident>& incidents() const { return incidents_; }

 private:
  void strike(Incident& incident);
  void keep_error();

  Rig& rig_;
  std::deque<Incident> incidents_;
  std::mutex error_mutex_;
  std::exception_ptr error_;
  std::vector<std::jthread> threads_;
};

}  // namespace drill
