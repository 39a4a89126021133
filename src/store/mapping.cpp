#include "store/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "base/check.hpp"
#include "base/file.hpp"

namespace holdfast::store {
namespace {

// For a signal handler, which can take no lock. Each of a process's stores has up to six.
std::array<std::atomic<Mapping*>, 4096> listed;

void replace_listed(Mapping* old, Mapping* next) {
  for (auto& place : listed) {
    if (Mapping* expected = old; place.compare_exchange_strong(expected, next)) return;
  }
}

}  // namespace

Mapping::Mapping(int file, std::string_view name) : size_(file_size(file)) {
  if (size_ == 0) return;
  void* data = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (data == MAP_FAILED) check(-1, "map {}", name);
  // Reading it all in now makes a disk error an exception rather than a SIGBUS.
  if (madvise(data, size_, MADV_POPULATE_READ) < 0) {
    munmap(data, size_);
    throw std::system_error(EIO, std::generic_category(), fmt::format("read {}", name));
  }
  data_ = static_cast<char*>(data);
  replace_listed(nullptr, this);
}

Mapping::Mapping(int file, std::string_view name, ForReading /*tag*/) : size_(file_size(file)) {
  if (size_ == 0) return;
  void* const data = mmap(nullptr, size_, PROT_READ, MAP_SHARED, file, 0);
  if (data == MAP_FAILED) check(-1, "map {}", name);
  data_ = static_cast<char*>(data);
  replace_listed(nullptr, this);
}

std::string_view Mapping::read(Range range) {
  constexpr std::uint64_t kAhead = std::uint64_t{256} << 10;
  range.end = std::min<std::uint64_t>(range.end, size_);
  if (range.begin >= range.end) return {};
  if (range.begin < present_.begin || range.end > present_.end) {
    const Range wanted{range.begin - (range.begin % getpagesize()),
                       std::min<std::uint64_t>(range.end + kAhead, size_)};
    if (madvise(data_ + wanted.begin, wanted.size(), MADV_POPULATE_READ) < 0) {
      throw std::system_error(EIO, std::generic_category(), "read the store");
    }
    present_ = wanted;
  }
  return {data_ + range.begin, range.size()};
}

Mapping::~Mapping() {
  if (data_ == nullptr) return;
  replace_listed(this, nullptr);
  munmap(data_, size_);
}

void Mapping::restore(int file) {
  is_lost_ = false;
  if (mmap(data_, size_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED) {
    is_lost_ = true;
  }
}

bool Mapping::absorb_fault(const void* address) {
  const auto* const place = static_cast<const char*>(address);
  for (Mapping* const each : listed) {
    if (each == nullptr || std::less<>()(place, each->data_) ||
        !std::less<>()(place, each->data_ + each->size_)) {
      continue;
    }
    each->is_lost_ = true;
    const void* const zeros = mmap(each->data_, each->size_, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    each->is_lost_ = true;  // Another thread may have restored it meanwhile.
    return zeros != MAP_FAILED;
  }
  return false;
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
