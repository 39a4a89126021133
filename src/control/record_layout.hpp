// The file of version records, one for each service. docs/ticket-format.md gives the layout.
//
// The file is a hash table on the session's id, in host byte order, and is good for one boot.
// Owners make and change records through a mapping (record_map.hpp). The daemon reads, ends and
// frees them with system calls (record_file.hpp).
#pragma once

#include <unistd.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <tuple>

#include "control/version_rule.hpp"
#include "protocol/facts.hpp"

namespace holdfast::control {

// What never changes: the ticket's facts, and what else a refill of the table needs.
struct Origin {
  protocol::Facts facts{};
  std::uint64_t store_id = 0;    // Of the owner that claimed the session.
  std::uint64_t made_at_ns = 0;  // CLOCK_MONOTONIC.
  protocol::Flow flow{};
  protocol::Seq timestamp{};  // Our TSval at that moment. It runs at 1 kHz.
  std::uint32_t scope = 0;    // The interface of a link-local peer.
  std::uint32_t mark = 0;     // Of its segments, after the host's rules.
};

// How far the session's durable state reaches. The offsets do not count a FIN, and come back modulo
// 2^48, which is enough to answer the peer. They never admit a store.
struct Progress {
  std::uint64_t input = 0;
  std::uint64_t output_end = 0;
  bool input_ended = false;
  bool output_ended = false;

  friend bool operator==(const Progress&, const Progress&) = default;
};

struct Record {
  Origin origin;
  VersionState state;
  Progress progress;
  std::uint16_t seq_bands = 0;  // See protocol::Detail.
  std::uint8_t hop_limit = 0;   // As read from the options. Zero if it is the host's default.
};

// Sixteen bytes that change at once. Each holds a checksum that covers the session's id.
struct alignas(16) Cell {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  friend bool operator==(const Cell&, const Cell&) = default;
};

Cell cell_of(std::uint64_t id, const VersionState& state);
Cell cell_of(std::uint64_t id, const Progress& progress);
// Nothing if the cell is damaged, or is another session's.
std::optional<VersionState> state_in(std::uint64_t id, Cell cell);
std::optional<Progress> progress_in(std::uint64_t id, Cell cell);

// The socket options that a resumed socket is given again. The library lays them out.
using PackedOptions = std::array<std::uint8_t, 20>;
constexpr unsigned kHopLimitAt = 84;  // The first of its eight bits.
unsigned get_bits(const PackedOptions& packed, unsigned at, unsigned count);

// A record as the file holds it. Both cells lie in one cache line.
struct alignas(32) RecordSlot {
  Cell state;
  Cell progress;
  Origin origin;  // The slot is free while its id is zero.
  std::uint32_t origin_checksum = 0;
  std::uint16_t options_checksum = 0;
  std::uint16_t seq_bands = 0;
  std::uint32_t crashes = 0;  // The library's count of crashes that the session may have caused.
  PackedOptions options{};
};
static_assert(sizeof(Origin) == 96 && sizeof(RecordSlot) == 160, "a new layout needs a new format");

RecordSlot slot_of(const Record& record);
// Nothing if the slot is free or damaged.
std::optional<Record> record_in(const RecordSlot& slot);
std::uint16_t checksum_of(std::uint64_t id, const PackedOptions& options);

struct RecordHeader {
  static constexpr std::uint64_t kFormat = 0x4846'5652'0000'0001;  // "HFVR" and 1.
  static constexpr std::size_t kBytes = 4096;                      // The slots follow.
  static constexpr std::size_t kMarksAt = 128;  // To the header's end: store ids and their marks.
  static constexpr std::uint64_t kMostSlots = std::uint64_t{1} << 25;
  // With a fifth of the slots free, fewer than one session in 10^12 finds all of its places taken.
  static constexpr std::uint32_t kProbes = 128;

  std::uint64_t format = kFormat;
  std::uint64_t id = 0;  // Random. Each ticket names the file that had its record.
  std::array<char, 40> boot_id{};
  // The file grows by doubling. Records stay where they are, so a search tries each earlier size.
  std::uint32_t first_slots = 0;
  std::uint32_t doublings = 0;

  [[nodiscard]] std::uint64_t slots() const { return std::uint64_t{first_slots} << doublings; }
  [[nodiscard]] std::uint64_t file_bytes() const { return offset_of(slots()); }
  [[nodiscard]] static std::uint64_t offset_of(std::uint64_t index) {
    return kBytes + index * sizeof(RecordSlot);
  }

  // The header of that file. Nothing unless it is sound and the file has all of its slots.
  static std::optional<RecordHeader> of(int file);

  // The first of the session's places that `fits`. The places in the file's present size come
  // first, and a new record takes one of those.
  template <typename Predicate>
  [[nodiscard]] std::optional<std::uint64_t> search(std::uint64_t session, Predicate fits) const {
    for (std::uint32_t size = doublings + 1; size-- > 0;) {
      for (std::uint32_t probe = 0; probe < kProbes; ++probe) {
        const std::uint64_t index = place(session, probe, std::uint64_t{first_slots} << size);
        if (fits(index)) return index;
      }
    }
    return std::nullopt;
  }

 private:
  static std::uint64_t place(std::uint64_t session, std::uint32_t probe, std::uint64_t slots);
};

// Words at the end of the header, by their offsets. Each is zero in a new file.
enum class HeaderWord : std::uint8_t {
  // The daemon's: the oldest input that is unhandled and no longer waited for, or zero.
  // If it is negative, the table does not list all such input, which came before minus that time.
  lapsed_since = 72,
  overtaken_before = 80,  // The owners'. See WaitingInput::note_overtaking().
  runs_until = 88,        // The owners'. See client/runs.hpp.
  // The daemon's. The peers' addresses that may have input which the table lacks, each as its
  // stray_bit(), and the time until which that holds.
  stray_addresses = 104,
  strays_until = 112,
  // The daemon's, in milliseconds of CLOCK_MONOTONIC: no input from before then is unhandled.
  handled_before = 120,
};

// The same, of 32 bits.
enum class HeaderNumber : std::uint8_t {
  held_up_at = 68,      // Everyone's, in seconds of CLOCK_MONOTONIC. See doubt.hpp.
  listeners = 96,       // The daemon's: how many owners listen.
  doubt_seconds = 100,  // The daemon's: one more than that setting, or zero up to release 0.6.0.
};

// For the daemon. A word that cannot be read is zero, and one that cannot be written stays behind.
inline std::int64_t header_word(int file, HeaderWord word) {
  std::int64_t value = 0;
  return pread(file, &value, sizeof value, static_cast<off_t>(word)) == sizeof value ? value : 0;
}

inline void set_header_word(int file, HeaderWord word, std::int64_t value) {
  std::ignore = pwrite(file, &value, sizeof value, static_cast<off_t>(word));
}

inline void set_header_number(int file, HeaderNumber number, std::uint32_t value) {
  std::ignore = pwrite(file, &value, sizeof value, static_cast<off_t>(number));
}

inline std::uint64_t stray_bit(const protocol::Ip& peer) {
  std::uint32_t hash = 0;
  for (const std::uint32_t word : peer.words) hash = (hash ^ word ^ word >> 16) * 0x9e37'79b1;
  return std::uint64_t{1} << (hash >> 26);
}

// It has to be repeated, so that new connections do not wait for a daemon that has died.
inline void announce_strays(int file, std::uint64_t addresses, protocol::Millis now) {
  constexpr protocol::Millis kLastsMs = 3000;
  set_header_word(file, HeaderWord::strays_until, now + kLastsMs);
  set_header_word(file, HeaderWord::stray_addresses, static_cast<std::int64_t>(addresses));
}

std::uint64_t monotonic_ns();

}  // namespace holdfast::control
