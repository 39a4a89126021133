#include "store/mount.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <utility>

namespace holdfast::store {
namespace {

std::string note_for(const std::filesystem::path& twin, std::size_t depth) {
  return fmt::format("{} {}\n", depth, absolute(twin).string());
}

}  // namespace

std::size_t disk_depth_of(const std::filesystem::path& path) {
  std::size_t depth = 0;
  std::size_t names = 0;
  dev_t device = 0;
  std::filesystem::path start;
  for (const std::filesystem::path& name : absolute(path)) {
    ++names;
    struct stat status{};
    // A dead disk may not even let its root be examined.
    if (stat((start /= name).c_str(), &status) < 0) return errno == EIO ? names : depth;
    if (std::exchange(device, status.st_dev) != status.st_dev) depth = names;
  }
  return depth;
}

std::size_t noted_disk_depth(const std::filesystem::path& copy,
                             const std::filesystem::path& twin) try {
  const std::string note = read_file(AT_FDCWD, copy / kTwinDiskName);
  std::size_t depth = 0;
  std::from_chars(note.data(), note.data() + note.size(), depth);
  return note == note_for(twin, depth) ? depth : 0;
} catch (const std::system_error&) {
  return 0;
}

void note_disk_depth(const Lease& copy, const std::filesystem::path& twin, std::size_t depth) try {
  if (noted_disk_depth(copy.path(), twin) == depth) return;
  const std::string note = note_for(twin, depth);
  copy.publish(kTwinDiskName, std::array{std::string_view(note)});
} catch (const std::system_error&) {
  unlinkat(copy.directory(), copy.draft().c_str(), 0);  // The next opening tries again.
}

bool twin_is_unmounted(const std::filesystem::path& copy, const std::filesystem::path& twin) {
  std::error_code unreachable;
  return !exists(twin / kFileNames[0], unreachable) &&
         disk_depth_of(twin) < noted_disk_depth(copy, twin);
}

}  // namespace holdfast::store
