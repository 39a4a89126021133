#include "store/run_reader.hpp"

#include <algorithm>

#include "store/directory.hpp"

namespace holdfast::store {
namespace {

constexpr std::size_t kWindow = std::size_t{256} << 10;

std::string_view context_of(const RecordHeader& header) {
  return bytes_of(header).substr(offsetof(RecordHeader, number));
}

}  // namespace

void append_record(std::string& run, RecordHeader header, std::string_view bytes,
                   std::uint64_t store_id, Cipher& cipher) {
  const std::size_t start = run.size();
  run.append(bytes_of(header)).append(bytes);
  if (cipher.keys().current() != kNoKey) {
    cipher.encrypt(run, start + sizeof header, context_of(header));
  }
  header.length = static_cast<std::uint32_t>(run.size() - start - sizeof header);
  std::memcpy(&run[start], &header, sizeof header);
  header.checksum = record_checksum(std::string_view(run).substr(start), store_id);
  std::memcpy(&run[start], &header.checksum, sizeof header.checksum);
}

bool decode_record(const StoredRecord& record, KeyId key, Cipher& cipher, std::string& out) {
  if (key != kNoKey) return cipher.decrypt(record.bytes, context_of(record.header), out);
  out.append(record.bytes);
  return true;
}

RunReader::RunReader(RecordRun run, std::uint64_t store_id, std::string_view bytes)
    : run_(std::move(run)), store_id_(store_id), window_(bytes) {
  run_.size = bytes.size();
}

RunReader::RunReader(RecordRun run, std::uint64_t store_id, DiskReader& disk)
    : run_(std::move(run)), store_id_(store_id), disk_(run_.bytes ? nullptr : &disk) {
  if (run_.bytes) window_ = *run_.bytes;
}

std::string_view RunReader::ahead(std::size_t length) {
  if (disk_ != nullptr && !opened_) {
    file_ = open_if_present(disk_->directory(), run_.file);
    opened_ = true;
  }
  const bool is_at_hand =
      offset_ >= window_offset_ && offset_ + length <= window_offset_ + window_.size();
  if (disk_ != nullptr && file_ && !is_at_hand) {
    buffer_.clear();
    disk_->read(file_.get(), {offset_, offset_ + std::max(length, kWindow)}, buffer_);
    window_ = buffer_;
    window_offset_ = offset_;
  }
  return window_.substr(std::min(offset_ - window_offset_, window_.size()));
}

std::size_t RunReader::header_size() const {
  return run_.format == 1 ? offsetof(RecordHeader, opening) : sizeof(RecordHeader);
}

std::optional<StoredRecord> RunReader::next() {
  if (auto record = next_in_place()) return record;
  // If damage has spared the header, the bytes that a peer chose need not be searched.
  if (const auto damaged = plausible_header()) {
    const std::uint64_t begin = std::exchange(offset_, offset_ + header_size() + damaged->length);
    if (offset_ == run_.size && damaged->number + 1 == run_.end && damaged->number == least_number_)
      return std::nullopt;
    if (const auto after = plausible_header(); after && after->number == least_number_ + 1) {
      if (auto record = next_in_place()) return record;
    }
    offset_ = begin + 1;
  }
  for (std::string_view bytes; (bytes = ahead(header_size())).size() >= header_size(); ++offset_) {
    if (const std::size_t zeros = std::min(bytes.find_first_not_of('\0'), bytes.size());
        zeros >= header_size()) {
      offset_ += zeros - header_size();
    } else if (auto record = next_in_place()) {
      return record;
    }
  }
  return std::nullopt;
}

std::optional<RecordHeader> RunReader::plausible_header() {
  RecordHeader header{.opening = store_id_};
  if (ahead(header_size()).copy(reinterpret_cast<char*>(&header), header_size()) < header_size()) {
    return std::nullopt;
  }
  const std::size_t length = header_size() + header.length;
  const bool plausible = header.number >= least_number_ && header.number < run_.end &&
                         offset_ + length <= run_.size && header.opening != 0 &&
                         (run_.opening == 0 || header.opening == run_.opening);
  return plausible ? std::optional(header) : std::nullopt;
}

// After damage this is tried on each byte that a peer chose, so the checksum comes last.
std::optional<StoredRecord> RunReader::next_in_place() {
  const auto found = plausible_header();
  if (!found) return std::nullopt;
  const RecordHeader& header = *found;
  const std::size_t length = header_size() + header.length;
  const std::string_view bytes = ahead(length).substr(0, length);
  if (bytes.size() != length ||
      (run_.verify && header.checksum != record_checksum(bytes, store_id_))) {
    return std::nullopt;
  }
  least_number_ = header.number + 1;
  return StoredRecord{header, bytes.substr(header_size()), std::exchange(offset_, offset_ + length),
                      bytes};
}

}  // namespace holdfast::store
