// Fills the holes in one copy's logs from its twin's. Only bytes that the copy itself names by
// their checksum are taken, so the twin may be old, damaged or of another history. No I/O.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "store/found_batch.hpp"

namespace holdfast::store {

// Bytes that kFileNames[file] should hold, and does not.
struct Patch {
  unsigned file = 0;
  std::uint64_t offset = 0;
  std::string bytes;
};

struct FoundLogs {
  std::array<std::string_view, 2> bytes;
  std::vector<FoundBatch> batches;  // As find_batches() gives them.
};

// The twin's logs are not in memory beside those of the copy that is mended.
struct TwinLogs {
  std::vector<FoundBatch> batches;  // Of each, `bytes` has only the header.
  std::function<std::string(unsigned log, Range range)> read;
};

// Replaces damaged batches of `own`, and inserts lost ones. Their bytes are kept in `patches`.
void mend_batches(FoundLogs& own, const TwinLogs& twin, std::deque<Patch>& patches);

}  // namespace holdfast::store
