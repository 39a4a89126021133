#include "control/record_map.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "base/check.hpp"
#include "holdfast/error.hpp"

namespace holdfast::control {
namespace {

__extension__ using Wide = unsigned __int128;

// std::atomic_ref would go through libatomic, whose fallback is a lock of one process's own.
Cell compare_and_swap(Cell& cell, Cell expected, Cell next) {
  return std::bit_cast<Cell>(__sync_val_compare_and_swap(
      reinterpret_cast<Wide*>(&cell), std::bit_cast<Wide>(expected), std::bit_cast<Wide>(next)));
}

Cell load(Cell& cell) { return compare_and_swap(cell, {}, {}); }

Cell exchange(Cell& cell, Cell next) {
  Cell seen;
  while (compare_and_swap(cell, seen, next) != seen) seen = load(cell);
  return seen;
}

std::atomic_ref<protocol::u64> id_in(RecordSlot& slot) {
  return std::atomic_ref(slot.origin.facts.id);
}

Progress bounded(Progress progress, std::uint64_t output_bound) {
  if (progress.output_end > output_bound) {
    progress.output_end = output_bound;
    progress.output_ended = false;
  }
  return progress;
}

// For a signal handler, which can take no lock. A service has at most 512 owners.
std::array<std::atomic<const RecordMap*>, 1024> listed_maps;

void replace_listed(const RecordMap* old, const RecordMap* next) {
  for (auto& place : listed_maps) {
    if (const RecordMap* expected = old; place.compare_exchange_strong(expected, next)) return;
  }
}

RecordHeader header_of(int file) {
  const auto header = RecordHeader::of(file);
  if (!header) throw std::system_error(Errc::no_record, "map the version records");
  return *header;
}

std::byte* map(int file, std::size_t bytes) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  check(start == MAP_FAILED ? -1 : 0, "map the version records");
  return static_cast<std::byte*>(start);
}

}  // namespace

HeldRecord::HeldRecord(const RecordMap& map, RecordSlot& slot, const Record& record)
    : map_(&map),
      slot_(&slot),
      id_(record.origin.facts.id),
      origin_(record.origin),
      state_(record.state),
      progress_(record.progress),
      state_cell_(cell_of(id_, state_)),
      progress_cell_(cell_of(id_, progress_)) {}

bool HeldRecord::is_orphaned() const { return map_->is_ruined() && !present_state(); }

bool HeldRecord::swap(const VersionState& next) {
  const Cell cell = cell_of(id_, next);
  if (compare_and_swap(slot_->state, state_cell_, cell) != state_cell_ && !is_orphaned())
    return false;
  state_ = next;
  state_cell_ = cell;
  return true;
}

// A predecessor that had swapped its version before we took the record may still swap its offsets,
// once. So a difference is ours to overwrite for as long as the state is ours.
bool HeldRecord::swap(const Progress& next) {
  const Cell cell = cell_of(id_, bounded(next, output_bound_));
  for (Cell expected = progress_cell_;;) {
    const Cell found = compare_and_swap(slot_->progress, expected, cell);
    if (found == expected || is_orphaned()) break;
    if (load(slot_->state) != state_cell_) return false;
    expected = found;
  }
  progress_ = next;
  progress_cell_ = cell;
  return true;
}

bool HeldRecord::bound_output(std::uint64_t end) {
  const Progress before = bounded(progress_, std::exchange(output_bound_, end));
  return before == bounded(progress_, end) || swap(progress_);
}

std::optional<VersionState> HeldRecord::present_state() const {
  return state_in(id_, load(slot_->state));
}

void HeldRecord::set_options(const PackedOptions& options) {
  options_ = options;
  if (load(slot_->state) != state_cell_) return;
  slot_->options = options;
  slot_->options_checksum = checksum_of(id_, options);
}

std::optional<PackedOptions> HeldRecord::options() const {
  const PackedOptions options = slot_->options;
  if (slot_->options_checksum != checksum_of(id_, options)) return std::nullopt;
  return options;
}

RecordMap::RecordMap(int file) : header_(header_of(file)), start_(map(file, header_.file_bytes())) {
  replace_listed(nullptr, this);
}

RecordMap::~RecordMap() {
  replace_listed(this, nullptr);
  munmap(start_, header_.file_bytes());
}

bool RecordMap::is_ruined() const {
  return std::atomic_ref(reinterpret_cast<RecordHeader*>(start_)->id) != header_.id;
}

bool RecordMap::absorb_fault(const void* address) {
  for (const RecordMap* const map : listed_maps) {
    if (map == nullptr || std::less<>()(address, static_cast<const void*>(map->start_)) ||
        !std::less<>()(address,
                       static_cast<const void*>(map->start_ + map->header_.file_bytes()))) {
      continue;
    }
    return mmap(map->start_, map->header_.file_bytes(), PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0) != MAP_FAILED;
  }
  return false;
}

bool RecordMap::outgrown() const {
  return std::atomic_ref(reinterpret_cast<RecordHeader*>(start_)->doublings) != header_.doublings &&
         !is_ruined();
}

void RecordMap::map_pages() const { madvise(start_, header_.file_bytes(), MADV_POPULATE_READ); }

void RecordMap::prefetch(std::uint64_t id) const {
  constexpr std::size_t kCacheLine = 64;
  const auto first = header_.search(id, [](std::uint64_t /*index*/) { return true; });
  const std::byte* const slot = start_ + RecordHeader::offset_of(first.value_or(0));
  for (std::size_t at = 0; at < sizeof(RecordSlot); at += kCacheLine)
    __builtin_prefetch(slot + at, 1);
}

RecordSlot& RecordMap::slot_at(std::uint64_t index) const {
  return *reinterpret_cast<RecordSlot*>(start_ + RecordHeader::offset_of(index));
}

std::span<Cell> RecordMap::marks() const {
  static_assert(sizeof(RecordHeader) <= RecordHeader::kMarksAt);
  return {reinterpret_cast<Cell*>(start_ + RecordHeader::kMarksAt),
          (RecordHeader::kBytes - RecordHeader::kMarksAt) / sizeof(Cell)};
}

Cell* RecordMap::find_mark(std::uint64_t key, std::uint64_t near) const {
  const std::span<Cell> cells = marks();
  for (std::size_t probe = 0; probe < cells.size(); ++probe) {
    Cell& cell = cells[(near % cells.size() + probe) % cells.size()];
    // A swap would take the cache line from the workers whose marks are passed over.
    if (std::atomic_ref(cell.low) == key) return &cell;
  }
  return nullptr;
}

std::uint64_t RecordMap::mark(std::uint64_t store_id, Mark kind) const {
  const std::uint64_t key = store_id ^ static_cast<std::uint64_t>(kind);
  Cell* const cell = find_mark(key, key);
  const Cell seen = cell != nullptr ? load(*cell) : Cell{};
  return seen.low == key ? seen.high : 0;
}

void RecordMap::set_mark(std::uint64_t store_id, Mark kind, std::uint64_t value) const {
  const std::uint64_t key = store_id ^ static_cast<std::uint64_t>(kind);
  for (;;) {
    Cell* cell = find_mark(key, key);
    if (cell == nullptr) cell = find_mark(0, key);
    if (cell == nullptr) {
      evict_mark();
    } else if (const Cell seen = load(*cell); seen.low == key || seen.low == 0) {
      if (compare_and_swap(*cell, seen, {key, value}) == seen) return;
    }
  }
}

bool RecordMap::swap_mark(std::uint64_t store_id, Mark kind, std::uint64_t from,
                          std::uint64_t to) const {
  const std::uint64_t key = store_id ^ static_cast<std::uint64_t>(kind);
  Cell* const cell = find_mark(key, key);
  return cell != nullptr && compare_and_swap(*cell, {key, from}, {key, to}) == Cell{key, from};
}

void RecordMap::erase_mark(std::uint64_t store_id, Mark kind) const {
  const std::uint64_t key = store_id ^ static_cast<std::uint64_t>(kind);
  while (Cell* const cell = find_mark(key, key)) {
    if (const Cell seen = load(*cell); seen.low == key) compare_and_swap(*cell, seen, {});
  }
}

// A key does not say what kind it is, but only the backlog of such a pair has its top bit set.
std::vector<std::uint64_t> RecordMap::marked_stores() const {
  std::vector<std::uint64_t> ids;
  for (Cell& cell : marks()) {
    const std::uint64_t key = load(cell).low;
    const std::uint64_t id = key ^ static_cast<std::uint64_t>(Mark::change);
    if (key != 0 && mark(id, Mark::backlog) >> 63 != 0) ids.push_back(id);
  }
  return ids;
}

// The lowest Mark::change is that of the store that was opened longest ago. Its backlog goes too.
void RecordMap::evict_mark() const {
  Cell& lowest = *std::ranges::min_element(marks(), {}, [](Cell& cell) { return load(cell).high; });
  const std::uint64_t backlog = exchange(lowest, {}).low ^
                                static_cast<std::uint64_t>(Mark::change) ^
                                static_cast<std::uint64_t>(Mark::backlog);
  if (Cell* const cell = find_mark(backlog, backlog)) exchange(*cell, {});
}

std::vector<std::uint64_t> RecordMap::open_sessions() const {
  std::vector<std::uint64_t> ids;
  for (std::uint64_t index = 0; index < header_.slots(); ++index) {
    const std::uint64_t id = id_in(slot_at(index));
    const auto state = id != 0 ? state_in(id, load(slot_at(index).state)) : std::nullopt;
    if (state && state->ended == protocol::Reason::none) ids.push_back(id);
  }
  return ids;
}

bool RecordMap::any_of(const std::function<bool(const HeldRecord&)>& test) const {
  for (std::uint64_t at = 0; RecordHeader::offset_of(at) < header_.file_bytes(); ++at) {
    const std::uint64_t id = id_in(slot_at(at));
    if (const auto held = id != 0 ? find(id) : std::nullopt; held && test(*held)) return true;
  }
  return false;
}

std::optional<HeldRecord> RecordMap::make(const Record& record) const {
  const protocol::u64 id = record.origin.facts.id;
  protocol::u64 taken_by = 0;
  Cell state_before;
  const auto index = header_.search(id, [&](std::uint64_t at) {
    taken_by = id_in(slot_at(at));
    if (taken_by != 0 && taken_by != id) return false;
    state_before = load(slot_at(at).state);
    return (taken_by == 0 && id_in(slot_at(at)).compare_exchange_strong(taken_by, id)) ||
           taken_by == id;
  });
  // A slot that has this id and no state is from an owner that was killed or frozen just here.
  if (!index || (taken_by == id && state_before != Cell{})) return std::nullopt;
  RecordSlot& slot = slot_at(*index);
  const RecordSlot made = slot_of(record);
  // Others read the id while they search, so it is not written again.
  constexpr std::size_t kAfterId = offsetof(RecordSlot, origin.facts.id) + sizeof id;
  std::memcpy(reinterpret_cast<std::byte*>(&slot) + kAfterId,
              reinterpret_cast<const std::byte*>(&made) + kAfterId, sizeof made - kAfterId);
  exchange(slot.progress, made.progress);
  if (compare_and_swap(slot.state, state_before, made.state) != state_before) return std::nullopt;
  return HeldRecord(*this, slot, record);
}

bool RecordMap::make_room(std::uint64_t id,
                          const std::function<bool(const Origin&)>& is_forgotten) const {
  const auto frees = [&](std::uint64_t at) {
    RecordSlot& slot = slot_at(at);
    const Cell seen = load(slot.state);
    const Origin origin = slot.origin;
    const auto state = state_in(origin.facts.id, seen);
    // Of the owners that want this place, one wins the swap.
    if (!state || state->ended == protocol::Reason::none || !is_forgotten(origin) ||
        compare_and_swap(slot.state, seen, {}) != seen) {
      return false;
    }
    id_in(slot) = 0;
    return true;
  };
  return header_.search(id, frees).has_value();
}

std::optional<HeldRecord> RecordMap::find(std::uint64_t id) const {
  const auto index = header_.search(id, [&](std::uint64_t at) { return id_in(slot_at(at)) == id; });
  if (!index) return std::nullopt;
  RecordSlot& slot = slot_at(*index);
  const auto record = record_in({.state = load(slot.state),
                                 .progress = load(slot.progress),
                                 .origin = slot.origin,
                                 .origin_checksum = slot.origin_checksum});
  if (!record || record->origin.facts.id != id) return std::nullopt;
  HeldRecord held(*this, slot, *record);
  held.options_ = held.options();
  return held;
}

std::optional<HeldRecord> RecordMap::move_in(const HeldRecord& old,
                                             std::uint32_t incarnation) const {
  RecordSlot& from = *old.slot_;
  std::optional<VersionState> state;
  for (Cell seen; !state || compare_and_swap(from.state, seen, {}) != seen;) {
    seen = load(from.state);
    state = state_in(old.id_, seen);
    if (!state || state->incarnation != incarnation) return std::nullopt;
  }
  const auto record = record_in({.state = cell_of(old.id_, *state),
                                 .progress = exchange(from.progress, {}),
                                 .origin = from.origin,
                                 .origin_checksum = from.origin_checksum,
                                 .seq_bands = old.seq_bands()});
  auto moved = record ? make(*record) : std::nullopt;
  if (const auto options = old.options(); moved && options) moved->set_options(*options);
  return moved;
}

std::optional<HeldRecord> RecordMap::remake(const HeldRecord& old) const {
  auto made = make({old.origin_, old.state_, bounded(old.progress_, old.output_bound_)});
  if (made && old.options_) made->set_options(*old.options_);
  return made;
}

}  // namespace holdfast::control
