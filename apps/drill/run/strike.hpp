#pragma once

#include "judge/incident.hpp"
#include "run/rig.hpp"

namespace drill {

// What the hosts' parts in one fault share. Safe from any thread.
class Strike {
 public:
  Strike(Rig& rig, std::uint32_t hosts) : rig_(rig), hosts_(hosts) {}
  Strike(const Strike&) = delete;
  Strike& operator=(const Strike&) = delete;
  ~Strike();

  // The first host to be interrupted begins it.
  Mark& mark(Nanos time);
  // Terminals open no connection until every host is back, from this fault and from any other that
  // has asked the same.
  void hold_dials();
  void note_return();

 private:
  Rig& rig_;
  std::uint32_t hosts_;
  std::uint32_t returned_ = 0;
  bool holds_dials_ = false;
  Mark* mark_ = nullptr;
};

// One host's part in a fault.
struct Blow {
  Rig& rig;
  Host& host;
  Strike& strike;
  Incident& incident;  // The host's own.
};

}  // namespace drill
