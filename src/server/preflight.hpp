// Judges all of a directory's stores before any of them is locked, owned or written to.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "holdfast/server.hpp"
#include "host/roster.hpp"
#include "server/log.hpp"

namespace holdfast::server {

// A store that a start would open. It may have gone from the directory.
struct KnownStore {
  ServerOptions options;
  std::uint64_t id = 0;
  bool present = true;
  unsigned number = 0;
};

// Those of a single Server's directory, or of serve()'s.
std::vector<KnownStore> known_stores(const ServerOptions& options, bool of_serve, Owner& observer);

// Whether a process has that directory's lease. It creates nothing.
bool is_held(const std::filesystem::path& directory);

// By the option, or by a file in the directory, which serves any program and only one start.
bool operator_accepts_loss(const ServerOptions& options);

struct Clearance {
  bool accepts_loss = false;
  std::map<unsigned, std::uint64_t>
      missing;  // The stores that are to be made again, with their ids.
};

// Throws Errc::store_refused or Errc::store_taken, with nothing changed. A directory that has a
// store outwaits a daemon that is away, until `stopped`. A gateway's worker gives its seat.
Clearance preflight(const ServerOptions& options, bool of_serve, const Log& log,
                    const std::function<bool()>& stopped,
                    const std::optional<host::Seat>& seat = {});

// For a start beside a running server, which has rehearsed instead. It leaves the marks that
// preflight() would, and spends an acceptance without accepting anything.
void note_start_beside_server(const ServerOptions& options, bool of_serve, const Log& log);

}  // namespace holdfast::server
