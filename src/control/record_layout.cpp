#include "control/record_layout.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstring>

#include "protocol/segment.hpp"

namespace holdfast::control {
namespace {

using protocol::u32;
using protocol::u64;

constexpr u64 kLowHalf = 0xffff'ffff;
constexpr u64 kOffsetMask = (u64{1} << 48) - 1;
constexpr u64 kVersionedBit = u64{1} << 31;
constexpr unsigned kReasonShift = 24;
constexpr u64 kReasonMask = 0x7f;

// SplitMix64's finalizer: each bit of the word changes about half of the result's.
u64 mix(u64 state, u64 word) {
  u64 x = (state ^ word) + 0x9e37'79b9'7f4a'7c15;
  x = (x ^ x >> 30) * 0xbf58'476d'1ce4'e5b9;
  x = (x ^ x >> 27) * 0x94d0'49bb'1331'11eb;
  return x ^ x >> 31;
}

// Keeps one part of a record from passing for another.
enum class Part : u64 { state = 1, progress, origin, options };

// Never zero, so that no cleared cell is sound.
template <typename Words>
u32 checksum(u64 id, Part part, const Words& words) {
  u64 state = mix(id, static_cast<u64>(part));
  for (const u64 word : words) state = mix(state, word);
  return std::max(static_cast<u32>(state >> 32), u32{1});
}

u32 checksum_of(const Origin& origin) {
  return checksum(origin.facts.id, Part::origin,
                  std::bit_cast<std::array<u64, sizeof origin / sizeof(u64)>>(origin));
}

// The application can write the file, so its checksums show damage and not good faith.
bool is_in_range(const protocol::Agreed& agreed) {
  const auto bytes = std::bit_cast<std::array<protocol::u8, sizeof agreed>>(agreed);
  return std::all_of(bytes.begin() + offsetof(protocol::Agreed, scaling), bytes.end(),
                     [](protocol::u8 flag) { return flag <= 1; }) &&
         std::max(agreed.local_scale, agreed.peer_scale) <= protocol::kMaxScale;
}

}  // namespace

Cell cell_of(u64 id, const VersionState& state) {
  const u64 rest = state.incarnation | static_cast<u64>(state.ended) << kReasonShift |
                   (state.versioned ? kVersionedBit : 0);
  const u64 sum = checksum(id, Part::state, std::array{state.version, rest});
  return {state.version, rest | sum << 32};
}

std::optional<VersionState> state_in(u64 id, Cell cell) {
  const VersionState state{
      .version = cell.low,
      .incarnation = static_cast<u32>(cell.high & kLastIncarnation),
      .versioned = (cell.high & kVersionedBit) != 0,
      .ended = static_cast<protocol::Reason>((cell.high & kLowHalf) >> kReasonShift & kReasonMask)};
  return cell_of(id, state) == cell ? std::optional(state) : std::nullopt;
}

// Each word is an offset, whether its direction has ended, and 15 bits of the checksum.
Cell cell_of(u64 id, const Progress& progress) {
  const auto word = [](u64 offset, bool ended) {
    return (offset & kOffsetMask) | (ended ? kOffsetMask + 1 : 0);
  };
  const u64 input = word(progress.input, progress.input_ended);
  const u64 output = word(progress.output_end, progress.output_ended);
  const u64 sum = checksum(id, Part::progress, std::array{input, output}) | 1;
  return {input | sum << 49, output | (sum >> 15) << 49};
}

std::optional<Progress> progress_in(u64 id, Cell cell) {
  const Progress progress{.input = cell.low & kOffsetMask,
                          .output_end = cell.high & kOffsetMask,
                          .input_ended = (cell.low & (kOffsetMask + 1)) != 0,
                          .output_ended = (cell.high & (kOffsetMask + 1)) != 0};
  return cell_of(id, progress) == cell ? std::optional(progress) : std::nullopt;
}

unsigned get_bits(const PackedOptions& packed, unsigned at, unsigned count) {
  unsigned value = 0;
  for (unsigned bit = 0; bit < count; ++bit) {
    value |= (unsigned{packed[(at + bit) / 8]} >> (at + bit) % 8 & 1) << bit;
  }
  return value;
}

RecordSlot slot_of(const Record& record) {
  const u64 id = record.origin.facts.id;
  return {.state = cell_of(id, record.state),
          .progress = cell_of(id, record.progress),
          .origin = record.origin,
          .origin_checksum = checksum_of(record.origin),
          .seq_bands = record.seq_bands};
}

std::optional<Record> record_in(const RecordSlot& slot) {
  const u64 id = slot.origin.facts.id;
  if (id == 0 || slot.origin_checksum != checksum_of(slot.origin) ||
      !is_in_range(slot.origin.facts.agreed)) {
    return std::nullopt;
  }
  const auto state = state_in(id, slot.state);
  const auto progress = progress_in(id, slot.progress);
  if (!state || !progress) return std::nullopt;
  const bool has_options = slot.options_checksum == checksum_of(id, slot.options);
  const unsigned hop_limit = has_options ? get_bits(slot.options, kHopLimitAt, 8) : 0;
  return Record{slot.origin, *state, *progress, slot.seq_bands,
                static_cast<std::uint8_t>(hop_limit)};
}

std::uint16_t checksum_of(u64 id, const PackedOptions& options) {
  const auto words = std::bit_cast<std::array<u32, sizeof options / 4>>(options);
  return static_cast<std::uint16_t>(checksum(id, Part::options, words));
}

std::optional<RecordHeader> RecordHeader::of(int file) {
  RecordHeader header;
  struct stat status{};
  const bool sound = pread(file, &header, sizeof header, 0) == sizeof header &&
                     fstat(file, &status) == 0 && header.format == kFormat && header.id != 0 &&
                     header.first_slots != 0 && header.doublings < 32 &&
                     header.slots() <= kMostSlots &&
                     header.file_bytes() <= static_cast<u64>(status.st_size);
  return sound ? std::optional(header) : std::nullopt;
}

u64 RecordHeader::place(u64 session, u32 probe, u64 slots) {
  return (mix(mix(0, session), probe) >> 32) * slots >> 32;
}

u64 monotonic_ns() {
  const std::chrono::nanoseconds now = std::chrono::steady_clock::now().time_since_epoch();
  return static_cast<u64>(now.count());
}

}  // namespace holdfast::control
