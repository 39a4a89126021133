#pragma once

#include <cstdint>
#include <string>

#include "holdfast/unique_fd.hpp"
#include "store/disk_reader.hpp"
#include "store/rebuild.hpp"

namespace holdfast::store {

// One copy's pieces, for recovery. The file may be missing.
class PiecesFile {
 public:
  explicit PiecesFile(DiskReader& disk);

  // Nearly all of them will be wanted, in no order. They can come in while the logs are read.
  void prefetch() const;
  // It reads the pieces of a shelf with one call.
  PieceSource source();

 private:
  void read_ahead(Range range);
  void read(Range range, std::string& out);

  DiskReader& disk_;
  UniqueFd file_;
  std::uint64_t offset_ = 0;  // Of `ahead_`.
  std::string ahead_;
};

}  // namespace holdfast::store
