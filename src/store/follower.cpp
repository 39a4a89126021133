#include "store/follower.hpp"

#include <algorithm>

#include "store/directory.hpp"
#include "store/disk_reader.hpp"
#include "store/lease.hpp"

namespace holdfast::store {
namespace {

std::array<UniqueFd, 2> open_logs(int directory) {
  return {open_if_present(directory, kFileNames[0]), open_if_present(directory, kFileNames[1])};
}

}  // namespace

Follower::Follower(std::uint64_t store_id, const Keys& keys)
    : store_id_(store_id), cipher_(cipher_for(keys, store_id)), recovery_(std::in_place, cipher_) {}

void Follower::restart() {
  recovery_.emplace(cipher_);
  batches_.clear();
  bytes_.clear();
}

// Only batches that are known to be synced are taken, since any other may yet be cut off as torn.
void Follower::catch_up(int directory) try {
  const SyncNote note = Lease::read_note(directory);
  if (note.store_id != store_id_) return;
  if (std::exchange(noted_, note.checksum) == note.checksum) return;
  const auto is_noted = [&] { return batches_.back().header.checksum == note.header_checksum; };
  const Logs logs = open_logs(directory);
  if (batches_.empty() || !read_until(logs, note.sequence) || !is_noted()) {
    if (!read_from_start(logs, note.sequence) || !is_noted()) return restart();
  }
  recovery_->advance(batches_);
  const auto needed =
      std::ranges::find(batches_, batches_.back().header.replay_from,
                        [](const FoundBatch& each) { return each.header.sequence; });
  bytes_.erase(bytes_.begin(), bytes_.begin() + (needed - batches_.begin()));
  batches_.erase(batches_.begin(), needed);
} catch (const std::system_error&) {
  restart();
}

// A writer may overwrite a batch while it is read. Without one, the replay finds any damage.
bool Follower::is_as_written(const FoundBatch& batch) const {
  return writer_has_ended_ || batch.whole();
}

bool Follower::read_from_start(const Logs& logs, std::uint64_t synced) {
  const std::array heads{header_at(logs, 0, 0), header_at(logs, 1, 0)};
  std::vector<FoundBatch> firsts = find_batches(store_id_, {heads[0], heads[1]}, cipher_);
  // The older log is needed only while the newer one's checkpoint is incomplete.
  for (; !firsts.empty(); firsts.pop_back()) {
    restart();
    read_batch(logs, firsts.back());
    if (is_as_written(batches_.back()) && read_until(logs, synced) &&
        batches_.back().header.replay_from >= batches_.front().header.sequence) {
      return true;
    }
  }
  return false;
}

bool Follower::read_until(const Logs& logs, std::uint64_t synced) {
  while (sequence() < synced) {
    const std::uint32_t predecessor = batches_.back().header.checksum;
    if (!read_next(logs) || batches_.back().header.predecessor != predecessor ||
        !is_as_written(batches_.back())) {
      return false;
    }
  }
  return sequence() == synced;
}

// A batch comes right after its predecessor, or else begins the other log.
bool Follower::read_next(const Logs& logs) {
  const FoundBatch last = batches_.back();
  for (const auto& [log, offset] : PlacedBatch{last.header, last.log, last.offset}.next_places()) {
    const std::string head = header_at(logs, log, offset);
    // Beside the last batch, so that a clear batch cannot pass for an encrypted one's successor.
    const auto found = find_batches(store_id_, {bytes_of(last.header), head}, cipher_);
    if (found.size() != 2 || found[1].header.sequence != last.header.sequence + 1) continue;
    read_batch(logs, {found[1].header, log, offset});
    return true;
  }
  return false;
}

std::string Follower::header_at(const Logs& logs, unsigned log, std::uint64_t offset) {
  const Range range{offset, offset + sizeof(BatchHeader)};
  if (std::optional<Mapping>& mapping = mapped_[log]) return std::string(mapping->read(range));
  std::string bytes;
  if (logs[log]) try_to_read(logs[log].get(), range, bytes);
  return bytes;
}

void Follower::read_batch(const Logs& logs, FoundBatch batch) {
  const Range range{batch.offset, batch.offset + batch.header.length()};
  std::string& copy = bytes_.emplace_back();
  if (std::optional<Mapping>& mapping = mapped_[batch.log]) {
    batch.bytes = mapping->read(range);
  } else {
    try_to_read(logs[batch.log].get(), range, copy);
    batch.bytes = copy;
  }
  batches_.push_back(batch);
}

std::optional<Recovered> Follower::read_to_end(int directory, const Logs& logs,
                                               const Evidence& evidence) {
  try {
    for (const unsigned log : {0, 1}) {
      if (logs[log]) mapped_[log].emplace(logs[log].get(), kFileNames[log], Mapping::ForReading());
    }
    catch_up(directory);
    if (batches_.empty()) return std::nullopt;
    const FoundBatch& last = batches_.back();
    if (header_at(logs, last.log, last.offset) != bytes_of(last.header)) return std::nullopt;
    while (read_next(logs)) {
    }
  } catch (const std::system_error&) {
    return std::nullopt;  // An ordinary recovery tells a bad block from a failing disk.
  }
  return recovery_->finish(batches_, evidence);
}

std::optional<Recovered> Follower::finish(int directory, const Evidence& evidence) {
  if (evidence.store_id != store_id_) return std::nullopt;
  writer_has_ended_ = true;
  const bool stood_by = !batches_.empty();
  std::optional<Recovered> found = read_to_end(directory, open_logs(directory), evidence);
  if (found) found->stood_by = stood_by;
  for (std::optional<Mapping>& mapping : mapped_) {
    // Bytes may have turned to zeros after they were checked.
    if (mapping && mapping->is_lost()) found.reset();
    mapping.reset();  // Pages that are mapped cannot be dropped from the cache.
  }
  return found;
}

}  // namespace holdfast::store
