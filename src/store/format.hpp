// The layout of a store's files. docs/store-format.md describes each field.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/cipher.hpp"
#include "holdfast/ticket.hpp"
#include "store/ranges.hpp"

namespace holdfast::store {

static_assert(std::endian::native == std::endian::little, "the structs below are the disk format");

// A store that must not be used or changed. Starting again will not help.
class Unusable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class WrongKey : public Unusable {
 public:
  using Unusable::Unusable;
};

// Every earlier format is read too.
constexpr std::uint16_t kFormat = 2;
// Only `identity` has this format, and only while the store may have pages of rows. A release that
// cannot read those can thus still take back any other store.
constexpr std::uint16_t kFormatWithPages = 3;
// That of `identity` for good, once the store is a gateway's. Release 0.6.0 would serve it alone.
constexpr std::uint16_t kFormatOfWorker = 4;
// That of each batch in a log whose checkpoint may name shelves. Release 0.6.0 would miss their
// sessions.
constexpr std::uint16_t kFormatWithShelves = 4;
constexpr std::uint16_t kLatestFormat = kFormatOfWorker;
constexpr std::size_t kBlock = 4096;

// The files that are overwritten in place: the two logs, and then the pieces.
constexpr std::array<const char*, 3> kFileNames{"log-0", "log-1", "pieces"};
constexpr unsigned kPiecesFile = 2;

using Magic = std::array<char, 8>;
constexpr Magic kIdentityMagic{'H', 'F', 'S', 'T', 'O', 'R', 'I', 'D'};
constexpr Magic kBatchMagic{'H', 'F', 'S', 'B', 'A', 'T', 'C', 'H'};

struct Identity {
  Magic magic = kIdentityMagic;
  std::uint32_t format = kFormat;
  std::uint32_t checksum = 0;
  std::uint64_t store_id = 0;
};

// A batch's flag: some unreleased records were written before the store had a key.
constexpr std::uint16_t kClearRecords = 1;
// The last server to open the store was a plain one. Release 0.3.0 clears this.
constexpr std::uint16_t kServedPlain = 2;
// The batch was given to two copies of the store. Releases up to 0.4.0 clear this.
constexpr std::uint16_t kMirrored = 4;

struct BatchHeader {
  [[nodiscard]] std::uint64_t length() const {
    return (records_offset + records_length + kBlock - 1) / kBlock * kBlock;
  }
  [[nodiscard]] bool checkpointing() const { return replay_from != log_first; }

  Magic magic = kBatchMagic;
  std::uint32_t checksum = 0;
  std::uint16_t format = kFormat;
  std::uint16_t flags = 0;
  std::uint64_t store_id = 0;
  std::uint64_t sequence = 0;
  std::uint64_t opening = 0;  // Drawn at random each time that the store is opened.
  std::uint64_t log_first = 0;
  std::uint64_t replay_from = 0;  // Equals log_first once this log's checkpoint is complete.
  std::uint32_t entry_count = 0;
  std::uint32_t previous_count = 0;
  std::uint32_t previous_checksum = 0;
  std::uint32_t summary_checksum = 0;  // Tells a mixture of two attempts from one whole batch.
  std::uint64_t records_offset = 0;
  std::uint64_t records_length = 0;
  std::uint64_t records_end = 0;
  std::uint64_t records_released = 0;
  std::uint32_t predecessor = 0;  // The checksum of the preceding batch's header.
  KeyId key = kNoKey;
  Cipher::Tag tag{};
};
static_assert(sizeof(BatchHeader) == 128);

// Flags that describe an entry.
constexpr std::uint32_t kImage = 1;
constexpr std::uint32_t kHasExtras = 2;
constexpr std::uint32_t kForgotten = 4;
constexpr std::uint32_t kEntryFlags = kImage | kHasExtras | kForgotten;
// These two together say that the entry names a shelf, and has its id in the place of a session's.
constexpr std::uint32_t kNamesShelf = kHasExtras | kForgotten;
// Flags that describe its session. The store keeps any other bit that the caller sets, too.
constexpr std::uint32_t kInputEnded = 8;
constexpr std::uint32_t kOutputEnded = 16;
constexpr std::uint32_t kEndDelivered = 32;
constexpr std::uint32_t kWantsRoom = 64;
constexpr std::uint32_t kDiscardsInput = 128;
// One of eight bits from this one on says which callback has thrown for it, and had it set aside.
constexpr std::uint32_t kThrewFirst = 256;
// It is no session but a row of the table, whose value is in the place of the state.
constexpr std::uint32_t kRow = 1U << 16;
// A row, or a session that could not be judged yet, that was found in an old copy of the store.
constexpr std::uint32_t kFoundStale = 1U << 17;
// Its input has not been offered, and so is more than a part of a message.
constexpr std::uint32_t kInputWaits = 1U << 18;
// The application was told that it is gone, by a server that could not resume it.
constexpr std::uint32_t kGivenUp = 1U << 19;
// As in DueRow, of a row or of a session that has not been resumed.
constexpr std::uint32_t kMayRepeat = 1U << 22;
// Beside kRow, says that the state is a page of several rows.
constexpr std::uint32_t kRowPage = 1U << 23;
// Its input has been read, although an earlier connection of its address may have some that waits.
constexpr std::uint32_t kWentAhead = 1U << 24;
// The session's timer, or the row, is not waiting for some earlier input.
constexpr std::uint32_t kMayOvertake = 1U << 25;
// Its input came from a peer that others had stopped waiting for.
constexpr std::uint32_t kCameLate = 1U << 26;
// Its output was ended by a drain.
constexpr std::uint32_t kDrained = 1U << 27;
// These three are as in ports::Progress.
constexpr std::uint32_t kWasPaused = 1U << 28;
constexpr std::uint32_t kFinished = 1U << 29;
constexpr std::uint32_t kOwesMark = 1U << 30;
// Beside kRow, where no session's flag can be meant. As in ports::StoredRow.
constexpr std::uint32_t kStopsInOutages = kWasPaused;

struct Entry {
  std::uint32_t checksum = 0;
  std::uint32_t flags = 0;
  std::uint64_t session = 0;
  std::uint64_t input_end = 0;
  std::uint64_t input_begin = 0;
  std::uint64_t output_begin = 0;
  std::uint64_t output_end = 0;
  std::uint64_t timer_ms = 0;
  std::uint64_t payload_offset = 0;
  std::uint32_t payload_length = 0;
  std::uint32_t state_size = 0;
  std::uint64_t version = 0;
};
static_assert(sizeof(Entry) == 80);

// What never changes about a session, once any PROXY header is read. It leads the payload of an
// image, and is never encrypted.
struct Origin {
  std::array<std::uint8_t, 16> peer_ip{};
  std::uint16_t peer_port = 0;
  // Which of the upstreams with this address it was dialled for, from 1, or zero if unknown.
  std::uint16_t upstream_place = 0;
  std::uint16_t most_rows = 0;  // That a page of rows may hold.
  std::uint16_t reserved = 0;
  std::array<std::byte, Ticket::kSize> ticket{};
};
static_assert(sizeof(Origin) == 152);

// The tags of sections. The first three hold bytes of that part of a session or, with kInPiece
// added, a Place that has them.
constexpr std::uint32_t kState = 1;
constexpr std::uint32_t kInput = 2;
constexpr std::uint32_t kOutput = 3;
// These two say what a piece of a shelf is.
constexpr std::uint32_t kShelvedImage = 4;
constexpr std::uint32_t kShelfIndex = 5;
constexpr std::uint32_t kInPiece = 16;
constexpr std::uint32_t kFirstExtra = 256;
constexpr std::uint32_t kRowSection = 256;
constexpr std::uint32_t kStepsSection = 257;
constexpr std::uint32_t kArrivalSection = 258;
constexpr std::uint32_t kLeftAloneSection = 259;
constexpr std::uint32_t kTlsSection = 300;

// The rest of a payload is sections, each of which is this and then its bytes.
struct SectionHeader {
  std::uint32_t tag = 0;
  std::uint32_t length = 0;
  std::uint64_t offset = 0;  // In the state or the stream.
};

// Where the pieces file holds some bytes of a session.
struct Place {
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  std::uint32_t checksum = 0;
};
constexpr std::size_t kLongestPiece = std::size_t{64} << 10;
inline Range range_of(const Place& place) { return {place.offset, place.offset + place.length}; }

// A shelf's index is a piece with one of these for each session that was put there.
struct ShelfSlot {
  std::uint64_t session = 0;
  Place place;  // Of its image.
};
constexpr std::size_t kShelfSlots = 256;

// The only section of an entry that names a shelf.
struct ShelfName {
  [[nodiscard]] bool has(std::size_t slot) const { return (held[slot / 8] >> (slot % 8) & 1) != 0; }
  void set(std::size_t slot, bool is_held) {
    if (has(slot) != is_held) held[slot / 8] ^= 1U << (slot % 8);
  }

  Place index;
  KeyId key = kNoKey;  // Of all its pieces.
  std::uint32_t reserved = 0;
  std::array<std::uint8_t, kShelfSlots / 8> held{};  // A bit for each session that is still there.
};

// In place of a record's session, says that its peer may never have been acknowledged.
constexpr std::uint64_t kInDoubt = 0;

struct RecordHeader {
  std::uint32_t checksum = 0;
  std::uint32_t length = 0;
  std::uint64_t number = 0;
  std::uint64_t session = 0;
  std::uint64_t opening = 0;  // Absent in format 1, whose records are named by the store's id.
};

// What the lease file says of the last batch that was synced. It is not synced itself, so it may
// be missing or behind, but it is never ahead of what the disk once held.
struct SyncNote {
  std::uint64_t store_id = 0;
  std::uint64_t sequence = 0;
  std::uint64_t opening = 0;
  std::uint64_t records_end = 0;
  std::uint64_t records_released = 0;
  std::uint32_t header_checksum = 0;
  std::uint32_t checksum = 0;
};

template <typename T>
std::string_view bytes_of(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// REQUIRES: a whole T lies at `offset`.
template <typename T>
T load(std::string_view bytes, std::size_t offset = 0) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

// CRC-32C, continuing from `so_far`.
std::uint32_t checksum(std::string_view bytes, std::uint32_t so_far = 0);
std::uint32_t checksum_of(const BatchHeader& header);
std::uint32_t checksum_of(const Entry& entry, std::string_view payload);
std::uint32_t checksum_of(const SyncNote& note);
bool is_piece(const Place& place, std::string_view bytes);
// Of a whole record, header and all.
std::uint32_t record_checksum(std::string_view record, std::uint64_t store_id);

// The header that `bytes` starts with, if it is intact and its parts are in order.
std::optional<BatchHeader> parse_header(std::string_view bytes);

// What encrypted bytes are bound to, so that they cannot be moved to another place.
std::string_view signed_part(const BatchHeader& header);
using EntryContext = std::array<char, 16 + sizeof(Entry) + sizeof(Origin)>;
EntryContext entry_context(const BatchHeader& header, Entry entry, std::string_view origin);
struct PieceContext {
  std::uint64_t session;
  std::uint64_t tag;
  std::uint64_t offset;
};

Cipher cipher_for(const Keys& keys, std::uint64_t store_id);
// Throws WrongKey unless data under `key` can be read.
void require_key(const Keys& keys, KeyId key);
// For a store that has been used, and never with a key. Throws WrongKey if `keys` refuse that.
void admit_clear_store(const Keys& keys);

}  // namespace holdfast::store
