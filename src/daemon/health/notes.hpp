// Small texts beside the socket, which outlast the daemon and end with the boot. Both calls throw
// std::system_error.
#pragma once

#include <filesystem>
#include <sstream>

namespace holdfast::daemon {

// It is empty unless root has written it in this boot.
std::istringstream read_note(const std::filesystem::path& path);
// REQUIRES: one writer of that path at a time.
void write_note(const std::filesystem::path& path, std::string_view text);

}  // namespace holdfast::daemon
