#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "holdfast/unique_fd.hpp"
#include "store/disk_reader.hpp"
#include "store/format.hpp"

namespace holdfast::store {

// Encoded records with numbers from `first` to below `end`, in memory or else in `file`.
struct RecordRun {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  std::uint64_t size = 0;
  std::uint64_t opening = 0;  // Of its batch. A file has those of many.
  std::uint16_t format = kFormat;
  KeyId key = kNoKey;
  bool verify = false;  // A run that never left memory needs no checking.
  std::shared_ptr<const std::string> bytes;
  std::string file;
};

struct StoredRecord {
  RecordHeader header;
  std::string_view bytes;  // Encrypted, if its run is.
  std::uint64_t offset = 0;
  std::string_view whole;  // As it is stored, header and all.
};

// Appends a record to `run`, under the cipher's current key.
void append_record(std::string& run, RecordHeader header, std::string_view bytes,
                   std::uint64_t store_id, Cipher& cipher);
// Appends the record's clear bytes to `out`. False if it is not authentic.
bool decode_record(const StoredRecord& record, KeyId key, Cipher& cipher, std::string& out);

// Goes through a run, stepping over damage and erased records. A file is read a little at a time.
class RunReader {
 public:
  // Reads `bytes`, which must outlive it, in place of the run's own.
  RunReader(RecordRun run, std::uint64_t store_id, std::string_view bytes);
  RunReader(RecordRun run, std::uint64_t store_id, DiskReader& disk);

  [[nodiscard]] const RecordRun& run() const { return run_; }
  // Valid until the next call. Gives nothing once the run is used up.
  std::optional<StoredRecord> next();
  // The same, but gives nothing at the first damage.
  std::optional<StoredRecord> next_in_place();
  // Where the record that next() gave ends.
  [[nodiscard]] std::uint64_t offset() const { return offset_; }

 private:
  // All that is at hand from `offset_` on: `length` bytes at least, unless the run ends first.
  std::string_view ahead(std::size_t length);
  [[nodiscard]] std::size_t header_size() const;
  // The header at `offset_`, if a record of this run could have it.
  std::optional<RecordHeader> plausible_header();

  RecordRun run_;
  std::uint64_t store_id_;
  DiskReader* disk_ = nullptr;
  bool opened_ = false;
  UniqueFd file_;
  std::string buffer_;
  std::string_view window_;
  std::uint64_t window_offset_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t least_number_ = run_.first;
};

}  // namespace holdfast::store
