#include "tls/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <string>

#include "base/descriptors.hpp"

namespace holdfast::tls {
namespace {

// Nothing unless the path still leads to that open file, and it can be read.
std::optional<std::string> bytes_through(int kept, const std::filesystem::path& path) {
  struct stat held{};
  struct stat named{};
  if (fstat(kept, &held) != 0 || stat(path.c_str(), &named) != 0 || held.st_dev != named.st_dev ||
      held.st_ino != named.st_ino) {
    return std::nullopt;
  }
  std::string bytes;
  for (std::array<char, 4096> part{};;) {
    const ssize_t count = pread(kept, part.data(), part.size(), static_cast<off_t>(bytes.size()));
    if (count < 0) return std::nullopt;
    if (count == 0) return bytes;
    bytes.append(part.data(), static_cast<std::size_t>(count));
  }
}

}  // namespace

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
  if (const auto bytes =
          file.kept ? bytes_through(file.kept->get(), file.absolute) : std::nullopt) {
    file.contents = std::make_shared<const Credentials>(Credentials::parse(*bytes, file.absolute));
    file.stamp = stamp;
  } else if (file.stamp && stamp->contents == file.stamp->contents &&
             eaccess(file.absolute.c_str(), R_OK) != 0) {
    return false;  // A new owner, mode or label changes the inode too.
  } else {
    file = read(file.absolute);
  }
  return true;
}

void Files::keep_open(const std::filesystem::path& path) {
  File& file = files_.at(path);
  struct stat status{};
  if (file.kept || !file.stamp || geteuid() != 0 || stat(file.absolute.c_str(), &status) != 0 ||
      (status.st_mode & S_IROTH) != 0) {
    return;
  }
  plug_standard_descriptors();
  file.kept = std::make_shared<const UniqueFd>(
      open(file.absolute.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

// A pipe can be read only once, and a descriptor's number may pass to another file.
std::optional<Files::Stamp> Files::stamp_of(const std::filesystem::path& path) {
  for (const char* const descriptors : {"/dev/fd/", "/dev/stdin", "/proc/"}) {
    if (path.native().starts_with(descriptors)) return std::nullopt;
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return Stamp{{status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec},
               {status.st_ctim.tv_sec, status.st_ctim.tv_nsec}};
}

Files::File Files::read(const std::filesystem::path& path) {
  return {std::filesystem::absolute(path), stamp_of(path),
          std::make_shared<const Credentials>(Credentials::read(path))};
}

}  // namespace holdfast::tls
