// States with made-up secrets, for tests that need no handshake.
#pragma once

#include <numeric>

#include "tls/state.hpp"
#include "tls/suite.hpp"

namespace holdfast::tls {

// One suite for each way in which records are protected.
constexpr auto kKindsOfSuite = std::to_array<std::uint16_t>(
    {0x1301, 0x1302, 0x1303, 0xc02f, 0xc030, 0xcca8, 0xc027, 0xc028, 0xc013, 0x000a});

inline State state_for(std::uint16_t suite, Role sender = Role::client) {
  State state{.suite = &Suite::of(suite), .sender = sender, .tls13 = suite >> 8 == 0x13};
  std::iota(state.secret.begin(), state.secret.end(), 1);
  return state;
}

}  // namespace holdfast::tls
