#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <stdexcept>

#include "link/delay_line.hpp"

namespace drill {

// A line for each segment, from which one session's history can be picked out with grep.
class SegmentLog {
 public:
  SegmentLog(const Scenario& scenario, const std::filesystem::path& file)
      : scenario_(scenario), out_(file) {
    if (!out_) throw std::runtime_error("cannot write to " + file.string());
    out_.exceptions(std::ios::badbit);
  }

  void add(const Sighting& sighting, Nanos start) {
    std::string flags;
    for (const auto& [flag, letter] : {std::pair(kSyn, 'S'), {kFin, 'F'}, {kRst, 'R'}}) {
      if ((sighting.segment.flags & flag) != 0) flags += letter;
    }
    const Segment& segment = sighting.segment;
    out_ << fmt::format(
        "{:.4f} {} {} {} {} {} {} {}\n", start == 0 ? 0 : to_seconds(sighting.time - start),
        name_of(sighting.flow, scenario_), sighting.from_gateway ? '<' : '>',
        flags.empty() ? "." : flags, segment.seq, segment.ack, segment.window, segment.length);
  }

 private:
  const Scenario& scenario_;
  std::ofstream out_;
};

}  // namespace drill
