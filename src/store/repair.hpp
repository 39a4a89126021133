// Changes to a whole copy of a store, which are made ahead of its writer's first job.
#pragma once

#include "store/disk_reader.hpp"
#include "store/lease.hpp"
#include "store/survey.hpp"

namespace holdfast::store {

// Makes `target`, whose lease this is, durably hold what the survey found. It writes only the
// blocks that differ, in place. It may be cut short: a target that is not in step with the chosen
// copy is marked as half-made meanwhile, and no survey chooses such a copy.
void repair_copy(const Lease& lease, const Copy& target, const Copies& copies, const Survey& survey,
                 const Identity& identity);

// Replaces each file that `target` shares with its twin, since a hard link is no second copy. Links
// to a backup stay: admission tells such a backup from the store by its directory.
void separate_linked_files(const Lease& lease, const Copy& target, const Copies& copies);

// Both are durable on return, and the second makes the copy's files so first.
void mark_half_made(const Lease& lease);
void mark_whole(const Lease& lease);

// A file to copy from. It counts as patched, and as having zeros past its end or if `fd` is -1.
struct LevelSource {
  DiskReader& disk;
  int fd;
  const std::deque<Patch>& patches;
};
struct LevelTarget {
  const Lease& lease;
  unsigned file;  // Among kFileNames.
  int fd;
};
// Writes the blocks that differ, and gives whether there were any. It syncs nothing.
bool level_range(const LevelSource& source, const LevelTarget& target, Range range);

// Overwrites the file with zeros, and removes it.
void erase_file(const Lease& lease, const std::string& name);
// Overwrites the copy's files with zeros, and removes them.
void erase_copy(const Lease& lease);

}  // namespace holdfast::store
