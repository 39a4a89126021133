#pragma once

#include <cstdint>
#include <vector>

#include "client/marks.hpp"
#include "control/messages.hpp"

namespace holdfast::client {

// What the daemon said when it last let the owner in.
struct Terms {
  std::uint64_t number;  // Counts the welcomes, from one.
  control::Welcome welcome;
  std::vector<control::Upstream> upstreams;
  MarkFolder marks;
};

}  // namespace holdfast::client
