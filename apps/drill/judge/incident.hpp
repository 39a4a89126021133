#pragma once

#include <optional>
#include <string>

#include "terminals/board.hpp"

namespace drill {

// What happened when a fault struck.
struct Incident {
  Fault fault;
  Nanos began = 0;
  Nanos ended = 0;
  const Mark* mark = nullptr;  // For a fault that interrupts the gateway.
  // Service may go on for a moment after the gateway counts as back, so the longest stall stands
  // in for the resume time.
  bool seamless = false;
  Nanos replaced = 0;  // From when only the new gateway takes connections.
  std::optional<Nanos> all_spliced;
  std::string problem;  // Fails the run, although it breaks no promise.

  // The drill's own doing ends the fault, however long the gateway then takes.
  [[nodiscard]] Nanos over() const {
    return mark != nullptr && mark->back != 0 ? mark->back.load() : ended;
  }
};

}  // namespace drill
