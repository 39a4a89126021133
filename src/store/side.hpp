#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <list>
#include <memory>
#include <optional>

#include "holdfast/unique_fd.hpp"
#include "store/lease.hpp"
#include "store/log_writer.hpp"

namespace holdfast::store {

// One of the two copies of an open store.
struct Side {
  // A writer that is stuck in a disk which has since been replaced.
  struct Stuck {
    std::unique_ptr<Lease> lease;
    std::unique_ptr<LogWriter> writer;
  };

  std::filesystem::path path;
  const Lease* lease = nullptr;
  std::unique_ptr<Lease> own_lease;  // A mirror's. The directory's is the caller's.
  // Records are read through this descriptor, whose number never changes. It leads to the twin's
  // directory until this copy is known to have the same history.
  UniqueFd reader;
  std::unique_ptr<LogWriter> writer;
  std::list<Stuck> stuck;
  bool busy = false;

  std::size_t disk_depth = 0;           // As disk_depth_of(path), at the opening.
  std::optional<std::uint64_t> births;  // Of the logs that this opening has written there.
};

}  // namespace holdfast::store
