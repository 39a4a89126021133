#include "store/follower.hpp"

#include <algorithm>

#include "store/directory.hpp"
#include "store/disk_reader.hpp"
#include "store/lease.hpp"
#include "store/mapping.hpp"
#include "store/pieces_file.hpp"

namespace holdfast::store {

// While a writer may change them, their bytes are copied. Afterwards they are read in place.
class Follower::Logs {
 public:
  Logs(int directory, bool writer_has_ended)
      : files_{open_if_present(directory, kFileNames[0]),
               open_if_present(directory, kFileNames[1])},
        writer_has_ended_(writer_has_ended) {
    for (const unsigned log : {0, 1}) {
      if (!writer_has_ended || !files_[log]) continue;
      mapped_[log].emplace(files_[log].get(), kFileNames[log], Mapping::ForReading());
    }
  }

  // The bytes may lie in `copy`, which is empty.
  std::string_view read(unsigned log, Range range, std::string& copy) {
    if (std::optional<Mapping>& mapping = mapped_[log]) return mapping->read(range);
    if (files_[log]) try_to_read(files_[log].get(), range, copy);
    return copy;
  }

  std::string header_at(unsigned log, std::uint64_t offset) {
    std::string copy;
    return std::string(read(log, {offset, offset + sizeof(BatchHeader)}, copy));
  }

  [[nodiscard]] bool writer_has_ended() const { return writer_has_ended_; }
  // Bytes may have turned to zeros after they were checked.
  [[nodiscard]] bool is_lost() const {
    return std::ranges::any_of(mapped_, [](const auto& each) { return each && each->is_lost(); });
  }

 private:
  std::array<UniqueFd, 2> files_;
  std::array<std::optional<Mapping>, 2> mapped_;
  bool writer_has_ended_;
};

Follower::Follower(std::uint64_t store_id, const Keys& keys)
    : store_id_(store_id), cipher_(cipher_for(keys, store_id)), recovery_(std::in_place, cipher_) {}

void Follower::restart() {
  recovery_.emplace(cipher_);
  batches_.clear();
  bytes_.clear();
  stood_by_ = false;
}

void Follower::catch_up(int directory) try {
  const SyncNote note = Lease::read_note(directory);
  if (note.checksum == noted_) return;
  Logs logs(directory, false);
  advance(logs, note);
  stood_by_ = !batches_.empty();
  if (!recovery_->has_shelves_to_decrypt()) return;
  DiskReader disk(directory);
  recovery_->decrypt_shelves(PiecesFile(disk).source());
} catch (const std::system_error&) {
  restart();
}

// Only batches that are known to be synced are taken, since any other may yet be cut off as torn.
void Follower::advance(Logs& logs, const SyncNote& note) {
  if (note.store_id != store_id_) return;
  if (std::exchange(noted_, note.checksum) == note.checksum) return;
  const auto is_noted = [&] { return batches_.back().header.checksum == note.header_checksum; };
  if (batches_.empty() || !read_until(logs, note.sequence) || !is_noted()) {
    if (!read_from_start(logs, note.sequence) || !is_noted()) return restart();
  }
  recovery_->advance(batches_);
  const auto needed =
      std::ranges::find(batches_, batches_.back().header.replay_from,
                        [](const FoundBatch& each) { return each.header.sequence; });
  bytes_.erase(bytes_.begin(), bytes_.begin() + (needed - batches_.begin()));
  batches_.erase(batches_.begin(), needed);
}

// A writer may overwrite a batch while it is read, and a standby's bytes are compared with no other
// copy. At a cold start, the replay and that comparison find any damage.
bool Follower::may_keep_last(const Logs& logs) const {
  return (logs.writer_has_ended() && !stood_by_) || batches_.back().whole();
}

bool Follower::read_from_start(Logs& logs, std::uint64_t synced) {
  const std::array heads{logs.header_at(0, 0), logs.header_at(1, 0)};
  std::vector<FoundBatch> firsts = find_batches(store_id_, {heads[0], heads[1]}, cipher_);
  // The older log is needed only while the newer one's checkpoint is incomplete.
  for (; !firsts.empty(); firsts.pop_back()) {
    restart();
    read_batch(logs, firsts.back());
    if (may_keep_last(logs) && read_until(logs, synced) &&
        batches_.back().header.replay_from >= batches_.front().header.sequence) {
      return true;
    }
  }
  return false;
}

bool Follower::read_until(Logs& logs, std::uint64_t synced) {
  while (sequence() < synced) {
    const std::uint32_t predecessor = batches_.back().header.checksum;
    if (!read_next(logs) || batches_.back().header.predecessor != predecessor ||
        !may_keep_last(logs)) {
      return false;
    }
  }
  return sequence() == synced;
}

// A batch comes right after its predecessor, or else begins the other log.
bool Follower::read_next(Logs& logs) {
  const FoundBatch last = batches_.back();
  for (const auto& [log, offset] : PlacedBatch{last.header, last.log, last.offset}.next_places()) {
    const std::string head = logs.header_at(log, offset);
    // Beside the last batch, so that a clear batch cannot pass for an encrypted one's successor.
    const auto found = find_batches(store_id_, {bytes_of(last.header), head}, cipher_);
    if (found.size() != 2 || found[1].header.sequence != last.header.sequence + 1) continue;
    read_batch(logs, {found[1].header, log, offset});
    return true;
  }
  return false;
}

void Follower::read_batch(Logs& logs, FoundBatch batch) {
  batch.bytes = logs.read(batch.log, {batch.offset, batch.offset + batch.header.length()},
                          bytes_.emplace_back());
  batches_.push_back(batch);
}

// The logs are unmapped when it returns, since mapped pages could not be dropped from the cache.
std::optional<Recovered> Follower::finish(int directory, const Evidence& evidence) {
  if (evidence.store_id != store_id_) return std::nullopt;
  std::optional<Logs> logs;
  try {
    advance(logs.emplace(directory, true), evidence.note);
    if (batches_.empty()) return std::nullopt;
    const FoundBatch& last = batches_.back();
    if (logs->header_at(last.log, last.offset) != bytes_of(last.header)) return std::nullopt;
    while (read_next(*logs)) {
    }
  } catch (const std::system_error&) {
    return std::nullopt;  // An ordinary recovery tells a bad block from a failing disk.
  }
  Recovered found = recovery_->finish(batches_, evidence);
  if (logs->is_lost()) return std::nullopt;
  found.stood_by = stood_by_;
  return found;
}

}  // namespace holdfast::store
