#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>

namespace drill {

// Programs are looked for here, so that a build tree tests itself and never what is installed.
inline const std::filesystem::path& own_directory() {
  // Read once: in a chroot, the link names a path outside it once the mounts have been unshared.
  static const auto directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return directory;
}

inline std::string existing(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) throw std::runtime_error(file.string() + " is missing");
  return file.lexically_normal();
}

}  // namespace drill
