#include "host/row_format.hpp"

#include <endian.h>

#include "base/random.hpp"

namespace holdfast::host {
namespace {

// A single row's section is this, and then its key. The rest of the Moment is the entry's timer.
struct DueTime {
  std::uint64_t boot = 0;
  std::int64_t monotonic_ms = 0;
};

}  // namespace

RowHead head_of(const ports::StoredRow& row) {
  return {row.id, static_cast<std::uint32_t>(row.value.size()),
          static_cast<std::uint16_t>(row.key.size()),
          static_cast<std::uint16_t>((row.due != ports::kNever ? RowHead::kHasDueTime : 0) |
                                     (row.stale ? RowHead::kStale : 0) |
                                     (row.may_repeat ? RowHead::kMayRepeat : 0) |
                                     (row.may_overtake ? RowHead::kMayOvertake : 0) |
                                     (row.stops_in_outages ? RowHead::kStopsInOutages : 0))};
}

void append_row_head(std::string& out, const ports::StoredRow& row, const Boot& boot) {
  out += store::bytes_of(head_of(row));
  if (row.due != ports::kNever) out += store::bytes_of(boot.moment_of(row.due));
}

std::optional<ports::StoredRow> take_row(std::string_view& page, const Boot& boot) {
  while (!page.empty()) {
    const auto head = page.size() >= sizeof(RowHead) ? store::load<RowHead>(page) : RowHead{};
    if (head.row_size() > page.size()) throw store::Unusable("a page of rows ends inside a row");
    const std::string_view bytes = page.substr(0, head.row_size());
    page.remove_prefix(bytes.size());
    if (head.id == 0) continue;
    const bool is_timed = (head.flags & RowHead::kHasDueTime) != 0;
    return ports::StoredRow{
        .id = head.id,
        .key = bytes.substr(head.key_offset(), head.key_size),
        .value = bytes.substr(head.key_offset() + head.key_size),
        .due = is_timed ? boot.time_of(store::load<Moment>(bytes, sizeof head)) : ports::kNever,
        .stale = (head.flags & RowHead::kStale) != 0,
        .may_repeat = (head.flags & RowHead::kMayRepeat) != 0,
        .may_overtake = (head.flags & RowHead::kMayOvertake) != 0,
        .stops_in_outages = (head.flags & RowHead::kStopsInOutages) != 0};
  }
  return std::nullopt;
}

std::optional<SingleRow> SingleRow::of(const store::SavedSession& saved) {
  if (!saved.has(store::kRow) || saved.has(store::kRowPage)) return std::nullopt;
  const auto found = saved.extras.find(store::kRowSection);
  if (found == saved.extras.end() || found->second.size() <= sizeof(DueTime)) {
    throw store::Unusable("a row has no key");
  }
  const std::string_view key = std::string_view(found->second).substr(sizeof(DueTime));
  return SingleRow{static_cast<KeySpace>(key.front()), key.substr(1), saved.state.view()};
}

store::SavedSession SingleRow::entry(std::uint64_t id) const {
  store::SavedSession saved{.id = id, .flags = store::kRow};
  saved.state.assign(value);
  saved.extras[store::kRowSection]
      .append(store::bytes_of(DueTime{}))
      .append(1, static_cast<char>(space))
      .append(key);
  return saved;
}

std::optional<OwnKey> OwnKey::of(const store::SavedSession& saved) {
  const auto row = SingleRow::of(saved);
  if (!row || row->space == KeySpace::application) return std::nullopt;
  std::array<std::uint64_t, 2> words{};
  row->key.copy(reinterpret_cast<char*>(words.data()), sizeof words);
  return OwnKey{row->space, be64toh(words[0]), be64toh(words[1])};
}

std::string OwnKey::bytes() const {
  if (space != KeySpace::message && space != KeySpace::sent) return {};
  return std::string(store::bytes_of(std::array{htobe64(session), htobe64(number)}));
}

void for_each_row(const store::SavedSession& saved, const Boot& boot,
                  const std::function<void(const ports::StoredRow&)>& visit) {
  if (saved.has(store::kRowPage)) {
    std::string_view rest = saved.state.view();
    while (const auto row = take_row(rest, boot)) visit(*row);
  } else if (const auto row = SingleRow::of(saved); row && row->space == KeySpace::application) {
    const auto time = store::load<DueTime>(saved.extras.at(store::kRowSection));
    const Moment due{time.boot, time.monotonic_ms, static_cast<std::int64_t>(saved.timer_ms)};
    visit({saved.id, row->key, row->value, due.wall_ms != 0 ? boot.time_of(due) : ports::kNever,
           saved.has(store::kFoundStale), saved.has(store::kMayRepeat),
           saved.has(store::kMayOvertake), saved.has(store::kStopsInOutages)});
  }
}

void describe_single_row(store::SavedSession& saved, const ports::StoredRow& row,
                         const Boot& boot) {
  saved.flags = store::kRow | (row.stale ? store::kFoundStale : 0) |
                (row.may_repeat ? store::kMayRepeat : 0) |
                (row.may_overtake ? store::kMayOvertake : 0) |
                (row.stops_in_outages ? store::kStopsInOutages : 0);
  if (row.due == ports::kNever) return;
  const Moment due = boot.moment_of(row.due);
  saved.timer_ms = due.wall_ms;
  std::ranges::copy(store::bytes_of(DueTime{due.boot, due.monotonic_ms}),
                    saved.extras.at(store::kRowSection).begin());
  saved.extras_changed = true;
}

std::uint64_t first_row_id() { return (random_id() >> 1) + 1; }

}  // namespace holdfast::host
