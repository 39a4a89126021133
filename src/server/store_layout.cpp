#include "server/store_layout.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "store/lease.hpp"
#include "store/mount.hpp"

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

std::set<unsigned> listable_stores(const std::filesystem::path& directory) try {
  return stores_in(directory);
} catch (const std::system_error&) {
  return {};
}

// A mirror whose disk has failed has none, and its stores go on without it.
std::set<unsigned> mirrored_stores(const ServerOptions& options) {
  return listable_stores(options.mirror);
}

// A file without a name shows that, and leaves nothing behind.
bool is_on_failed_disk(const std::filesystem::path& directory) {
  const UniqueFd probe(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0));
  return !probe && (errno == EIO || errno == EROFS);
}

// A lease cannot be replaced, since that would not fence its holder.
bool cannot_lead(const std::filesystem::path& copy) {
  const auto has_bad_lease = [&](unsigned number) {
    return store::Lease::is_unreadable(store_path(copy, number));
  };
  return is_on_failed_disk(copy) || store::Lease::is_unreadable(copy) ||
         std::ranges::any_of(listable_stores(copy), has_bad_lease);
}

bool only_mirror_works(const ServerOptions& options) {
  const bool is_unmounted = mirrored_stores(options).empty()
                                ? store::twin_is_unmounted(options.mirror, options.directory)
                                : store::twin_is_unmounted(store_path(options.mirror, 0),
                                                           store_path(options.directory, 0));
  return (is_unmounted || cannot_lead(options.directory)) && !cannot_lead(options.mirror) &&
         (is_store(options.mirror) || !mirrored_stores(options).empty());
}

bool leads(const std::filesystem::path& copy) try {
  return store::Lease::has_had_holder(copy) && store::Lease::Watch(copy).leads();
} catch (const std::system_error&) {
  return false;
}

}  // namespace

Keys keys_of(const ServerOptions& options) {
  Keys keys(options.store_key, options.old_store_keys);
  if (!options.encrypt_clear_store) keys.refuse_clear_stores();
  return keys;
}

store::Places places_of(const ServerOptions& options) {
  if (options.no_mirror || options.volatile_store) return {options.directory};
  return {options.directory,
          options.mirror.empty() ? options.directory / store::kInnerMirror : options.mirror};
}

ServerOptions options_of_store(ServerOptions options, unsigned number) {
  options.directory = store_path(options.directory, number);
  if (!options.mirror.empty()) options.mirror = store_path(options.mirror, number);
  return options;
}

ServerOptions led_by_working_copy(ServerOptions options) {
  options.directory = absolute(options.directory);
  if (options.mirror.empty()) return options;
  options.mirror = absolute(options.mirror);
  if (only_mirror_works(options) || (leads(options.mirror) && !leads(options.directory))) {
    std::swap(options.directory, options.mirror);
  }
  return options;
}

bool must_change_roles(const ServerOptions& options, bool of_serve) {
  if (options.mirror.empty()) return false;
  const std::filesystem::path log =
      (of_serve ? store_path(options.directory, 0) : options.directory) / store::kFileNames[0];
  // After an error, ext4 may refuse only this. The name is cached by then, so it waits for no thaw.
  const bool opens = UniqueFd(open(log.c_str(), O_RDONLY | O_CLOEXEC)) &&
                     UniqueFd(open(log.c_str(), O_WRONLY | O_CLOEXEC));
  return !opens && only_mirror_works(options);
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

bool mirror_is_apart(const ServerOptions& options) {
  const std::filesystem::path directory = store::resolved(options.directory);
  const std::filesystem::path mirror = store::resolved(options.mirror);
  return !store::lies_in(mirror, directory) && !store::lies_in(directory, mirror);
}

void check_store(const ServerOptions& options) {
  for (const unsigned number : stores_in(options.directory)) {
    const std::filesystem::path path = store_path(options.directory, number);
    if (!is_store(path)) continue;
    throw store::Unusable(fmt::format(
        "{} is a store of serve(), which a single Server would not resume", path.string()));
  }
  store::read_store_id(places_of(options), keys_of(options));
}

std::map<unsigned, std::optional<std::uint64_t>> check_stores(const ServerOptions& options,
                                                              bool all_must_open) {
  const auto refuse_single = [](const std::filesystem::path& copy) {
    throw store::Unusable(
        fmt::format("{} is the store of a single Server; for serve(), move its files into {}",
                    copy.string(), store_path(copy, 0).string()));
  };
  if (is_store(options.directory)) refuse_single(options.directory);
  if (!options.mirror.empty() && has_history(options.mirror) && mirrored_stores(options).empty()) {
    refuse_single(options.mirror);
  }
  const Keys keys = keys_of(options);
  std::map<unsigned, std::optional<std::uint64_t>> ids;
  std::map<std::uint64_t, std::string> path_by_id;
  std::set<unsigned> numbers = stores_in(options.directory);
  numbers.merge(mirrored_stores(options));
  for (const unsigned number : numbers) {
    const std::string path = store_path(options.directory, number);
    std::optional<std::uint64_t>& id = ids[number];
    try {
      id = store::read_store_id(places_of(options_of_store(options, number)), keys);
    } catch (const store::WrongMirror&) {
      throw;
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
