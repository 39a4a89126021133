// File operations relative to an open directory, which stays the same one whatever is renamed
// meanwhile. Failures throw std::system_error with the system call's errno.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/unique_fd.hpp"

namespace holdfast {

UniqueFd open_directory(const std::filesystem::path& path);
// Creates it and its parents, durably, for this user alone.
void make_directory(const std::filesystem::path& path);
// Sorted, without the names that begin with a dot.
std::vector<std::string> list_directory(int directory);

// A file that this creates is for this user alone.
UniqueFd open_file(int directory, const std::string& name, int flags);
std::uint64_t file_size(int file);
// When the file was made, in nanoseconds, which no copy of its bytes can keep. Zero if it is
// missing, or its file system does not say.
std::uint64_t birth_time(int directory, const std::string& name);
// Gives nothing for a missing file.
std::string read_file(int directory, const std::string& name);
void write_at(int file, std::string_view bytes, std::uint64_t offset);
// Pages whose write has failed stay in the cache as if the disk had them. On ext4, even a later
// write through such a page is synced without error, and reads as zeros after a reboot.
// Those before `from` may stay.
void drop_cached_pages(int file, std::uint64_t from = 0);
// fdatasync(), which drops the file's cached pages if it fails.
void sync_data(int file, std::string_view name);
// For a file that will be mapped, while it is still empty. Where files are copied on write, each
// store to a page needs new room, and raises SIGBUS on a full disk.
void write_in_place(int file);
// The file appears whole and durable, or not at all. It is written under the name `draft`, which a
// failure may leave behind, and which two callers must not use at once. The draft is always a new
// file, so the directory may be another user's; `prepare` gets it first, to set its owner.
void publish_file(int directory, const std::string& name, std::span<const std::string_view> parts,
                  const std::string& draft = "draft",
                  const std::function<void(int file)>& prepare = {});

}  // namespace holdfast
