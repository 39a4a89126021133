#include "judge/growth.hpp"

#include <algorithm>

namespace drill {
namespace {

// `slack` covers what comes in lumps: an allocator's arenas, a worker more or fewer.
Growth compare(const std::vector<Holdings>& readings, std::int64_t Holdings::* resource,
               double factor, std::int64_t slack) {
  std::vector<std::int64_t> values(readings.size());
  std::ranges::transform(readings, values.begin(), resource);
  const std::ptrdiff_t quarter = std::ssize(values) / 4;
  std::sort(values.end() - quarter, values.end());
  Growth growth{.early = *std::max_element(values.begin() + quarter, values.begin() + 2 * quarter),
                .late = *(values.end() - 1 - quarter / 2)};
  growth.grew =
      static_cast<double>(growth.late - slack) > static_cast<double>(growth.early) * factor;
  return growth;
}

}  // namespace

std::map<std::string, Growth> find_growth(const std::vector<Holdings>& readings) {
  if (readings.size() < 8) return {};
  return {{"memory_bytes", compare(readings, &Holdings::memory_bytes, 1.2, 8 << 20)},
          {"descriptors", compare(readings, &Holdings::descriptors, 1, 32)},
          {"table_entries", compare(readings, &Holdings::table_entries, 1, 16)},
          {"disk_bytes", compare(readings, &Holdings::disk_bytes, 1.2, 8 << 20)}};
}

}  // namespace drill
