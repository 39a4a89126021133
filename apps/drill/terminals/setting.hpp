#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "holdfast/address.hpp"
#include "rig/flows.hpp"
#include "terminals/board.hpp"

namespace drill {

// What the sessions of one terminal process have in common.
struct Setting {
  const Scenario& scenario;
  const TrafficClass& traffic;
  std::uint32_t class_index = 0;
  Board& board;
  std::vector<holdfast::Address> gateways;  // By host.
  std::function<std::optional<holdfast::Address>(Flow)> source;
  Flows flows;
  bool reconnect = false;  // After a loss, as terminals must without the shim.

  [[nodiscard]] ClassTally& tally() const { return board.classes.at(class_index); }
  [[nodiscard]] bool reading_paused(Nanos time) const { return time < pause_end(time); }
  [[nodiscard]] Application application() const {
    return scenario.application.value_or(Application{});
  }
  // The end of the pause in reading that covers `time`, or zero.
  [[nodiscard]] Nanos pause_end(Nanos time) const;
  // Counts requests towards the latency, if they fell due in the steady window. `answered` is
  // kNever if they never were.
  void time_requests(Nanos due, Nanos answered, std::uint32_t count = 1) const;
  // Counts a new connection's wait for its first reply towards the latest fault, if that is recent.
  void time_first_reply(std::uint32_t host, Nanos since, Nanos answered) const;
  // Counts a request towards the latest fault, if that is recent and has spared this host.
  void time_bystander(std::uint32_t host, Nanos due, Nanos answered) const;
  // Calls `record` with each of the mark's results that this host's sessions count towards.
  template <typename Record>
  void for_results(Mark& mark, std::uint32_t host, const Record& record) const {
    record(mark.classes.at(class_index));
    if (scenario.hosts > 1) record(mark.hosts.at(host));
  }
};

}  // namespace drill
