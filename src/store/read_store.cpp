// Which parts of a store's files recovery is given.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/file.hpp"
#include "store/directory.hpp"
#include "store/disk_reader.hpp"
#include "store/follower.hpp"
#include "store/huge_pages.hpp"
#include "store/lease.hpp"
#include "store/pieces_file.hpp"
#include "store/recovery.hpp"

namespace holdfast::store {
namespace {

constexpr std::uint64_t kReadStep = std::uint64_t{256} << 10;

class Log {
 public:
  Log(DiskReader& disk, unsigned log)
      : disk_(disk), file_(open_if_present(disk.directory(), kFileNames[log])) {
    reserve_huge_pages(bytes_, file_ ? file_size(file_.get()) : 0);
    read_to(kBlock);
    first_ = parse_header(bytes_);
  }

  [[nodiscard]] std::string_view bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t first_sequence() const { return first_ ? first_->sequence : 0; }

  void read_to(std::uint64_t end) {
    if (file_) disk_.read(file_.get(), {bytes_.size(), end}, bytes_);
  }

  // Reads the batches that follow one another from its start, and a little more. True if they
  // make the other log needless, even should the last of them be torn.
  bool read_batches() {
    std::size_t complete = 0;
    std::uint64_t offset = 0;
    std::uint64_t sequence = first_sequence();
    for (auto header = first_; header && header->sequence == sequence++;) {
      complete += header->checkpointing() ? 0 : 1;
      offset += header->length();
      if (bytes_.size() < offset + kReadStep) read_to(offset + (2 * kReadStep));
      header = parse_header(bytes().substr(std::min<std::uint64_t>(offset, bytes_.size())));
    }
    return complete >= 2;
  }

 private:
  DiskReader& disk_;
  UniqueFd file_;
  std::string bytes_;
  std::optional<BatchHeader> first_;
};

// Whether the logs can hold no more than was found. A crash leaves the note one batch behind at
// most. Only a power failure leaves it further behind.
bool accounts_for_all(const Recovered& found, const SyncNote& note) {
  return found.last && found.last->header.store_id == note.store_id &&
         found.lost_batches + found.damaged_entries == 0 &&
         found.last->header.sequence <= note.sequence + 1;
}

Recovered read_logs(DiskReader& disk, Evidence evidence, Cipher& cipher) {
  std::array logs{Log(disk, 0), Log(disk, 1)};
  const unsigned newer = logs[1].first_sequence() > logs[0].first_sequence() ? 1 : 0;
  if (!logs[newer].read_batches()) logs[1 - newer].read_batches();
  evidence.logs = {logs[0].bytes(), logs[1].bytes()};
  if (Recovered found = recover(evidence, cipher); accounts_for_all(found, evidence.note)) {
    return found;
  }
  for (Log& log : logs) log.read_to(UINT64_MAX);
  evidence.logs = {logs[0].bytes(), logs[1].bytes()};
  return recover(evidence, cipher);
}

}  // namespace

void add_records_files(int directory, const Keys& keys, Recovered& found,
                       std::optional<std::uint64_t> shared_end) {
  const bool clear_allowed = !found.last || found.last->header.key == kNoKey ||
                             (found.last->header.flags & kClearRecords) != 0;
  std::vector<RecordRun>& runs = found.records.runs;
  std::map<std::string, std::size_t> known;
  for (std::size_t i = 0; i < runs.size(); ++i) known[runs[i].file] = i;
  std::uint64_t spent = 0;
  for (const std::string& name : list_directory(directory)) {
    if (!shared_end) spent = std::max(spent, parse_spent_name(name).value_or(0));
    auto run = parse_records_name(name);
    const UniqueFd file = run ? open_if_present(directory, name) : UniqueFd();
    if (!file || (shared_end && run->end <= found.records.released)) continue;
    if (shared_end && (run->end > *shared_end || (run->key == kNoKey && !clear_allowed))) continue;
    require_key(keys, run->key);
    if (run->key == kNoKey && !clear_allowed) {
      throw Unusable(fmt::format("the store is encrypted, and {} is not: move it away", name));
    }
    if (run->key == kNoKey && !found.last) admit_clear_store(keys);
    const auto [place, is_new] = known.emplace(name, runs.size());
    if (is_new) runs.push_back(std::move(*run));
    runs[place->second].size = std::max(runs[place->second].size, file_size(file.get()));
  }
  // A spent file's name may be another copy's, so it only explains records that are missing.
  spent = std::min(spent, found.records.end);
  for (const RecordRun& run : runs) {
    if (run.end > found.records.released) spent = std::min(spent, run.first);
  }
  found.records.released = std::max(found.records.released, spent);
}

void complete_from_directory(int directory, std::uint64_t store_id, const Keys& keys,
                             Recovered& found) {
  if (found.records.last_opening == 0) found.records.last_opening = store_id;
  if (found.last && found.last->header.key == kNoKey) admit_clear_store(keys);
  add_records_files(directory, keys, found);
  found.births = births_of(directory);
  found.folder = birth_time(directory, ".");
}

Recovered read_store(int directory, std::uint64_t store_id, Cipher& cipher, Follower* follower) {
  DiskReader disk(directory);
  PiecesFile pieces(disk);
  pieces.prefetch();
  const Evidence evidence{
      .store_id = store_id, .pieces = pieces.source(), .note = Lease::read_note(directory)};

  auto followed = follower != nullptr ? follower->finish(directory, evidence) : std::nullopt;
  if (followed) followed->followed = accounts_for_all(*followed, evidence.note);
  Recovered found =
      followed && followed->followed ? std::move(*followed) : read_logs(disk, evidence, cipher);
  complete_from_directory(directory, store_id, cipher.keys(), found);
  return found;
}

}  // namespace holdfast::store
