#pragma once

#include <thread>

#include "first_error.hpp"
#include "run/rig.hpp"

namespace drill {

// Does a service manager's job, on a thread of its own: starts a gateway that exited by itself, and
// keeps up with its log. A daemon that exits by itself ends the run.
class Supervision {
 public:
  Supervision(Rig& rig, FirstError& error);

  // Takes a last look, and throws the run's first error, if any.
  void finish();

 private:
  void look();
  void look_at(Host& host);

  Rig& rig_;
  FirstError& error_;
  std::jthread thread_;
};

}  // namespace drill
