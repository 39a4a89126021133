// Rows as a store holds them. docs/store-format.md describes each field.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "host/boot.hpp"
#include "ports/journal.hpp"

namespace holdfast::host {

// A page is a series of rows. Each is this, its Moment if it has a due time, its key and its value.
struct RowHead {
  static constexpr std::uint16_t kHasDueTime = 1;
  static constexpr std::uint16_t kStale = 2;
  static constexpr std::uint16_t kMayRepeat = 4;
  static constexpr std::uint16_t kMayOvertake = 8;
  static constexpr std::uint16_t kStopsInOutages = 16;

  [[nodiscard]] std::size_t key_offset() const {
    return sizeof(RowHead) + ((flags & kHasDueTime) != 0 ? sizeof(Moment) : 0);
  }
  [[nodiscard]] std::size_t row_size() const { return key_offset() + key_size + value_size; }

  std::uint64_t id = 0;  // Zero once the row is erased.
  std::uint32_t value_size = 0;
  std::uint16_t key_size = 0;
  std::uint16_t flags = 0;
};

RowHead head_of(const ports::StoredRow& row);
// Appends all that comes before the row's key.
void append_row_head(std::string& out, const ports::StoredRow& row, const Boot& boot);
// The first row of `page` that is not erased, which it then leaves behind. Throws store::Unusable.
std::optional<ports::StoredRow> take_row(std::string_view& page, const Boot& boot);

// A single row is an entry of its own. The first byte of its key says whose it is.
enum class KeySpace : char {
  application = 'a',
  lineage = 'l',
  message = 'm',
  number = 'n',
  overtaking = 'o',
  sent = 's'
};

struct SingleRow {
  // Nothing if the entry is a session or a page. Throws store::Unusable.
  static std::optional<SingleRow> of(const store::SavedSession& saved);
  [[nodiscard]] store::SavedSession entry(std::uint64_t id) const;

  KeySpace space;
  std::string_view key;  // Without its space.
  std::string_view value;
};

// The key of a single row that is not the application's.
struct OwnKey {
  static std::optional<OwnKey> of(const store::SavedSession& saved);
  [[nodiscard]] std::string bytes() const;
  auto operator<=>(const OwnKey&) const = default;

  KeySpace space;
  std::uint64_t session = 0;
  std::uint64_t number = 0;
};

// Calls `visit` with each of the application's rows in that entry. Throws store::Unusable.
void for_each_row(const store::SavedSession& saved, const Boot& boot,
                  const std::function<void(const ports::StoredRow&)>& visit);
// Gives a single row's entry the flags and the due time of `row`.
void describe_single_row(store::SavedSession& saved, const ports::StoredRow& row, const Boot& boot);

// Entries are named at random, so ids may be counted up from any such number.
std::uint64_t first_row_id();

}  // namespace holdfast::host
