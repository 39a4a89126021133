#include "store/mend.hpp"

#include <algorithm>
#include <optional>

namespace holdfast::store {
namespace {

// What `logs` have in the place of `batch`.
FoundBatch as_found_in(const FoundLogs& logs, FoundBatch batch) {
  const std::string_view log = logs.bytes[batch.log];
  batch.bytes =
      log.substr(std::min<std::uint64_t>(batch.offset, log.size()), batch.header.length());
  return batch;
}

// The batch's summary covers every part, so it is whole only if each is the right one.
std::optional<FoundBatch> assemble(FoundBatch batch, const FoundLogs& own, const TwinLogs& twin,
                                   std::deque<Patch>& patches) {
  const std::string twins =
      twin.read(batch.log, {batch.offset, batch.offset + batch.header.length()});
  const std::array sources{as_found_in(own, batch),
                           FoundBatch{batch.header, batch.log, batch.offset, twins}};
  const std::size_t length = std::max(sources[0].bytes.size(), sources[1].bytes.size());
  if (length != batch.header.length()) return std::nullopt;
  std::string bytes(batch.bytes.substr(0, sizeof(BatchHeader)));
  bytes.resize(length);
  for (const FoundBatch& source : sources) source.copy_intact_parts(bytes);
  batch.bytes = bytes;
  if (!batch.whole()) return std::nullopt;
  patches.push_back({batch.log, batch.offset, std::move(bytes)});
  batch.bytes = patches.back().bytes;
  return batch;
}

bool precedes(const FoundBatch& batch, const BatchHeader& next) {
  return batch.header.sequence + 1 == next.sequence && batch.header.checksum == next.predecessor;
}

const FoundBatch* predecessor_in(const TwinLogs& logs, const BatchHeader& next) {
  const auto found =
      std::ranges::lower_bound(logs.batches, next.sequence - 1, {},
                               [](const FoundBatch& each) { return each.header.sequence; });
  return found != logs.batches.end() && precedes(*found, next) ? &*found : nullptr;
}

}  // namespace

// From the last batch backwards, since each names the one before it.
void mend_batches(FoundLogs& own, const TwinLogs& twin, std::deque<Patch>& patches) {
  std::vector<FoundBatch> left = std::move(own.batches);
  std::vector<FoundBatch> mended;
  while (!left.empty()) {
    FoundBatch batch = left.back();
    left.pop_back();
    if (!batch.whole()) batch = assemble(batch, own, twin, patches).value_or(batch);
    mended.push_back(batch);

    if (!left.empty() && precedes(left.back(), batch.header)) continue;
    const FoundBatch* const lost = predecessor_in(twin, batch.header);
    // One of a retired log may lie where this copy has since written another.
    if (lost == nullptr || lost->header.sequence < mended.front().header.replay_from) continue;
    if (const auto found = assemble(*lost, own, twin, patches)) {
      if (!left.empty() && left.back().header.sequence == lost->header.sequence) left.pop_back();
      left.push_back(*found);
    }
  }
  own.batches.assign(mended.rbegin(), mended.rend());
}

}  // namespace holdfast::store
