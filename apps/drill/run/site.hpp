#pragma once

#include "run/rig.hpp"

namespace drill {

// What a host tells its site at the end: its own result, and what became of each fault.
Json hosts_report(const Rig& rig, const std::deque<Incident>& incidents, Json result);

// Plays one host's terminals, while that host plays the faults, and returns the result of both.
Json play_site(Rig& rig);

}  // namespace drill
