#include "tls/files.hpp"

#include <sys/stat.h>

namespace holdfast::tls {

const Credentials& Files::at(const std::filesystem::path& path) {
  if (!files_.contains(path)) files_.emplace(path, read(path));
  return *files_.at(path).contents;
}

bool Files::renew(const std::filesystem::path& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) return false;
  File& file = found->second;
  const std::optional<Stamp> stamp = stamp_of(file.absolute);
  if (!stamp || stamp == file.stamp) return false;
  file = read(file.absolute);
  return true;
}

// A pipe can be read only once, and a descriptor's number may pass to another file.
std::optional<Files::Stamp> Files::stamp_of(const std::filesystem::path& path) {
  for (const char* const descriptors : {"/dev/fd/", "/dev/stdin", "/proc/"}) {
    if (path.native().starts_with(descriptors)) return std::nullopt;
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return Stamp(status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

Files::File Files::read(const std::filesystem::path& path) {
  return {std::filesystem::absolute(path), stamp_of(path),
          std::make_shared<const Credentials>(Credentials::read(path))};
}

}  // namespace holdfast::tls
