// The IPsec policies of this network namespace.
#pragma once

#include <string>
#include <vector>

#include "base/subnet.hpp"
#include "daemon/sys/common.hpp"

namespace holdfast::daemon {

struct IpsecPolicy {
  Subnet local;
  Subnet remote;
  u16 local_port = 0;  // Zero for any.
  u16 remote_port = 0;
  std::string text;  // As `ip xfrm policy` would name it.
};

// Those that transform the host's own TCP, and belong to no xfrm or vti interface.
std::vector<IpsecPolicy> list_ipsec_policies();

}  // namespace holdfast::daemon
