// Tells a disk from its bare mount point, to which a copy must not be written: it would be no
// second disk, and nothing could erase it once the real one was mounted over it.
#pragma once

#include <cstddef>
#include <filesystem>

#include "store/lease.hpp"

namespace holdfast::store {

// In a copy whose twin is on another disk: that twin's disk depth, and its path.
constexpr const char* kTwinDiskName = "twin-disk";

// Links are followed as far as the disk allows.
std::filesystem::path resolved(const std::filesystem::path& path);
// By their names alone. A folder lies in itself.
bool lies_in(const std::filesystem::path& path, const std::filesystem::path& folder);

// How many of the path's names lead to the root of the disk that it is on. It is less once that
// disk has been unmounted.
std::size_t disk_depth_of(const std::filesystem::path& path);

// The depth that `copy` has noted for that twin, or zero. None of these throws for a bad disk.
std::size_t noted_disk_depth(const std::filesystem::path& copy, const std::filesystem::path& twin);
void note_disk_depth(const Lease& copy, const std::filesystem::path& twin, std::size_t depth);
// Whether the twin's place has no store, and is not on the disk that `copy` has noted, or on the
// one that /etc/fstab names for it alone.
bool twin_is_unmounted(const std::filesystem::path& copy, const std::filesystem::path& twin);

}  // namespace holdfast::store
