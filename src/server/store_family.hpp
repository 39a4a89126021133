// The ids of serve()'s stores follow from one another. So a store that has gone from the directory
// is made again with its old id, and its marks then show what it had.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "holdfast/server.hpp"

namespace holdfast::server {

constexpr unsigned kMostWorkers = 1024;

class StoreFamily {
 public:
  struct Losses {
    std::set<unsigned> stores;  // Those that are missing, and have something to report or to reset.
    bool restored = false;      // The rest of the directory is an old copy.
  };

  // Throws as check_stores().
  explicit StoreFamily(const ServerOptions& options);

  [[nodiscard]] const std::set<unsigned>& present() const { return present_; }
  [[nodiscard]] std::uint64_t id_of(unsigned number) const;
  // Finds none if the daemon cannot be asked.
  [[nodiscard]] Losses losses(const ServerOptions& options) const;
  // Whether the directory is an old copy of one that is being served. False if the daemon cannot be
  // asked. REQUIRES: no process serves from this directory.
  [[nodiscard]] bool is_behind_a_running_server(const ServerOptions& options) const;

 private:
  std::map<unsigned, std::uint64_t> ids_;
  std::set<unsigned> present_;
  std::uint64_t first_;  // The id that store 0 has, or would have.
};

}  // namespace holdfast::server
