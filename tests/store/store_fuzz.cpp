// Recovery on arbitrary logs. The input is cut into short slices that each start a block, and most
// get right checksums, since a fuzzer would never find those and would see only the first check.
#include <algorithm>
#include <cstdlib>
#include <string>

#include "store/recovery.hpp"

namespace holdfast::store {
namespace {

constexpr std::uint64_t kStoreId = 1;
constexpr std::size_t kSlice = 768;
constexpr std::string_view kPieces = "what the pieces file holds";

template <typename T>
void put(std::string& block, std::size_t offset, const T& value) {
  block.replace(offset, sizeof value, bytes_of(value));
}

// Small numbers, so that sections often fit their entry and join up.
void mend_sections(std::string& block, std::size_t from, std::size_t end) {
  for (std::size_t at = from; at + sizeof(SectionHeader) <= end;) {
    auto section = load<SectionHeader>(block, at);
    section.tag &= kFirstExtra | kInPiece | 3;
    section.length = std::min<std::size_t>(section.length % 32, end - at - sizeof section);
    section.offset %= 32;
    put(block, at, section);
    at += sizeof section;
    if (section.length == sizeof(Place)) {
      const auto place = load<Place>(block, at);
      const std::string_view piece = kPieces.substr(place.offset % 8, place.length % 8);
      put(block, at, Place{place.offset % 8, place.length % 8, checksum(piece)});
    }
    at += section.length;
  }
}

std::uint32_t mend_entries(std::string& block, const BatchHeader& header) {
  std::uint32_t summary = 0;
  for (std::size_t i = 0; i < header.entry_count; ++i) {
    const std::size_t offset = sizeof(BatchHeader) + (i * sizeof(Entry));
    auto entry = load<Entry>(block, offset);
    entry.session %= 4;
    entry.payload_offset = kSlice - 256 + (entry.payload_offset % 256);
    if (entry.timer_ms % 8 == 7) continue;
    entry.payload_length %= 64;
    entry.state_size %= 64;
    entry.version %= 64;
    const std::uint32_t origin = (entry.flags & kImage) != 0 ? sizeof(Origin) : 0;
    std::size_t length = origin + entry.payload_length;
    if (header.format == 1) {
      length += entry.state_size + entry.version;  // Where it has the other two lengths.
    } else {
      entry.payload_length += origin;
      mend_sections(block, entry.payload_offset + origin, entry.payload_offset + length);
    }
    entry.checksum =
        checksum_of(entry, std::string_view(block).substr(entry.payload_offset, length));
    put(block, offset, entry);
    summary = checksum(bytes_of(entry.checksum), summary);
  }
  return summary;
}

void mend(std::string& block) {
  auto header = load<BatchHeader>(block);
  const std::uint64_t depth = header.tag[0] % 8;
  if (depth == 7) return;
  header.magic = kBatchMagic;
  header.format = 1 + (header.format % 2);
  header.store_id = kStoreId;
  header.key = kNoKey;
  if (depth < 6) {
    header.entry_count %= 4;
    header.previous_count %= 4;
    header.records_offset = kSlice - 128;
    header.records_length %= 128;
    header.summary_checksum = mend_entries(block, header);
    header.previous_checksum = checksum(
        std::string_view(block).substr(sizeof header + (header.entry_count * sizeof(Entry)),
                                       header.previous_count * sizeof(std::uint64_t)));
  }
  header.checksum = checksum_of(header);
  put(block, 0, header);
}

struct NoWriter final : RecordQueue::Listener {
  void discard(std::string /*file*/, std::uint64_t /*released*/) override {}
  void reader_has_reached(std::uint64_t /*released*/) override {}
};

void require(bool holds) {
  if (!holds) std::abort();
}

void read_records(FoundRecords found, Cipher& cipher) {
  for (RecordRun& run : found.runs) run.verify = run.end % 2 == 0;
  NoWriter writer;
  RecordQueue queue(std::array{-1}, kStoreId, cipher, std::move(found), writer);
  for (int round = 0; round < 3; ++round) {
    const auto records = queue.peek();
    require(records.empty() == (queue.released() == queue.end()));
    for (std::size_t i = 0; i < records.size(); ++i) {
      require(records[i].number == queue.released() + i);
      checksum(records[i].bytes);
    }
    queue.release(records.size());
  }
}

void fuzz(std::string_view input) {
  std::array<std::string, 2> logs;
  for (std::size_t at = 0; at < input.size(); at += kSlice) {
    std::string block(input.substr(at, kSlice));
    block.resize(kBlock);
    const std::size_t log = load<BatchHeader>(block).tag[1] % 2;
    mend(block);
    logs[log] += block;
  }
  logs[1].resize(logs[1].size() - std::min(logs[1].size(), input.size() % kSlice * 6));
  const auto read_pieces = [](const Place& place, std::string& out) {
    out.append(kPieces.substr(std::min(place.offset, kPieces.size()), place.length));
  };
  const auto head = load<BatchHeader>(logs[0] + std::string(sizeof(BatchHeader), '\0'));
  const SyncNote note{head.tag[2], head.sequence, 1, head.opening, 0, head.checksum};
  Cipher cipher = cipher_for({}, kStoreId);
  Recovered found = recover({kStoreId, {logs[0], logs[1]}, {read_pieces}, note}, cipher);
  for (const SavedSession& session : found.sessions) {
    require(session.input.begin() <= session.input.end() &&
            session.output.begin() <= session.output.end());
    require(session.input.end() == session.logged_input &&
            session.output.end() == session.logged_output.end);
  }
  read_records(std::move(found.records), cipher);
}

}  // namespace
}  // namespace holdfast::store

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  holdfast::store::fuzz({data, size});
  return 0;
}
