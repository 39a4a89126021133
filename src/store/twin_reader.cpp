#include "store/twin_reader.hpp"

#include <algorithm>
#include <system_error>

namespace holdfast::store {

TwinReader::TwinReader(RecordRun run, std::uint64_t store_id, std::vector<DiskReader*> disks,
                       std::uint64_t from)
    : run_(std::move(run)),
      store_id_(store_id),
      disks_(std::move(disks)),
      wanted_(std::max(from, run_.first)) {
  if (run_.bytes) disks_.resize(1);
}

std::optional<StoredRecord> TwinReader::next() {
  if (wanted_ >= run_.end) return std::nullopt;
  std::optional<StoredRecord> best;
  const auto is_wanted = [&] { return best && best->header.number == wanted_; };
  for (std::size_t index = 0; index < disks_.size() && !is_wanted(); ++index) {
    const std::optional<StoredRecord>& record = advance(index);
    if (!record || (best && best->header.number <= record->header.number)) continue;
    best = record;
    giver_ = index;
  }
  if (failure_ && !is_wanted()) std::rethrow_exception(failure_);
  wanted_ = best ? best->header.number + 1 : run_.end;
  return best;
}

const std::optional<StoredRecord>& TwinReader::advance(std::size_t index) {
  if (index == sources_.size()) sources_.emplace_back(run_, store_id_, *disks_[index]);
  Source& source = sources_[index];
  while (!source.ended && (!source.record || source.record->header.number < wanted_)) {
    try {
      source.record = source.reader.next();
    } catch (const std::system_error&) {
      failure_ = std::current_exception();
      source.record.reset();
    }
    source.ended = !source.record;
  }
  return source.record;
}

}  // namespace holdfast::store
