#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "judge/incident.hpp"

namespace drill {

// The end of one of the gateway's processes, other than with the whole gateway at the drill's hand.
struct Exit {
  enum class Of : std::uint8_t { worker, gateway, predecessor };

  Nanos time = 0;  // When it was noticed.
  Of of = Of::worker;
  int signal = 0;
  int status = 0;  // If there was no signal.

  static Exit from_wait_status(Nanos time, Of of, int wait_status);
  // The worker's exit that a line of the gateway's log reports, if any.
  static std::optional<Exit> from_log(Nanos time, const std::string& line);
  [[nodiscard]] std::string describe() const;
};

// Those that no fault could have caused.
std::vector<Exit> unexplained(const std::vector<Exit>& exits,
                              const std::deque<Incident>& incidents);

}  // namespace drill
