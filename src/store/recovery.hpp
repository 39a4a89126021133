#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "store/format.hpp"
#include "store/rebuild.hpp"
#include "store/record_queue.hpp"
#include "store/saved_session.hpp"
#include "store/shelf_reader.hpp"

namespace holdfast::store {

struct PlacedBatch {
  // The logs and offsets where its successor may be: right after it, or at the head of the other.
  [[nodiscard]] std::array<std::pair<unsigned, std::uint64_t>, 2> next_places() const {
    return {{{log, offset + header.length()}, {1 - log, 0}}};
  }

  BatchHeader header;
  unsigned log = 0;
  std::uint64_t offset = 0;
};

struct Recovered {
  [[nodiscard]] bool is_damaged() const {
    return lost_batches + damaged_entries + doubted.size() > 0;
  }

  std::vector<SavedSession> sessions;
  // Sessions that damage may have touched. Only id and origin mean anything; reset them.
  std::vector<SavedSession> doubted;
  // The ids of sessions, rows or shelves of which damage has left no image.
  std::vector<std::uint64_t> vanished;
  std::vector<FoundShelf> shelves;
  FoundRecords records;

  std::optional<PlacedBatch> last;
  std::string last_bytes;
  std::vector<std::uint64_t> last_ids;
  std::optional<PlacedBatch> torn;
  std::array<std::uint64_t, 2> log_ends{};  // Of the batches that were replayed.

  std::uint64_t births = 0;       // The sum of the logs' birth times, which a copy does not keep.
  std::uint64_t twin_births = 0;  // The same of the store's other copy, if that has as much.
  std::uint64_t folder = 0;       // The directory's own birth time.
  bool followed = false;          // A Follower had read it.
  bool stood_by = false;          // That had begun while the store's last writer served.
  std::uint64_t lost_batches = 0;
  std::uint64_t damaged_entries = 0;
};

// What recovery works from. Logs and pieces may hold any bytes at all.
struct Evidence {
  std::uint64_t store_id = 0;
  std::array<std::string_view, 2> logs;
  PieceSource pieces;
  SyncNote note;
};

// recover(), for a caller that finds the batches itself and has some of them ahead of time.
class Recovery {
 public:
  explicit Recovery(Cipher& cipher);
  ~Recovery();

  // Replays those of `batches` that it has not yet. None is torn, and each call's continue the last
  // call's. Their bytes must stay in place, from where the replay of the last one begins.
  void advance(std::span<const FoundBatch> batches);
  // Whether an encrypted shelf has been named since decrypt_shelves(), which leaves less for
  // finish() to do. `pieces` may give anything.
  [[nodiscard]] bool has_shelves_to_decrypt() const;
  void decrypt_shelves(const PieceSource& pieces);
  // How many it has come across so far.
  [[nodiscard]] std::size_t sessions() const;
  // As advance(), but the last may be torn. `evidence` needs no logs. Call it once.
  Recovered finish(std::span<const FoundBatch> batches, const Evidence& evidence);

 private:
  struct Progress;

  Cipher& cipher_;
  std::map<std::uint64_t, ClearImages> decrypted_;  // By shelf.
  std::unique_ptr<Progress> progress_;
};

// Rebuilds a store's sessions, and the records in its logs. No I/O but through `pieces`.
// Throws Unusable if a batch that it needs is under a key that the cipher lacks.
Recovered recover(const Evidence& evidence, Cipher& cipher);

class Follower;

// Recovers the store in `directory`, reading no more than it must. Changes nothing, and may be
// called beside a writer, which can make a sound store look damaged.
Recovered read_store(int directory, std::uint64_t store_id, Cipher& cipher,
                     Follower* follower = nullptr);
// The last part of that: adds what the directory has beside its logs and pieces.
void complete_from_directory(int directory, std::uint64_t store_id, const Keys& keys,
                             Recovered& found);
// Adds the records files of that copy of the store, unless `found` has them from another. Of a
// copy that is not in step, it adds only those that end by `shared_end`.
void add_records_files(int directory, const Keys& keys, Recovered& found,
                       std::optional<std::uint64_t> shared_end = {});

}  // namespace holdfast::store
