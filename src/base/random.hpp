#pragma once

#include <sys/random.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/check.hpp"

namespace holdfast {

inline void fill_at_random(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check(getrandom(bytes.data(), bytes.size(), 0), "draw random bytes"));
  }
}

// Never zero.
inline std::uint64_t random_id() {
  std::uint64_t id = 0;
  while (id == 0) check(getrandom(&id, sizeof id, 0), "draw a random id");
  return id;
}

}  // namespace holdfast
