// Each service's recent traffic, for the next daemon. A release is often rolled out with a new
// daemon, which would otherwise have nothing to hold it against.
#pragma once

#include "daemon/config/config.hpp"
#include "daemon/health/traffic.hpp"

namespace holdfast::daemon {

std::filesystem::path traffic_path(const Config& config);
// Both throw std::system_error.
TrafficByService read_traffic(const Config& config);
void save_traffic(const Config& config, const TrafficByService& traffic);

}  // namespace holdfast::daemon
