#pragma once

#include <algorithm>
#include <cstddef>

#include "base/descriptors.hpp"

namespace holdfast::host {

// How many sessions a worker can have. It leaves the store the descriptors that it needs.
inline std::size_t most_sockets() {
  constexpr std::size_t kSpareDescriptors = 64;
  return std::max(descriptor_limit(), 2 * kSpareDescriptors) - kSpareDescriptors;
}

}  // namespace holdfast::host
