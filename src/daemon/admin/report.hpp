// What the daemon says about itself. `holdfast status` and the metrics are both made from it.
#pragma once

#include "daemon/owners/owners.hpp"
#include "daemon/sessions/recoveries.hpp"
#include "daemon/sys/json.hpp"

namespace holdfast::daemon {

struct Sources {
  Datapath& datapath;
  const Owners& owners;
  History& history;
  const Recoveries& recoveries;
  Monitor& monitor;
  const std::string& self_test_problem;
  Millis started_at = now();
};

// Counts the table afresh. docs/cli.md describes the fields.
Json make_status(const Sources& sources, uid_t uid);

}  // namespace holdfast::daemon
