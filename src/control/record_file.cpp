#include "control/record_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/file.hpp"
#include "base/random.hpp"

namespace holdfast::control {
namespace {

constexpr std::uint64_t kFewestSlots = 256;
constexpr std::uint64_t kSlotsInARead = 2048;
// A read can overlap an owner's swap and see half of each value. Several in a row do not.
constexpr int kReadsOfADamagedSlot = 4;

std::uint64_t slots_for(std::uint64_t sessions) {
  return std::clamp(sessions + sessions / 4, kFewestSlots, RecordHeader::kMostSlots);
}

template <typename T>
void put(int file, const T& value, std::uint64_t offset) {
  write_at(file, {reinterpret_cast<const char*>(&value), sizeof value}, offset);
}

// The kernel clears an allocated page at its first use, which would be in an owner's accept. And
// one fault maps the neighbouring pages too, but only those that are in memory and cleared.
void load_pages(int file, std::size_t bytes) {
  void* const start = mmap(nullptr, bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
  if (start != MAP_FAILED) munmap(start, bytes);
}

// A store to a mapped page that the file system has no room for would raise SIGBUS in the owner.
void allocate(int file, const RecordHeader& header) {
  errno = posix_fallocate(file, 0, static_cast<off_t>(header.file_bytes()));
  check(errno == 0 ? 0 : -1, "allocate {} bytes of version records", header.file_bytes());
  put(file, header, 0);
  load_pages(file, header.file_bytes());
}

decltype(RecordHeader::boot_id) padded(std::string_view boot_id) {
  decltype(RecordHeader::boot_id) text{};
  boot_id.copy(text.data(), text.size());
  return text;
}

}  // namespace

RecordFile RecordFile::create(UniqueFd file, std::string_view boot_id, std::uint64_t sessions) {
  const RecordHeader header{.id = random_id(),
                            .boot_id = padded(boot_id),
                            .first_slots = static_cast<std::uint32_t>(slots_for(sessions))};
  write_in_place(file.get());
  allocate(file.get(), header);
  return {std::move(file), header};
}

std::optional<RecordFile> RecordFile::open(UniqueFd file, std::string_view boot_id) {
  const auto header = RecordHeader::of(file.get());
  if (!header || header->boot_id != padded(boot_id)) return std::nullopt;
  return RecordFile(std::move(file), *header);
}

void RecordFile::grow(std::uint64_t sessions) {
  RecordHeader grown = header_;
  while (grown.slots() < slots_for(sessions) && 2 * grown.slots() <= RecordHeader::kMostSlots) {
    ++grown.doublings;
  }
  if (grown.doublings == header_.doublings) return;
  allocate(fd(), grown);
  header_ = grown;
}

// A read that overlaps a swap can see half of each value.
std::string RecordFile::marks() const {
  std::string last;
  for (int reads = 0; reads < kReadsOfADamagedSlot; ++reads) {
    std::string marks(RecordHeader::kBytes - RecordHeader::kMarksAt, '\0');
    check(pread(fd(), marks.data(), marks.size(), RecordHeader::kMarksAt), "read the marks");
    if (std::exchange(last, marks) == marks) break;
  }
  return last;
}

void RecordFile::set_marks(std::string_view marks) const {
  write_at(fd(), marks.substr(0, RecordHeader::kBytes - RecordHeader::kMarksAt),
           RecordHeader::kMarksAt);
}

// What lies past the end of a file that was cut short reads as free.
RecordSlot RecordFile::slot_at(std::uint64_t index) const {
  RecordSlot slot;
  check(pread(fd(), &slot, sizeof slot, static_cast<off_t>(RecordHeader::offset_of(index))),
        "read a version record");
  return slot;
}

std::optional<std::uint64_t> RecordFile::index_of(std::uint64_t id) const {
  if (id == 0) return std::nullopt;
  return header_.search(id,
                        [&](std::uint64_t index) { return slot_at(index).origin.facts.id == id; });
}

std::optional<Record> RecordFile::record_at(std::uint64_t index) const {
  std::optional<Record> record;
  for (int reads = 0; !record && reads < kReadsOfADamagedSlot; ++reads) {
    record = record_in(slot_at(index));
  }
  return record;
}

void RecordFile::for_each(const Visitor& visit, Share share) const {
  std::vector<RecordSlot> part(kSlotsInARead);
  for (std::uint64_t first = share.number * part.size(); first < slots();
       first += share.of * part.size()) {
    const std::size_t wanted = std::min(kSlotsInARead, slots() - first) * sizeof(RecordSlot);
    const ssize_t size =
        check(pread(fd(), part.data(), wanted, static_cast<off_t>(RecordHeader::offset_of(first))),
              "read the version records");
    if (size == 0) return;
    for (std::size_t i = 0; i < static_cast<std::size_t>(size) / sizeof(RecordSlot); ++i) {
      const std::uint64_t id = part[i].origin.facts.id;
      if (id == 0) continue;
      const auto record = record_in(part[i]);
      visit(first + i, id, record ? record : record_at(first + i));
    }
  }
}

std::optional<Record> RecordFile::find(std::uint64_t id) const {
  const auto index = index_of(id);
  return index ? record_at(*index) : std::nullopt;
}

void RecordFile::copy_from(const RecordFile& other,
                           const std::function<bool(const Record&)>& wanted) const {
  other.for_each([&](std::uint64_t index, std::uint64_t, const std::optional<Record>& record) {
    if (record && wanted(*record)) place(other.slot_at(index));
  });
}

// Without a mapping there is no compare-and-swap, and a write of the whole cell could hide the
// owner's last one. So a spare bit is set first, in a byte that no confirmation changes. Every swap
// then fails, and the cell can be read at leisure.
RecordSlot RecordFile::revoke(std::uint64_t index) const {
  constexpr std::uint64_t kSpareBit = std::uint64_t{kLastIncarnation} + 1;
  constexpr std::size_t kItsByte = 2;
  static_assert(std::endian::native == std::endian::little && kSpareBit >> 8 * kItsByte == 0x80);
  const std::uint64_t at = RecordHeader::offset_of(index) + offsetof(RecordSlot, state);
  put(fd(), static_cast<std::uint8_t>((slot_at(index).state.high | kSpareBit) >> 8 * kItsByte),
      at + offsetof(Cell, high) + kItsByte);
  RecordSlot slot;
  std::optional<Record> record;
  for (int reads = 0; !record && reads < kReadsOfADamagedSlot; ++reads) {
    slot = slot_at(index);
    slot.state.high &= ~kSpareBit;
    record = record_in(slot);
  }
  if (record) {
    ++record->state.incarnation;  // Which tells the owner that it is fenced.
    put(fd(), cell_of(slot.origin.facts.id, record->state), at);
  }
  return slot;
}

void RecordFile::take_from(const RecordFile& other, std::uint64_t store_id) const {
  other.for_each([&](std::uint64_t index, std::uint64_t id, const std::optional<Record>&) {
    // A record that is changing can read as damaged, but its origin stands still.
    if (other.slot_at(index).origin.store_id != store_id) return;
    const RecordSlot slot = other.revoke(index);
    if (record_in(slot) && !index_of(id)) place(slot);
  });
}

void RecordFile::take_over(const RecordFile& other) const {
  other.for_each([&](std::uint64_t index, std::uint64_t, const std::optional<Record>&) {
    put(fd(), other.revoke(index), RecordHeader::offset_of(index));
  });
}

bool RecordFile::make(const Record& record) const { return place(slot_of(record)); }

bool RecordFile::place(const RecordSlot& slot) const {
  const std::uint64_t id = slot.origin.facts.id;
  const auto index = header_.search(id, [&](std::uint64_t at) {
    const std::uint64_t taken_by = slot_at(at).origin.facts.id;
    return taken_by == 0 || taken_by == id;
  });
  if (index) put(fd(), slot, RecordHeader::offset_of(*index));
  return index.has_value();
}

// This write is no compare-and-swap. If it overlaps an owner's, the cell is left ended or damaged,
// and either refuses every store.
void RecordFile::end(std::uint64_t id, protocol::Reason reason) const {
  const auto index = index_of(id);
  auto record = index ? record_at(*index) : std::nullopt;
  if (!index || !record || record->state.ended != protocol::Reason::none) return;
  record->state.ended = protocol::without_cause(reason);
  put(fd(), cell_of(id, record->state),
      RecordHeader::offset_of(*index) + offsetof(RecordSlot, state));
}

void RecordFile::free(std::uint64_t id) const {
  if (const auto index = index_of(id)) free_slot(*index, id);
}

void RecordFile::free_slot(std::uint64_t slot, std::uint64_t id) const {
  if (slot_at(slot).origin.facts.id != id) return;
  // The id goes last, because an owner may take the slot as soon as that is zero.
  const std::uint64_t at = RecordHeader::offset_of(slot);
  put(fd(), RecordSlot{.origin = {.facts = {.id = id}}}, at);
  put(fd(), std::uint64_t{0}, at + offsetof(RecordSlot, origin.facts.id));
}

}  // namespace holdfast::control
