#pragma once

#include <cstdint>
#include <filesystem>

namespace holdfast {

// The host's memory in bytes, or the least limit of the process's control group and of those above
// it, which is how a container or a systemd unit is confined. /proc and /sys are under `root`.
std::uint64_t memory_limit(const std::filesystem::path& root = "/");

}  // namespace holdfast
