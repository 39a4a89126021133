// Which stores a directory holds. A Server's directory is one store, and serve()'s has one in each
// of its folders store-0, store-1 and so on.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>

#include "base/cipher.hpp"
#include "holdfast/server.hpp"
#include "store/copies.hpp"

namespace holdfast::server {

Keys keys_of(const ServerOptions& options);
// Of a Server's store, or of one worker's.
store::Places places_of(const ServerOptions& options);
// serve()'s options, with the directory and the mirror of one of its stores.
ServerOptions options_of_store(ServerOptions options, unsigned number);
// If the directory's disk is dead, read-only or not mounted, or a lease on it is unreadable, its
// mirror takes its place and it takes the mirror's. So it does beside a server that has made that
// change. A server holds the leases of both, so either one keeps a rival out. The paths become
// absolute, since the program may call chdir().
ServerOptions led_by_working_copy(ServerOptions options);
// Whether the directory has come to need that change. On a sound disk it writes nothing.
bool must_change_roles(const ServerOptions& options, bool of_serve = true);

std::filesystem::path store_path(const std::filesystem::path& directory, unsigned number);
bool is_store(const std::filesystem::path& directory);
bool has_history(const std::filesystem::path& store);
// Whether neither the mirror nor the directory lies within the other.
bool mirror_is_apart(const ServerOptions& options);

// These two change nothing, and throw, naming the folder, what would cost sessions later.
// For a Server: a directory of serve()'s, a missing key, or a store that cannot be used.
void check_store(const ServerOptions& options);
// For serve(): a Server's directory, a missing key, or a copy of a store among the stores. A store
// that cannot be used counts only if `all_must_open`. Gives the stores' ids, by number, those that
// only the mirror has among them.
std::map<unsigned, std::optional<std::uint64_t>> check_stores(const ServerOptions& options,
                                                              bool all_must_open);

}  // namespace holdfast::server
