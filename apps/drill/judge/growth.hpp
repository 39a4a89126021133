#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace drill {

// What the gateway host holds at a quiet moment.
struct Holdings {
  std::int64_t memory_bytes = 0;
  std::int64_t descriptors = 0;
  std::int64_t table_entries = 0;
  std::int64_t disk_bytes = 0;
};

struct Growth {
  std::int64_t early = 0;  // The most in the second quarter, once things have warmed up.
  std::int64_t late = 0;   // The median of the last quarter.
  bool grew = false;
};

// By resource. Empty if there are too few readings to tell.
std::map<std::string, Growth> find_growth(const std::vector<Holdings>& readings);

}  // namespace drill
