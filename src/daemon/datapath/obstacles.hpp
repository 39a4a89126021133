// What on the host keeps a service's connections from being protected.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

struct Obstacle {
  std::string service;
  const char* kind;   // "nat", "synproxy", "ipsec", "address", "user" or "records".
  std::string cause;  // Names the rule or the policy.
  bool served;        // The operator has chosen to serve those connections unprotected.
  std::string fix;
};

std::vector<Obstacle> find_obstacles(const Config& config);

// That part of it which reads `ruleset`, as nft lists it. `own` are the host's addresses.
std::vector<Obstacle> find_nat_obstacles(std::string_view ruleset, const Config& config,
                                         const std::set<Subnet>& own);

}  // namespace holdfast::daemon
