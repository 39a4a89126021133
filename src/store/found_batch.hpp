#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/format.hpp"
#include "store/run_reader.hpp"

namespace holdfast::store {

// An intact entry, in today's format whichever it was written in.
struct ParsedEntry {
  // As the size of the state, says that it has not changed.
  static constexpr std::uint32_t kSameSize = UINT32_MAX;

  Entry entry;
  std::string_view origin;
  std::string_view sections;  // In clear.
  std::uint64_t sequence = 0;
  KeyId key = kNoKey;
};

// A batch whose header is intact. The rest may be damaged or cut short.
struct FoundBatch {
  // Sections that had to be decrypted or converted are kept in `made`.
  [[nodiscard]] std::optional<ParsedEntry> entry(std::size_t index, Cipher& cipher,
                                                 std::deque<std::string>& made) const;
  // The entries' session ids as they stand, intact or not, as far as the file has them.
  [[nodiscard]] std::vector<std::uint64_t> ids() const;
  [[nodiscard]] std::optional<std::vector<std::uint64_t>> previous_ids() const;
  // Without its bytes. Nothing if no record of it is intact.
  [[nodiscard]] std::optional<RecordRun> run() const;
  [[nodiscard]] std::string_view records() const;
  [[nodiscard]] bool whole() const;
  // Puts each part that passes its own checksum in its place in `out`, which has the full length.
  void copy_intact_parts(std::string& out) const;

  BatchHeader header;
  unsigned log = 0;
  std::uint64_t offset = 0;
  std::string_view bytes;
};

// The store's batches in `logs`, in order. One under a key that the cipher lacks is not verified.
std::vector<FoundBatch> find_batches(std::uint64_t store_id,
                                     const std::array<std::string_view, 2>& logs, Cipher& cipher);

}  // namespace holdfast::store
