#pragma once

#include <cstdint>
#include <list>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "store/ranges.hpp"

namespace holdfast::store {

// Appends what the file has of `range` to `out`, with zeros for the blocks that cannot be read just
// now, and gives those. Alone, it is only for bytes whose loss costs nothing.
std::vector<Range> try_to_read(int file, Range range, std::string& out);

// Reads a store's files, and tells a bad block from a disk that is away. What is taken for damaged
// is soon overwritten, so a block is given up only while the disk can be seen to read others.
class DiskReader {
 public:
  explicit DiskReader(int directory) : directory_(directory) {}

  [[nodiscard]] int directory() const { return directory_; }
  // As try_to_read(), but the zeros are to be treated as damage. Throws std::system_error if the
  // disk may yet come back, or once this reader has met many bad blocks.
  void read(int file, Range range, std::string& out);

 private:
  [[nodiscard]] bool disk_answers() const;

  int directory_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> bad_blocks_;  // By inode and number.
};

// A DiskReader for each copy of a store.
class CopyReaders {
 public:
  explicit CopyReaders(std::span<const int> directories)
      : disks_(directories.begin(), directories.end()) {}

  // Puts that copy first. False if it was.
  bool prefer(int directory);
  // They stay valid whatever is preferred later.
  std::vector<DiskReader*> in_order();

 private:
  std::list<DiskReader> disks_;
};

}  // namespace holdfast::store
