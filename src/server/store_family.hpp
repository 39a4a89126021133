// The ids of serve()'s stores follow from one another. So the marks of a store that has gone from
// the directory can be found, and show what it had. Before release 0.5.0 each id was drawn at
// random, so a directory from then lists them in a file. A backup may be older than that
// file, so the marks have them too.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "holdfast/server.hpp"

namespace holdfast::server {

constexpr unsigned kMostWorkers = 1024;

class StoreFamily {
 public:
  // Throws as check_stores().
  explicit StoreFamily(const ServerOptions& options);

  // The numbers of the folders, and the ids of those whose stores can be identified.
  [[nodiscard]] const std::set<unsigned>& present() const { return present_; }
  [[nodiscard]] const std::map<unsigned, std::uint64_t>& ids() const { return ids_; }
  // The store's own, or the one that it is to get.
  [[nodiscard]] std::uint64_t id_of(unsigned number) const;
  // The ids of those that have served, and have gone without being retired.
  [[nodiscard]] std::map<unsigned, std::uint64_t> missing(const ServerOptions& options,
                                                          Owner& observer) const;
  // Brings that file up to date, if it is needed. REQUIRES: the stores have been admitted.
  void save_list(const std::filesystem::path& directory) const;
  // The same for the marks.
  void save_aliases(Owner& observer) const;

 private:
  [[nodiscard]] std::uint64_t regular_id(unsigned number) const;
  [[nodiscard]] std::uint64_t unless_taken(std::uint64_t id) const;

  std::map<unsigned, std::uint64_t> ids_;
  std::map<unsigned, std::uint64_t> listed_;
  std::set<unsigned> present_;
  std::uint64_t first_;  // The id that store 0 has, or would have.
};

}  // namespace holdfast::server
