#include "store/mount.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <utility>

namespace holdfast::store {
namespace {

std::string note_for(const std::filesystem::path& mirror, std::size_t depth) {
  return fmt::format("{} {}\n", depth, absolute(mirror).string());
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

std::size_t noted_disk_depth(const Lease& directory, const std::filesystem::path& mirror) try {
  const std::string note = read_file(directory.directory(), kMirrorDiskName);
  std::size_t depth = 0;
  std::from_chars(note.data(), note.data() + note.size(), depth);
  return note == note_for(mirror, depth) ? depth : 0;
} catch (const std::system_error&) {
  return 0;
}

void note_disk_depth(const Lease& directory, const std::filesystem::path& mirror,
                     std::size_t depth) try {
  if (noted_disk_depth(directory, mirror) == depth) return;
  const std::string note = note_for(mirror, depth);
  directory.publish(kMirrorDiskName, std::array{std::string_view(note)});
} catch (const std::system_error&) {
  unlinkat(directory.directory(), directory.draft().c_str(), 0);  // The next opening tries again.
}

}  // namespace holdfast::store
