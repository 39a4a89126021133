// The session's version record, changed by the product's own rule in control/version_rule.hpp.
#pragma once

#include "control/version_rule.hpp"
#include "store.hpp"

namespace holdfast::simulation {

struct Record {
  Ticket ticket;
  control::VersionState state;
  Position progress;
  std::uint16_t seq_bands = 0;

  static control::VersionState offered(Time now);
  // Judges a store as it was loaded. Returns why it is refused, if it is.
  protocol::Reason load(const Saved& saved);
  [[nodiscard]] std::uint64_t version_after(std::uint64_t last) const;
  // Returns false if the record has ended. A version of zero confirms only the offsets.
  bool confirm(const Saved& saved);
  void end(protocol::Reason reason) {
    if (state.ended == protocol::Reason::none) state.ended = reason;
  }
};

}  // namespace holdfast::simulation
