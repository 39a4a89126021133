#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "link/delay_line.hpp"
#include "watch/channel.hpp"

namespace drill {

// Keeps the links, or one host's disk, as bad as all the faults that are in force together make
// them.
class Conditions {
 public:
  Conditions(const Scenario& scenario, DelayLine& line);
  Conditions(const Scenario& scenario, DiskState& disk);

  // Returns when the fault is over. Safe from any thread.
  void endure(const Fault& fault);
  // The same, for as long as `work` takes.
  void during(const Fault& fault, const std::function<void()>& work);

 private:
  std::function<void()> apply_;
  std::mutex mutex_;
  std::list<Fault> in_force_;
};

}  // namespace drill
