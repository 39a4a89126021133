#include "control/copy_marks.hpp"

#include <algorithm>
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

}  // namespace

bool lacks_copy(std::string_view marks, std::uint64_t store_id) {
  for (const auto& [key, value] : parse(marks)) {
    if (key == (store_id ^ static_cast<std::uint64_t>(Mark::copies))) return value != 0;
  }
  return false;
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

// The daemon never maps a file, which its user could cut short.
void add_marks(const RecordFile& file, std::string_view marks) {
  for (const StoredMark& mark : parse(marks)) {
    const std::vector<StoredMark> present = parse(file.marks());
    const auto place = std::ranges::find(present, 0U, &StoredMark::key);
    if (place == present.end()) return;
    if (std::ranges::count(present, mark.key, &StoredMark::key) > 0) continue;
    write_at(file.fd(), {reinterpret_cast<const char*>(&mark), sizeof mark},
             RecordHeader::kMarksAt + ((place - present.begin()) * sizeof mark));
  }
}

}  // namespace holdfast::control
