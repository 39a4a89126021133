#pragma once

#include <algorithm>
#include <optional>
#include <span>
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

  // Takes what happened from each host's own incident: the earliest start, and else the worst.
  void sum_up(std::span<const Incident> parts) {
    began = std::ranges::min_element(parts, {}, &Incident::began)->began;
    all_spliced = 0;
    for (const Incident& part : parts) {
      if (part.mark != nullptr) mark = part.mark;
      seamless |= part.seamless;
      replaced = std::max(replaced, part.replaced);
      all_spliced =
          all_spliced && part.all_spliced ? std::max(all_spliced, part.all_spliced) : std::nullopt;
      if (problem.empty()) problem = part.problem;
    }
  }

  // The drill's own doing ends the fault, however long the gateway then takes.
  [[nodiscard]] Nanos over() const {
    return mark != nullptr && mark->back != 0 ? mark->last_back() : ended;
  }
};

}  // namespace drill
