#include "store/found_batch.hpp"

#include <algorithm>

#include "store/huge_pages.hpp"

namespace holdfast::store {
namespace {

// Empty if any of it lies outside `bytes`.
std::string_view slice(std::string_view bytes, std::uint64_t offset, std::uint64_t length) {
  if (offset > bytes.size() || length > bytes.size() - offset) return {};
  return bytes.substr(offset, length);
}

std::size_t origin_length(const Entry& entry) {
  return (entry.flags & kImage) != 0 ? sizeof(Origin) : 0;
}

// Format 1 had no sections. Its payload was the whole state, if any, and the ends of both streams.
struct Lengths1 {
  std::uint32_t state;
  std::uint32_t input;
  std::uint32_t output;
};
constexpr std::uint32_t kHasState1 = 2;

Lengths1 lengths_1(const Entry& entry) {
  return load<Lengths1>(bytes_of(entry), offsetof(Entry, payload_length));
}

std::string convert_1(Entry& entry, std::string_view payload) {
  const Lengths1 lengths = lengths_1(entry);
  std::string sections;
  for (const SectionHeader section :
       {SectionHeader{kState, lengths.state, 0},
        SectionHeader{kInput, lengths.input, entry.input_end - lengths.input},
        SectionHeader{kOutput, lengths.output, entry.output_end - lengths.output}}) {
    sections.append(bytes_of(section)).append(payload.substr(0, section.length));
    payload.remove_prefix(section.length);
  }
  entry.state_size = (entry.flags & kHasState1) != 0 ? lengths.state : ParsedEntry::kSameSize;
  entry.flags &= ~kHasState1;
  entry.version = 0;
  return sections;
}

struct StoredEntry {
  Entry entry;
  std::string_view payload;
};

std::optional<StoredEntry> stored_entry(const FoundBatch& batch, std::size_t index) {
  const auto slot =
      slice(batch.bytes, sizeof(BatchHeader) + (index * sizeof(Entry)), sizeof(Entry));
  if (slot.empty()) return std::nullopt;
  const auto entry = load<Entry>(slot);
  std::uint64_t length = entry.payload_length;
  if (batch.header.format == 1) {
    const Lengths1 lengths = lengths_1(entry);
    length = origin_length(entry) + lengths.state + lengths.input + lengths.output;
  }
  const auto payload = slice(batch.bytes, entry.payload_offset, length);
  if (payload.size() != length || length < origin_length(entry) ||
      entry.checksum != checksum_of(entry, payload)) {
    return std::nullopt;
  }
  return StoredEntry{entry, payload};
}

// A block never moves, so many entries can share one.
std::string& block_with_room(std::deque<std::string>& made, std::size_t size) {
  constexpr std::size_t kLargestBlock = std::size_t{16} << 20;
  constexpr std::size_t kGrowth = 16;
  if (made.empty() || made.back().capacity() - made.back().size() < size) {
    const std::size_t last = made.empty() ? kBlock : made.back().capacity();
    reserve_huge_pages(made.emplace_back(),
                       std::max(size, std::min(kGrowth * last, kLargestBlock)));
  }
  return made.back();
}

RecordRun run_of(const BatchHeader& header) {
  return {.end = header.records_end,
          .opening = header.opening,
          .format = std::min(header.format, kFormat),
          .key = header.key,
          .verify = true};
}

}  // namespace

std::optional<ParsedEntry> FoundBatch::entry(std::size_t index, Cipher& cipher,
                                             std::deque<std::string>& made) const {
  const auto stored = stored_entry(*this, index);
  if (!stored) return std::nullopt;
  ParsedEntry parsed{stored->entry, stored->payload.substr(0, origin_length(stored->entry)),
                     stored->payload.substr(origin_length(stored->entry)), header.sequence,
                     header.key};
  if (header.format == 1) {
    parsed.sections = made.emplace_back(convert_1(parsed.entry, parsed.sections));
  } else if (header.key != kNoKey) {
    const EntryContext context = entry_context(header, parsed.entry, parsed.origin);
    std::string& block = block_with_room(made, parsed.sections.size());
    const std::size_t start = block.size();
    if (!cipher.decrypt(parsed.sections, bytes_of(context), block)) return std::nullopt;
    parsed.sections = std::string_view(block).substr(start);
  }
  return parsed;
}

std::vector<std::uint64_t> FoundBatch::ids() const {
  std::vector<std::uint64_t> ids;
  for (std::size_t at = sizeof header;
       ids.size() < header.entry_count && at + sizeof(Entry) <= bytes.size(); at += sizeof(Entry)) {
    ids.push_back(load<Entry>(bytes, at).session);
  }
  return ids;
}

std::optional<std::vector<std::uint64_t>> FoundBatch::previous_ids() const {
  const std::size_t length = header.previous_count * sizeof(std::uint64_t);
  const auto table = slice(bytes, sizeof header + (header.entry_count * sizeof(Entry)), length);
  if (table.size() != length || checksum(table) != header.previous_checksum) return std::nullopt;
  std::vector<std::uint64_t> ids;
  for (std::size_t at = 0; at < length; at += sizeof(std::uint64_t)) {
    ids.push_back(load<std::uint64_t>(table, at));
  }
  return ids;
}

std::string_view FoundBatch::records() const {
  return bytes.substr(std::min<std::uint64_t>(header.records_offset, bytes.size()),
                      header.records_length);
}

std::optional<RecordRun> FoundBatch::run() const {
  RunReader reader(run_of(header), header.store_id, records());
  const auto first = reader.next();
  if (!first) return std::nullopt;
  RecordRun run = reader.run();
  run.first = first->header.number;
  return run;
}

bool FoundBatch::whole() const {
  if (bytes.size() != header.length() || !previous_ids()) return false;
  std::uint32_t summary = 0;
  for (std::size_t i = 0; i < header.entry_count; ++i) {
    const auto stored = stored_entry(*this, i);
    if (!stored) return false;
    summary = checksum(bytes_of(stored->entry.checksum), summary);
  }
  RunReader reader(run_of(header), header.store_id, records());
  while (const auto record = reader.next_in_place()) {
    summary = checksum(bytes_of(record->header.checksum), summary);
  }
  return summary == header.summary_checksum;
}

void FoundBatch::copy_intact_parts(std::string& out) const {
  const auto copy = [&](std::string_view part) {
    if (!part.empty()) part.copy(&out[part.data() - bytes.data()], part.size());
  };
  const auto slot_of = [](std::size_t index) {
    return sizeof(BatchHeader) + (index * sizeof(Entry));
  };
  for (std::size_t i = 0; i < header.entry_count; ++i) {
    const auto stored = stored_entry(*this, i);
    if (!stored) continue;
    copy(slice(bytes, slot_of(i), sizeof(Entry)));
    copy(stored->payload);
  }
  if (previous_ids()) {
    copy(slice(bytes, slot_of(header.entry_count), header.previous_count * sizeof(std::uint64_t)));
  }
  RunReader reader(run_of(header), header.store_id, records());
  while (const auto record = reader.next()) copy(record->whole);
}

// Every block is tried, so that no damage can hide the batches after it. Leftovers from a log's
// earlier use are found too, and sort ahead of where replay starts.
std::vector<FoundBatch> find_batches(std::uint64_t store_id,
                                     const std::array<std::string_view, 2>& logs, Cipher& cipher) {
  std::vector<FoundBatch> found;
  for (unsigned log = 0; log < logs.size(); ++log) {
    for (std::size_t offset = 0; offset < logs[log].size(); offset += kBlock) {
      const auto header = parse_header(logs[log].substr(offset));
      if (!header || header->store_id != store_id || header->format > kLatestFormat) continue;
      const bool forged = header->key != kNoKey && cipher.keys().can_read(header->key) &&
                          !cipher.verify(header->key, header->opening, header->sequence,
                                         signed_part(*header), header->tag);
      if (!forged)
        found.push_back({*header, log, offset, logs[log].substr(offset, header->length())});
    }
  }
  // A store that has had a key never goes without, so a clear batch after that is forged too.
  std::uint64_t keyed_from = UINT64_MAX;
  for (const FoundBatch& batch : found) {
    if (batch.header.key != kNoKey) keyed_from = std::min(keyed_from, batch.header.sequence);
  }
  std::erase_if(found, [&](const FoundBatch& batch) {
    return batch.header.key == kNoKey && batch.header.sequence >= keyed_from;
  });
  const auto sequence = [](const FoundBatch& batch) { return batch.header.sequence; };
  std::ranges::sort(found, {}, sequence);
  found.erase(std::ranges::unique(found, {}, sequence).begin(), found.end());
  return found;
}

}  // namespace holdfast::store
