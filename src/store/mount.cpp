#include "store/mount.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <memory>
#include <utility>

namespace holdfast::store {
namespace {

std::string note_for(const std::filesystem::path& twin, std::size_t depth) {
  return fmt::format("{} {}\n", depth, absolute(twin).string());
}

// A first start has no note, but the operator may have said which disk belongs there. A bind mount
// is passed over, since it need not lead to another disk.
bool lacks_listed_disk(const std::filesystem::path& copy, const std::filesystem::path& twin) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  // The table may name a mount point through the path's links, or without them.
  const std::array places{absolute(twin).lexically_normal(), resolved(twin)};
  std::array<char, PATH_MAX> line{};
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size());) {
    const std::filesystem::path point = (std::filesystem::path(entry.mnt_dir) / "").parent_path();
    if (!point.is_absolute() || hasmntopt(&entry, "bind") || hasmntopt(&entry, "rbind")) continue;
    // The twin's own disk may be mounted below one that is absent.
    const auto is_bare = [&](const std::filesystem::path& place) {
      return lies_in(place, point) &&
             std::cmp_less(disk_depth_of(place), std::distance(point.begin(), point.end()));
    };
    if (std::ranges::any_of(places, is_bare) && !lies_in(absolute(copy), point) &&
        !lies_in(resolved(copy), point)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::filesystem::path resolved(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path real = weakly_canonical(absolute(path), error);
  return error ? absolute(path).lexically_normal() : real;
}

bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder) {
  return (path / "").native().starts_with((folder / "").native());
}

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
         (disk_depth_of(twin) < noted_disk_depth(copy, twin) || lacks_listed_disk(copy, twin));
}

}  // namespace holdfast::store
