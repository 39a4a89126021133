// Tells a disk from its bare mount point, to which a copy must not be written: it would be no
// second disk, and nothing could erase it once the real one was mounted over it.
#pragma once

#include <cstddef>
#include <filesystem>

#include "store/lease.hpp"

namespace holdfast::store {

// In a directory whose mirror is on another disk: that mirror's disk depth, and its path.
constexpr const char* kMirrorDiskName = "mirror-disk";

// How many of the path's names lead to the root of the disk that it is on. It is less once that
// disk has been unmounted.
std::size_t disk_depth_of(const std::filesystem::path& path);

// The depth that the directory has noted for that mirror, or zero. Neither throws for a bad disk.
std::size_t noted_disk_depth(const Lease& directory, const std::filesystem::path& mirror);
void note_disk_depth(const Lease& directory, const std::filesystem::path& mirror,
                     std::size_t depth);

}  // namespace holdfast::store
