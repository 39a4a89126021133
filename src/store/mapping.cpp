#include "store/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::store {

Mapping::Mapping(int file) : size_(file_size(file)) {
  if (size_ == 0) return;
  void* data = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (data == MAP_FAILED) check(-1, "map a store's file");
  // Reading it all in now makes a disk error an exception rather than a SIGBUS.
  if (madvise(data, size_, MADV_POPULATE_READ) < 0) {
    munmap(data, size_);
    throw std::system_error(std::make_error_code(std::errc::io_error), "read a store's file");
  }
  data_ = static_cast<char*>(data);
}

Mapping::~Mapping() {
  if (data_ != nullptr) munmap(data_, size_);
}

void reserve_for_mapping(int file, std::size_t size, std::string_view name) {
  struct stat status{};
  check(fstat(file, &status), "examine {}", name);
  if (status.st_size == 0) write_in_place(file);
  errno = posix_fallocate(file, 0, static_cast<off_t>(size));
  // A full XFS refuses even the blocks that the file has already.
  const off_t reserved = std::min<off_t>(status.st_size, status.st_blocks * S_BLKSIZE);
  if (errno == ENOSPC && std::cmp_greater_equal(reserved, size)) return;
  check(-errno, "make room for {}", name);
}

}  // namespace holdfast::store
