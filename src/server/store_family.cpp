#include "server/store_family.hpp"

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/file.hpp"
#include "base/random.hpp"
#include "server/examiner.hpp"
#include "server/store_layout.hpp"

namespace holdfast::server {
namespace {

constexpr std::uint64_t kStride = 0x9e37'79b9'7f4a'7c15;
constexpr const char* kListName = "ids";  // Each line has a store's number and its id.

// As opposed to having files that cannot be used.
bool is_empty(const ServerOptions& store) try {
  return !store::read_store_id(places_of(store), keys_of(store));
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

StoreFamily::StoreFamily(const ServerOptions& options) : first_(random_id()) {
  for (const auto& [number, id] : check_stores(options, false)) {
    present_.insert(number);
    if (id) ids_.emplace(number, *id);
  }
  if (ids_.empty()) return;
  first_ = ids_.begin()->second - (kStride * ids_.begin()->first);
  std::ifstream list(options.directory / kListName);
  for (std::pair<unsigned, std::uint64_t> line; list >> line.first >> line.second;) {
    if (line.second != 0) listed_.insert(line);
  }
}

std::uint64_t StoreFamily::regular_id(unsigned number) const { return first_ + (kStride * number); }

// A folder that has been renamed may have that id.
std::uint64_t StoreFamily::unless_taken(std::uint64_t id) const {
  return std::ranges::count(ids_ | std::views::values, id) == 0 ? id : random_id();
}

std::uint64_t StoreFamily::id_of(unsigned number) const {
  if (ids_.contains(number)) return ids_.at(number);
  return unless_taken(listed_.contains(number) ? listed_.at(number) : regular_id(number));
}

std::map<unsigned, std::uint64_t> StoreFamily::missing(const ServerOptions& options,
                                                       Owner& observer) const {
  std::map<unsigned, std::uint64_t> gone;
  for (unsigned number = 0; number < kMostWorkers && !ids_.empty(); ++number) {
    if (ids_.contains(number)) continue;
    const std::uint64_t alias = StoreMarks(observer, regular_id(number)).get(Mark::alias);
    const std::uint64_t id =
        alias == 0 || listed_.contains(number) ? id_of(number) : unless_taken(alias);
    const Examiner examiner(options, observer, id);
    const recovery::Witness& witness = examiner.admission().witness();
    if (witness.mark == 0 && !witness.high_water && number > *present_.rbegin()) break;
    if (examiner.admission().refutes({}) && is_empty(options_of_store(options, number))) {
      gone.emplace(number, id);
    }
  }
  return gone;
}

void StoreFamily::save_aliases(Owner& observer) const {
  for (const auto& [number, id] : ids_) {
    if (id != regular_id(number)) StoreMarks(observer, regular_id(number)).set(Mark::alias, id);
  }
}

void StoreFamily::save_list(const std::filesystem::path& directory) const {
  std::map<unsigned, std::uint64_t> all = ids_;
  all.insert(listed_.begin(), listed_.end());
  const auto follows = [&](const auto& each) { return each.second == regular_id(each.first); };
  if (listed_.empty() ? std::ranges::all_of(all, follows) : all == listed_) return;
  std::string text;
  for (const auto& [number, id] : all) text += fmt::format("{} {}\n", number, id);
  publish_file(open_directory(directory).get(), kListName, std::array{std::string_view(text)});
}

}  // namespace holdfast::server
