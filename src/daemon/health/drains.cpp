#include "daemon/health/drains.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <mutex>
#include <sstream>

#include "base/file.hpp"
#include "daemon/sys/files.hpp"

namespace holdfast::daemon {

std::filesystem::path drains_path(const Config& config) { return config.beside_socket("drains"); }

Drains read_drains(const Config& config) {
  // The socket's folder may be open to others, so only a file that root made there is taken.
  struct stat file{};
  if (lstat(drains_path(config).c_str(), &file) != 0 || !S_ISREG(file.st_mode) ||
      file.st_uid != 0) {
    return {};
  }
  std::istringstream words(read_file(AT_FDCWD, drains_path(config)));
  if (std::string boot; !(words >> boot) || boot != boot_id()) return {};
  Drains drains;
  std::string service;
  for (double rate = 0; words >> service >> rate;) drains[service] = rate;
  return drains;
}

void change_drains(const Config& config, const Drains& changes) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  Drains drains = changes;
  drains.merge(read_drains(config));
  std::string text = boot_id() + '\n';
  for (const auto& [service, rate] : drains) {
    if (rate > 0) text += fmt::format("{} {}\n", service, rate);
  }
  const std::filesystem::path path = std::filesystem::absolute(drains_path(config));
  publish_file(open_directory(path.parent_path()).get(), path.filename(),
               std::array{std::string_view(text)}, path.filename().native() + ".new");
}

}  // namespace holdfast::daemon
