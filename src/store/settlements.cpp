#include "store/settlements.hpp"

#include <fcntl.h>

#include <charconv>

#include "base/check.hpp"
#include "store/lease.hpp"

namespace holdfast::store {
namespace {

constexpr std::string_view kPrefix = "settle-";

std::string name_of(std::uint64_t row) { return fmt::format("{}{:016x}", kPrefix, row); }

}  // namespace

void request_settlement(const std::filesystem::path& path, std::uint64_t row) {
  const UniqueFd directory = open_directory(path);
  open_file(directory.get(), name_of(row), O_WRONLY | O_CREAT | O_NOFOLLOW);
  check(fsync(directory.get()), "sync the store's directory");
  // A lease that root had made would shut the server out.
  if (Lease::has_had_holder(path)) Lease::Watch(path).note_settlement();
}

std::vector<std::uint64_t> requested_settlements(int directory) {
  std::vector<std::uint64_t> rows;
  for (const std::string& name : list_directory(directory)) {
    if (!name.starts_with(kPrefix)) continue;
    std::uint64_t row = 0;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), row, 16);
    if (name == name_of(row)) rows.push_back(row);
  }
  return rows;
}

void remove_settlement(int directory, std::uint64_t row) {
  unlinkat(directory, name_of(row).c_str(), 0);  // One that stays names no row, and does no harm.
}

}  // namespace holdfast::store
