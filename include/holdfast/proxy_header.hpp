#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "holdfast/address.hpp"

namespace holdfast {

// The header of the PROXY protocol, version 1 or 2, with which a balancer begins a connection.
// Servers and Streams read it by themselves. A program on bare Sessions calls parse().
struct ProxyHeader {
  static constexpr std::size_t kLongest = 16 + 65'535;

  // Takes the start of the input. It never looks beyond the header's end.
  static ProxyHeader parse(std::string_view input);

  std::size_t size = 0;  // Zero unless the header is whole and sound.
  // None if the balancer speaks for itself, as in a health check, or does not know the address.
  std::optional<Address> source;
  const char* fault = nullptr;  // Set if no further input could make it a sound header.
};

}  // namespace holdfast
