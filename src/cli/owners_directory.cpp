#include "cli/owners_directory.hpp"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::cli {

OwnersDirectory::OwnersDirectory(const std::filesystem::path& path) {
  // A slash at the end would have a link followed.
  const std::filesystem::path named = path.has_filename() ? path : path.parent_path();
  const UniqueFd entry = open_file(AT_FDCWD, named, O_PATH | O_NOFOLLOW);
  access_.narrow_to_owner_of(entry.get());
  directory_.reset(openat(entry.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_) directory_ = open_directory(named);
  access_.narrow_to_owner_of(directory_.get());
}

std::filesystem::path OwnersDirectory::path() const {
  return fmt::format("/proc/self/fd/{}", directory_.get());
}

void OwnersDirectory::Access::narrow_to_owner_of(int file) {
  struct stat status{};
  check(fstat(file, &status), "examine a store's directory");
  if (is_narrowed || geteuid() != 0 || status.st_uid == 0) return;
  is_narrowed = true;
  setfsgid(status.st_gid);
  setfsuid(status.st_uid);
  // Only a second call shows whether the first has worked.
  if (static_cast<uid_t>(setfsuid(status.st_uid)) != status.st_uid) {
    throw std::system_error(EPERM, std::generic_category(), "act as the store's owner");
  }
}

OwnersDirectory::Access::~Access() {
  setfsuid(geteuid());
  setfsgid(getegid());
}

}  // namespace holdfast::cli
