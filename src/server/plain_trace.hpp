// A plain server that cannot reach the daemon moves no mark, so a backup from before its start
// would pass for current. It leaves a trace instead, in shared memory and beside the daemon's
// socket. That lasts as long as the marks are exact: after a reboot, a backup is refused for being
// a copy.
//
// A trace is an empty file. Anybody can make one, so another user's counts only if its name shows
// that its maker knew the id of the service's version records, as the store does.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "holdfast/server.hpp"

namespace holdfast::server {

class PlainTraces {
 public:
  PlainTraces(const ServerOptions& options, std::uint64_t store_id);

  // The store has gone on from that position. Without `records_file`, that is said only to this
  // user, and in shared memory. Throws std::system_error if no place takes it.
  void leave(std::uint64_t position, std::uint64_t records_file) const;
  // The highest such position, or zero.
  [[nodiscard]] std::uint64_t read(std::uint64_t records_file) const;
  void remove() const;

 private:
  [[nodiscard]] std::string name_for(std::uint64_t position, std::uint64_t records_file) const;
  [[nodiscard]] std::vector<std::filesystem::path> list() const;

  std::vector<std::filesystem::path> folders_;
  std::string prefix_;
};

}  // namespace holdfast::server
