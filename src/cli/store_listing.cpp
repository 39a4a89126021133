#include "cli/store_listing.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <thread>

#include "cli/owners_directory.hpp"
#include "host/boot.hpp"
#include "store/lease.hpp"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeToAct = 10s;
constexpr auto kBetweenLooks = 100ms;
// A backlog of records may not fit in memory.
constexpr std::size_t kRowsInATable = 1000;

bool is_served(const std::filesystem::path& directory) {
  return store::Lease::has_had_holder(directory) && store::Lease::Watch(directory).is_held();
}

bool leads(const std::filesystem::path& mirror) try {
  const OwnersDirectory owners(mirror);
  return store::Lease::has_had_holder(owners.path()) && store::Lease::Watch(owners.path()).leads();
} catch (const std::system_error&) {
  return false;
}

}  // namespace

void StoreOptions::add_to(CLI::App& command) {
  command.add_option("DIR", directory, "The gateway's directory, or one store")->required();
  command.add_option("--mirror", mirror, "Its mirror, if that is not inside DIR")->type_name("DIR");
  command.add_option("--store-key", key_files, "Its key. Repeat this for an old one")
      ->type_name("FILE")
      ->allow_extra_args(false);
  command.add_flag("--json", json, "Print JSON");
}

std::string hex(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string escaped(std::string_view bytes) {
  std::string text;
  for (const unsigned char each : bytes) {
    if (each < ' ' || each > '~' || each == '\\') {
      text += fmt::format("\\x{:02x}", each);
    } else {
      text += static_cast<char>(each);
    }
  }
  return text;
}

Json time_of_day(ports::Time time) {
  if (time == ports::kNever) return nullptr;
  const std::int64_t ms = std::max<std::int64_t>(host::this_boot().moment_of(time).wall_ms, 0);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

Json item_of(const StoreReading& reading) {
  return {{"store", escaped(reading.places().directory.string())}};
}

void Listing::add_payload(Json& item, const std::string& name, std::string_view bytes) const {
  if (!options_.payload) return;
  if (options_.json) {
    item[name + "_hex"] = absl::BytesToHexString({bytes.data(), bytes.size()});
  } else {
    item[name] = escaped(bytes);
  }
}

void Listing::add(const Json& item) {
  if (options_.json) return fmt::print("{}\n{}", count_++ == 0 ? '[' : ',', item.dump());
  Table::Row headings;
  Table::Row cells;
  for (const auto& [name, value] : item.items()) {
    headings.push_back(absl::AsciiStrToUpper(name));
    cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
    if (value.is_null()) cells.back() = "-";
  }
  if (!table_) table_.emplace(std::move(headings));
  table_->add(std::move(cells));
  if (++count_ % kRowsInATable == 0) std::exchange(table_, {})->print();
}

void Listing::finish() const {
  if (options_.json) fmt::print("{}]\n", count_ == 0 ? "[" : "\n");
  if (table_) table_->print();
}

void Problems::add(const std::filesystem::path& place, std::string_view problem) {
  add(fmt::format("{}: {}", place.string(), problem));
}

void Problems::throw_if_any() const {
  if (!all_.empty()) throw std::runtime_error(fmt::to_string(fmt::join(all_, "; ")));
}

void for_each_store(const StoreOptions& options, Problems& problems,
                    const std::function<void(StoreReading&)>& visit) {
  std::vector<Key> keys;
  keys.reserve(options.key_files.size());
  for (const std::string& file : options.key_files) keys.push_back(Key::read(file));
  for (const store::Places& places : stores_in(options.directory, options.mirror)) {
    try {
      StoreReading reading(places, keys.empty() ? Keys() : Keys(keys.front(), keys));
      visit(reading);
    } catch (const std::runtime_error& error) {
      problems.add(places.directory, error.what());
    }
  }
}

std::filesystem::path leading_copy(const store::Places& places) {
  return leads(places.mirror) ? places.mirror : places.directory;
}

ServersTime::ServersTime(std::filesystem::path directory)
    : directory_(std::move(directory)), ends_(std::chrono::steady_clock::now() + kTimeToAct) {}

bool ServersTime::wait_while(const std::function<bool()>& waits) const {
  while (waits() && is_served(directory_) && std::chrono::steady_clock::now() < ends_) {
    std::this_thread::sleep_for(kBetweenLooks);
  }
  return waits();
}

}  // namespace holdfast::cli
