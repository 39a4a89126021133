#include "server/tls_rehearsal.hpp"

#include <algorithm>

#include "base/file.hpp"
#include "server/link.hpp"
#include "server/store_layout.hpp"
#include "store/directory.hpp"
#include "store/recovery.hpp"

namespace holdfast::server {
namespace {

bool has_tls(const std::filesystem::path& path, const Keys& keys) try {
  const UniqueFd directory = open_directory(path);
  const auto store_id = store::read_store_id(directory.get(), keys);
  if (!store_id) return false;
  Cipher cipher = store::cipher_for(keys, *store_id);
  return std::ranges::any_of(store::read_store(directory.get(), *store_id, cipher).sessions,
                             [](const auto& session) { return !tls_state_of(session).empty(); });
} catch (const std::runtime_error&) {
  return false;  // The checks of the store itself say what is wrong with it.
}

}  // namespace

void rehearse_tls(const ServerOptions& options) {
  if (!options.store_key || tls::is_installed()) return;
  std::vector<std::filesystem::path> stores{options.directory};
  if (!is_store(options.directory)) {
    stores.clear();
    for (const auto& [number, id] : check_stores(options, false)) {
      stores.push_back(store_path(options.directory, number));
    }
  }
  for (const auto& path : stores) {
    if (has_tls(path, keys_of(options))) tls::engine();
  }
}

}  // namespace holdfast::server
