// What the next daemon must know about each owner. It is kept in files, not in the filter's table,
// because a fenced owner must stay fenced when the table is lost.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "daemon/sys/common.hpp"

namespace holdfast::daemon {

enum class Standing : u8 {
  standby,
  active,
  away,    // Its connection closed. It may rejoin, unless another owner takes the store first.
  fenced,  // For good.
};

struct OwnerRecord {
  u64 cookie = 0;
  u64 store_id = 0;
  std::string service;
  uid_t uid = 0;
  pid_t pid = 0;
  u64 started = 0;
  Standing standing = Standing::standby;
  bool recovered = false;
  bool keeps_held = false;  // It is in the middle of a recovery. See hold_rule.hpp.
  // The id of the file of version records that it began with, or zero if that is not known. Nothing
  // shows when it has moved all of them to a later one.
  u64 first_records_id = 0;
};

inline bool same_store(const OwnerRecord& a, const OwnerRecord& b) {
  return a.store_id == b.store_id && a.service == b.service;
}

// Failures to write are logged, not thrown: a full disk must not stop a recovery.
class OwnerFiles {
 public:
  explicit OwnerFiles(std::filesystem::path folder);

  [[nodiscard]] std::vector<OwnerRecord> load() const;
  void save(const OwnerRecord& record) const;
  void erase(u64 cookie) const;

 private:
  [[nodiscard]] std::filesystem::path path_of(u64 cookie) const;

  std::filesystem::path folder_;
};

}  // namespace holdfast::daemon
