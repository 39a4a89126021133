#include "daemon/health/notes.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/file.hpp"
#include "daemon/sys/files.hpp"

namespace holdfast::daemon {

std::istringstream read_note(const std::filesystem::path& path) {
  // The socket's folder may be open to others, so only a file that root made there is taken.
  struct stat file{};
  if (lstat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) || file.st_uid != 0) return {};
  std::istringstream words(read_file(AT_FDCWD, path));
  if (std::string boot; !(words >> boot) || boot != boot_id()) return {};
  return words;
}

void write_note(const std::filesystem::path& path, std::string_view text) {
  publish_file(open_directory(std::filesystem::absolute(path).parent_path()).get(), path.filename(),
               std::array<std::string_view, 3>{boot_id(), "\n", text},
               path.filename().native() + ".new");
}

}  // namespace holdfast::daemon
