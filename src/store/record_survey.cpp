#include "store/record_survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/file.hpp"
#include "store/twin_reader.hpp"

namespace holdfast::store {
namespace {

// Reads a run from all the copies that share it.
class SharedReader {
 public:
  SharedReader(const RecordRun& run, const Copies& copies, std::uint64_t store_id,
               std::uint64_t from = 0)
      : disks_(directories_with(run, copies)), reader_(run, store_id, disks_.in_order(), from) {}

  std::optional<StoredRecord> next() { return reader_.next(); }

 private:
  static std::vector<int> directories_with(const RecordRun& run, const Copies& copies) {
    std::vector<int> directories;
    for (const Copy& copy : copies.all) {
      if (copy.shares(run) && !copy.failure) directories.push_back(copy.directory.get());
    }
    return directories;
  }

  CopyReaders disks_;
  TwinReader reader_;
};

// A run that is kept, while those that overlap it are compared with it.
class KeptRun {
 public:
  KeptRun(RecordRun& run, const Copies& copies, std::uint64_t store_id, Cipher& cipher)
      : run_(run), copies_(copies), store_id_(store_id), cipher_(cipher), sound_(places_in(run)) {
    if (!sound_.empty()) return;
    RecordRun unchecked = run;
    unchecked.verify = false;
    unsound_ = places_in(unchecked);
  }

  // Notes the records from that number on which only `other` has.
  void compare(const RecordRun& other, std::uint64_t from) {
    SharedReader reader(other, copies_, store_id_, from);
    for (auto record = reader.next(); record && record->header.number < run_.end;
         record = reader.next()) {
      if (differs(record->header)) {
        throw Unusable(fmt::format(
            "{} and {} have different records under the same numbers. If a store was copied over "
            "another, copy it into an empty directory",
            run_.bytes ? "a log" : run_.file, other.bytes ? "a log" : other.file));
      }
      if (!run_.bytes && !sound_.contains(record->header.number)) take(*record, other);
    }
  }

  // Each record goes right behind the one before it, into the room that damage has left.
  void add_patches(std::vector<RecordPatch>& patches) {
    for (auto& [number, bytes] : taken_) {
      const auto next = sound_.upper_bound(number);
      const std::uint64_t begin = next == sound_.begin() ? 0 : std::prev(next)->second.range.end;
      const Range range{begin, begin + bytes.size()};
      if (next != sound_.end() && range.end > next->second.range.begin) continue;
      sound_[number] = {.range = range};
      run_.size = std::max(run_.size, range.end);
      patches.push_back({run_.file, begin, std::move(bytes)});
    }
  }

 private:
  struct Placed {
    RecordHeader header;
    Range range;
  };

  [[nodiscard]] std::map<std::uint64_t, Placed> places_in(const RecordRun& run) const {
    std::map<std::uint64_t, Placed> places;
    SharedReader reader(run, copies_, store_id_);
    while (const auto record = reader.next()) {
      places[record->header.number] = {record->header,
                                       {record->offset, record->offset + record->whole.size()}};
    }
    return places;
  }

  // No record in another store's file passes this store's checksum, which damage could also
  // explain. But damage does not leave a record's number in place between a new checksum and a new
  // opening.
  [[nodiscard]] bool differs(const RecordHeader& theirs) const {
    if (const auto ours = sound_.find(theirs.number); ours != sound_.end()) {
      return ours->second.header.opening != theirs.opening;
    }
    const auto ours = unsound_.find(theirs.number);
    if (ours == unsound_.end()) return false;
    const RecordHeader& header = ours->second.header;
    return header.checksum != 0 && header.checksum != theirs.checksum &&
           header.opening != theirs.opening;
  }

  void take(const StoredRecord& record, const RecordRun& source) {
    std::string bytes;
    if (source.key == run_.key && source.format == run_.format) {
      bytes = record.whole;
    } else if (std::string clear; run_.key == cipher_.keys().current() && run_.format == kFormat &&
                                  decode_record(record, source.key, cipher_, clear)) {
      append_record(bytes, record.header, clear, store_id_, cipher_);
    }
    if (!bytes.empty()) taken_.emplace(record.header.number, std::move(bytes));
  }

  RecordRun& run_;
  const Copies& copies_;
  std::uint64_t store_id_;
  Cipher& cipher_;
  std::map<std::uint64_t, Placed> sound_;    // By number.
  std::map<std::uint64_t, Placed> unsound_;  // What looks like records, if none is sound.
  std::map<std::uint64_t, std::string> taken_;
};

}  // namespace

// An opening appends its records one after another, to one history. So a history that has one of
// them has all the earlier ones too, and everything that came before that opening.
std::uint64_t find_shared_end(const Copy& twin, const Copies& copies, const FoundRecords& found,
                              std::uint64_t store_id) {
  std::vector<RecordRun> runs = found.runs;
  std::ranges::sort(runs, {}, &RecordRun::first);
  const auto opening_from = [&](std::uint64_t number) {
    for (const RecordRun& run : runs) {
      if (run.end <= number) continue;
      SharedReader reader(run, copies, store_id, number);
      if (const auto record = reader.next()) return record->header.opening;
    }
    return found.last_opening;
  };
  DiskReader disk(twin.directory.get());
  const std::vector<std::string> names = list_directory(twin.directory.get());
  for (const std::string& name : std::views::reverse(names)) {
    auto run = parse_records_name(name);
    if (!run || run->end > found.end || run->end <= found.released) continue;
    const UniqueFd file = open_if_present(twin.directory.get(), name);
    run->size = file ? file_size(file.get()) : 0;
    RunReader reader(*run, store_id, disk);
    RecordHeader last;
    while (const auto record = reader.next()) last = record->header;
    // In format 1 the store's id stands for every opening.
    if (last.opening == 0 || last.opening == store_id) continue;
    if (opening_from(last.number) == last.opening) return run->end;
  }
  return 0;
}

std::vector<RecordPatch> reconcile_runs(FoundRecords& found, const Copies& copies,
                                        std::uint64_t store_id, Cipher& cipher) {
  found.sort_runs(cipher.keys().current());
  std::vector<RecordPatch> patches;
  std::uint64_t covered = found.released;
  for (auto run = found.runs.begin(); run != found.runs.end(); ++run) {
    if (run->end <= covered) continue;
    std::optional<KeptRun> kept;
    for (auto other = run + 1; other != found.runs.end() && other->first < run->end; ++other) {
      if (other->end <= covered) continue;
      if (!kept) kept.emplace(*run, copies, store_id, cipher);
      kept->compare(*other, covered);
    }
    if (kept) kept->add_patches(patches);
    covered = run->end;
  }
  return patches;
}

}  // namespace holdfast::store
