#include "host/roster.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <stdexcept>
#include <string>

#include "base/check.hpp"
#include "engine/homes.hpp"

namespace holdfast::host {
namespace {

std::filesystem::path link_of(const Seat& seat) {
  return seat.gateway / fmt::format("store-of-{}", seat.worker);
}

// Gives the first value that any worker has proposed for that link.
std::string agree(const std::filesystem::path& link, const std::string& value) {
  if (symlink(value.c_str(), link.c_str()) != 0 && errno != EEXIST) {
    check(-1, "write in the gateway's directory");
  }
  return read_symlink(link);
}

}  // namespace

void require_workers(const std::filesystem::path& gateway, std::size_t workers) {
  std::error_code absent;
  const std::string agreed = read_symlink(gateway / "workers", absent);
  if (absent || agreed == std::to_string(workers)) return;
  throw std::runtime_error(fmt::format(
      "the gateway has {} workers, and not {}. Their number cannot change", agreed, workers));
}

void take_seat(const Seat& seat, std::size_t workers, std::uint64_t store, bool replace) {
  agree(seat.gateway / "workers", std::to_string(workers));
  require_workers(seat.gateway, workers);
  const std::string id = fmt::format("{:016x}", store);
  if (replace) remove(link_of(seat));
  if (agree(link_of(seat), id) == id) return;
  throw std::runtime_error(
      fmt::format("the gateway has another store for worker {}. Put that store back, or start "
                  "once with accept_loss (--accept-loss)",
                  seat.worker));
}

std::map<unsigned, std::uint64_t> seated_stores(const std::filesystem::path& gateway) {
  std::map<unsigned, std::uint64_t> stores;
  for (unsigned worker = 0; worker < engine::Homes::kMostWorkers; ++worker) {
    std::error_code absent;
    const std::string text = read_symlink(link_of({gateway, worker}), absent);
    if (!absent) std::from_chars(text.data(), text.data() + text.size(), stores[worker], 16);
  }
  return stores;
}

}  // namespace holdfast::host
