#pragma once

#include <cstdint>
#include <optional>

#include "holdfast/store_marks.hpp"
#include "server/log.hpp"
#include "store/store.hpp"

namespace holdfast::server {

// Tells the operator and the daemon of a store's failed copy.
//
// The marks refute such a copy, but reach the daemon's disk only twice a second. After a power
// failure in between, it could pass for the current one if its twin were missing. So nothing that
// it lacks is released until the daemon has saved marks that it does not reach.
class CopyWatch {
 public:
  CopyWatch(Owner& owner, store::Store& store, const Log& log);

  // After that batch's marks are set, and ahead of anything that it releases. It may wait or throw.
  void batch_is_durable();

 private:
  void log_notices();
  // Throws if the daemon does not do so in time.
  void have_marks_saved() const;

  StoreMarks marks_;
  store::Store& store_;
  const Log& log_;
  bool is_marked_;
  unsigned failures_;
  // The last change that a failed copy may have, and the last that the daemon's disk knows of.
  std::optional<std::uint64_t> failed_at_;
  std::optional<std::uint64_t> saved_;
};

}  // namespace holdfast::server
