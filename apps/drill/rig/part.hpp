#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "link/channel.hpp"

namespace drill {

// What one machine does of a run. A site is the machine of one host's terminals.
struct Part {
  enum class Role : std::uint8_t { whole, host, site };

  Role role = Role::whole;
  std::uint32_t index = 0;                // The host's, in the fleet.
  std::function<Channel()> meet;          // Makes the next channel between host and site.
  std::optional<holdfast::Address> link;  // Where a site finds the shared bottleneck.
  Nanos start = 0;                        // When a host starts the scenario's clock.

  [[nodiscard]] bool is_whole() const { return role == Role::whole; }
  [[nodiscard]] bool has_hosts() const { return role != Role::site; }
  [[nodiscard]] bool has_terminals() const { return role != Role::host; }
};

}  // namespace drill
