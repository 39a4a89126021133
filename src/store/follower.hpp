#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "store/recovery.hpp"

namespace holdfast::store {

// Reads a store's batches as another process syncs them, so that little of a recovery is left to do
// when that process ends. It writes nothing and locks nothing, so the writer never waits for it.
// If it falls so far behind that a batch has been overwritten or erased, it begins again.
class Follower {
 public:
  Follower(std::uint64_t store_id, const Keys& keys);

  [[nodiscard]] std::uint64_t store_id() const { return store_id_; }
  [[nodiscard]] std::size_t sessions() const { return recovery_->sessions(); }
  // The last batch that it has read, or zero.
  [[nodiscard]] std::uint64_t sequence() const {
    return batches_.empty() ? 0 : batches_.back().header.sequence;
  }

  // Throws Unusable for a batch under a key that it lacks. After an error of the disk it begins
  // again with the next batch, since the store may be serving on from its mirror.
  void catch_up(int directory);
  // As recover(), once the writer has ended. `evidence` needs no logs. Gives nothing if the files
  // do not continue what was read. Call it once.
  std::optional<Recovered> finish(int directory, const Evidence& evidence);

 private:
  class Logs;

  void restart();
  void advance(Logs& logs, const SyncNote& note);
  [[nodiscard]] bool may_keep_last(const Logs& logs) const;
  bool read_until(Logs& logs, std::uint64_t synced);
  bool read_from_start(Logs& logs, std::uint64_t synced);
  bool read_next(Logs& logs);
  void read_batch(Logs& logs, FoundBatch batch);

  std::uint64_t store_id_;
  Cipher cipher_;
  std::optional<std::uint32_t> noted_;  // The checksum of the last note that it has acted on.
  std::vector<FoundBatch> batches_;     // In a row, from where the last one's replay begins.
  std::deque<std::string> bytes_;       // Of each of those, unless it is mapped.
  std::optional<Recovery> recovery_;
  bool stood_by_ = false;  // It had the first of those while their writer served.
};

}  // namespace holdfast::store
