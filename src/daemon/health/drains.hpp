// The services that an operator is draining. A drain outlasts the daemon, and ends with the boot.
#pragma once

#include <map>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

using Drains = std::map<std::string, double>;  // Sessions a second, by service.

std::filesystem::path drains_path(const Config& config);
// Both throw std::system_error.
Drains read_drains(const Config& config);
// A rate of zero ends the service's drain.
void change_drains(const Config& config, const Drains& changes);

}  // namespace holdfast::daemon
