#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <vector>

#include "judge/incident.hpp"
#include "judge/wire_judge.hpp"
#include "report/sample.hpp"

namespace drill {

using Json = nlohmann::ordered_json;

struct Observations {
  const Scenario& scenario;
  const Board& board;
  const std::vector<Sample>& samples;
  Rates steady;
  const std::deque<Incident>& incidents;
  const WireFindings* wire;  // Null where the drill has no router.
};

// The JSON of docs/drill.md, as far as terminals and checkers can tell.
Json describe_run(const Observations& seen);

bool passed(const Json& result);

// Logs may hold any bytes, so those that are not UTF-8 are replaced.
std::string to_text(const Json& result);

}  // namespace drill
