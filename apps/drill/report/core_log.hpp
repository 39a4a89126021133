#pragma once

#include <thread>

#include "report/results.hpp"
#include "rig/cores.hpp"

namespace drill {

// Notes ten times a second what the gateway's cores and the rig's have been doing.
class CoreLog {
 public:
  CoreLog(Nanos start, const CorePlan& cores);

  // The results' `cores`.
  Json finish();

 private:
  void add(const char* name, const Cores& cores);

  Nanos start_;
  Json log_;
  std::jthread thread_;
};

}  // namespace drill
