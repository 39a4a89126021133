// What the daemon needs beyond base/file.hpp. All throw std::system_error naming the path.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "holdfast/unique_fd.hpp"

namespace holdfast::daemon {

// For a file that may not know its size, such as a pipe or one in /proc, or that must exist.
// Refuses more than `limit` bytes.
std::string read_to_end(const std::filesystem::path& path, std::size_t limit = 1 << 16);

// Makes the folder with `mode` if it is missing, and opens it. Parents that are missing get the
// usual mode, since they may be on the way to the control socket as well.
UniqueFd open_folder(const std::filesystem::path& path, mode_t mode);

// The kernel's name for this boot.
const std::string& boot_id();

}  // namespace holdfast::daemon
