#include "server/store_family.hpp"

#include <algorithm>
#include <ranges>

#include "base/random.hpp"
#include "server/lineage.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"

namespace holdfast::server {
namespace {

constexpr std::uint64_t kStride = 0x9e37'79b9'7f4a'7c15;

}  // namespace

StoreFamily::StoreFamily(const ServerOptions& options) : first_(random_id()) {
  for (const auto& [number, id] : check_stores(options, false)) {
    present_.insert(number);
    if (id) ids_.emplace(number, *id);
  }
  if (!ids_.empty()) first_ = ids_.begin()->second - (kStride * ids_.begin()->first);
}

// A folder that has been renamed may have that id.
std::uint64_t StoreFamily::id_of(unsigned number) const {
  const std::uint64_t id = first_ + (kStride * number);
  return std::ranges::count(ids_ | std::views::values, id) == 0 ? id : random_id();
}

StoreFamily::Losses StoreFamily::losses(const ServerOptions& options) const try {
  Losses losses;
  if (ids_.empty()) return losses;
  Owner observer = observe(options, first_);
  std::set<unsigned> missing;
  for (unsigned number = 0; number < kMostWorkers; ++number) {
    if (ids_.contains(number)) continue;
    const Milestones marks{StoreMarks(observer, id_of(number)), options};
    if (marks.change == 0 && number > ids_.rbegin()->first) break;
    if (marks.change != 0) missing.insert(number);
    if (marks.waiting_records != 0) losses.stores.insert(number);
  }
  const auto [number, id] = *ids_.begin();
  losses.restored =
      !missing.empty() && is_old_copy(options, store_path(options.directory, number), id);
  if (losses.restored) losses.stores = missing;
  return losses;
} catch (const std::runtime_error&) {
  return {};  // The workers meet the same, and say what it is.
}

// A store that has not changed since the copy was made cannot show that by itself.
bool StoreFamily::is_behind_a_running_server(const ServerOptions& options) const try {
  const auto is_old = [&](const auto& each) {
    const std::filesystem::path path = store_path(options.directory, each.first);
    return has_history(path) && is_old_copy(options, path, each.second);
  };
  if (std::ranges::none_of(ids_, is_old)) return false;
  for (const auto& [number, id] : ids_) {
    const Owner if_free(owner_options(options, id, IfTaken::refuse));
  }
  return false;
} catch (const std::system_error& error) {
  return error.code() == Errc::store_taken;
} catch (const std::runtime_error&) {
  return false;  // The workers meet the same, and say what it is.
}

}  // namespace holdfast::server
