#include "control/copy_marks.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/file.hpp"
#include "holdfast/store_marks.hpp"

namespace holdfast::control {
namespace {

struct StoredMark {
  bool operator==(const StoredMark&) const = default;

  std::uint64_t key;
  std::uint64_t value;
};

std::vector<StoredMark> parse(std::string_view bytes) {
  std::vector<StoredMark> marks(bytes.size() / sizeof(StoredMark));
  std::memcpy(marks.data(), bytes.data(), marks.size() * sizeof(StoredMark));
  return marks;
}

std::uint64_t value_in(const std::vector<StoredMark>& marks, std::uint64_t store_id, Mark kind) {
  const auto found =
      std::ranges::find(marks, store_id ^ static_cast<std::uint64_t>(kind), &StoredMark::key);
  return found == marks.end() ? 0 : found->value;
}

}  // namespace

bool lacks_copy(std::string_view marks, std::uint64_t store_id) {
  return value_in(parse(marks), store_id, Mark::copies) != 0;
}

void confirm_copy_failures(const RecordFile& file, std::string_view saved_marks) {
  const std::vector<StoredMark> saved = parse(saved_marks);
  for (std::size_t i = 0; i < saved.size(); ++i) {
    // A new owner may have cleared it while the disk was syncing.
    if (saved[i].value != kCopyFailed || parse(file.marks())[i] != saved[i]) continue;
    write_at(file.fd(),
             {reinterpret_cast<const char*>(&kCopyFailureSaved), sizeof kCopyFailureSaved},
             RecordHeader::kMarksAt + (i * sizeof(StoredMark)) + offsetof(StoredMark, value));
  }
}

bool are_empty_or_overlap(std::string_view marks, std::string_view others) {
  std::vector<StoredMark> own = parse(marks);
  std::erase_if(own, [](const StoredMark& mark) { return mark.key == 0; });
  const std::vector<StoredMark> theirs = parse(others);
  return own.empty() || std::ranges::find_first_of(own, theirs, {}, &StoredMark::key,
                                                   &StoredMark::key) != own.end();
}

// The daemon never maps a file, which its user could cut short.
void add_marks(const RecordFile& file, std::string_view marks) {
  const std::vector<StoredMark> offered = parse(marks);
  const std::vector<StoredMark> before = parse(file.marks());
  // A key does not say what kind it is, so this tries each kind that a store's batches set.
  const auto is_later = [&](const StoredMark& mark) {
    return std::ranges::any_of(
        std::array{Mark::application, Mark::change, Mark::backlog, Mark::opening, Mark::copies,
                   Mark::given_up},
        [&](Mark kind) {
          const std::uint64_t id = mark.key ^ static_cast<std::uint64_t>(kind);
          return value_in(offered, id, Mark::backlog) >> 63 != 0 &&
                 value_in(offered, id, Mark::change) > value_in(before, id, Mark::change);
        });
  };
  for (const StoredMark& mark : offered) {
    if (mark.key == 0) continue;
    const std::vector<StoredMark> present = parse(file.marks());
    auto place = std::ranges::find(present, mark.key, &StoredMark::key);
    if (place != present.end() && !is_later(mark)) continue;
    if (place == present.end()) place = std::ranges::find(present, 0U, &StoredMark::key);
    if (place == present.end()) continue;
    write_at(file.fd(), {reinterpret_cast<const char*>(&mark), sizeof mark},
             RecordHeader::kMarksAt + ((place - present.begin()) * sizeof mark));
  }
}

}  // namespace holdfast::control
