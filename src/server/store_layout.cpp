#include "server/store_layout.hpp"

#include <fmt/format.h>

#include <charconv>
#include <set>

#include "base/file.hpp"
#include "store/directory.hpp"

namespace holdfast::server {
namespace {

constexpr std::string_view kStorePrefix = "store-";

std::set<unsigned> stores_in(const std::filesystem::path& directory) {
  std::set<unsigned> numbers;
  if (!exists(directory)) return numbers;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kStorePrefix)) continue;
    unsigned number = 0;
    std::from_chars(name.data() + kStorePrefix.size(), name.data() + name.size(), number);
    if (store_path(directory, number).filename() == name) numbers.insert(number);
  }
  return numbers;
}

}  // namespace

Keys keys_of(const ServerOptions& options) {
  Keys keys(options.store_key, options.old_store_keys);
  if (!options.encrypt_clear_store) keys.refuse_clear_stores();
  return keys;
}

store::Places places_of(const ServerOptions& options) { return {options.directory}; }

ServerOptions options_of_store(ServerOptions options, unsigned number) {
  options.directory = store_path(options.directory, number);
  return options;
}

std::filesystem::path store_path(const std::filesystem::path& directory, unsigned number) {
  return directory / fmt::format("{}{}", kStorePrefix, number);
}

bool is_store(const std::filesystem::path& directory) {
  return exists(directory / store::kFileNames[0]) || exists(directory / store::kFileNames[1]);
}

bool has_history(const std::filesystem::path& store) {
  std::error_code error;
  const std::uintmax_t size = file_size(store / store::kFileNames[0], error);
  return !error && size > 0;
}

void check_store(const ServerOptions& options) {
  if (!exists(options.directory)) return;
  for (const unsigned number : stores_in(options.directory)) {
    const std::filesystem::path path = store_path(options.directory, number);
    if (!is_store(path)) continue;
    throw store::Unusable(fmt::format(
        "{} is a store of serve(), which a single Server would not resume", path.string()));
  }
  store::read_store_id(open_directory(options.directory).get(), keys_of(options));
}

std::map<unsigned, std::optional<std::uint64_t>> check_stores(const ServerOptions& options,
                                                              bool all_must_open) {
  if (is_store(options.directory)) {
    throw store::Unusable(
        fmt::format("{} is the store of a single Server; for serve(), move its files into {}",
                    options.directory.string(), store_path(options.directory, 0).string()));
  }
  const Keys keys = keys_of(options);
  std::map<unsigned, std::optional<std::uint64_t>> ids;
  std::map<std::uint64_t, std::string> path_by_id;
  for (const unsigned number : stores_in(options.directory)) {
    const std::string path = store_path(options.directory, number);
    std::optional<std::uint64_t>& id = ids[number];
    try {
      id = store::read_store_id(open_directory(path).get(), keys);
    } catch (const std::runtime_error& error) {
      if (all_must_open || dynamic_cast<const store::WrongKey*>(&error) != nullptr) {
        throw store::Unusable(fmt::format("{}: {}", path, error.what()));
      }
    }
    if (id && !path_by_id.emplace(*id, path).second) {
      throw store::Unusable(fmt::format("{} and {} are copies of one store; move the older away",
                                        path_by_id[*id], path));
    }
  }
  return ids;
}

}  // namespace holdfast::server
