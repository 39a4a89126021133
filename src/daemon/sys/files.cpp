#include "daemon/sys/files.hpp"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::daemon {

std::string read_to_end(const std::filesystem::path& path, std::size_t limit) {
  const UniqueFd file(check(open(path.c_str(), O_RDONLY | O_CLOEXEC), "{}", path.native()));
  std::string text;
  std::array<char, 4096> block{};
  while (const auto size =
             check(read(file.get(), block.data(), block.size()), "{}", path.native())) {
    text.append(block.data(), size);
    if (text.size() > limit) throw std::system_error(EFBIG, std::generic_category(), path);
  }
  return text;
}

UniqueFd open_folder(const std::filesystem::path& path, mode_t mode) {
  if (std::filesystem::create_directories(path)) {
    check(chmod(path.c_str(), mode), "setting the mode of {}", path.native());
  }
  return open_directory(path);
}

const std::string& boot_id() {
  static const std::string id(
      absl::StripAsciiWhitespace(read_to_end("/proc/sys/kernel/random/boot_id")));
  return id;
}

}  // namespace holdfast::daemon
