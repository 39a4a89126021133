// The values of Mark::copies, by which a store that has lost one of its copies has that recorded.
// Nothing else in a mark says what kind it is, so they are numbers that no other mark has.
#pragma once

#include <cstdint>

#include "control/record_file.hpp"

namespace holdfast::control {

// Set by the store's owner.
constexpr std::uint64_t kCopyFailed = 0xc846'4641'494c'4544;
// Put in its place by the daemon, once the marks that stood beside it are on the disk.
constexpr std::uint64_t kCopyFailureSaved = kCopyFailed + 1;

// Both work on RecordFile::marks().
bool lacks_copy(std::string_view marks, std::uint64_t store_id);
void confirm_copy_failures(const RecordFile& file, std::string_view saved_marks);

// Whether `marks` has none at all, or has a key in common with `others`.
bool are_empty_or_overlap(std::string_view marks, std::string_view others);

// Gives the file those of `marks` that it lacks, and all of a store's if that has got further
// there.
void add_marks(const RecordFile& file, std::string_view marks);

}  // namespace holdfast::control
