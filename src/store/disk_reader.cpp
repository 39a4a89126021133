#include "store/disk_reader.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <span>
#include <thread>

#include "base/check.hpp"
#include "base/file.hpp"
#include "store/format.hpp"

namespace holdfast::store {
namespace {

constexpr int kRetries = 3;
constexpr std::chrono::milliseconds kRetryPause{100};
constexpr std::size_t kMostBadBlocks = 16;
constexpr std::size_t kProbedBlocks = 4;

[[noreturn]] void give_up() {
  throw std::system_error(EIO, std::generic_category(), "read the store");
}

// False, and zeros, if the disk fails. A file that has become shorter leaves the rest as it is.
bool read_into(int file, std::uint64_t offset, std::span<char> bytes) {
  for (std::span<char> rest = bytes; !rest.empty();) {
    const ssize_t got = pread(file, rest.data(), rest.size(), static_cast<off_t>(offset));
    if (got < 0 && errno == EIO) {
      std::ranges::fill(bytes, '\0');
      return false;
    }
    if (check(got, "read the store") == 0) break;
    rest = rest.subspan(got);
    offset += got;
  }
  return true;
}

}  // namespace

std::vector<Range> try_to_read(int file, Range range, std::string& out) {
  std::vector<Range> failed;
  range.end = std::min(range.end, file_size(file));
  if (range.begin >= range.end) return failed;
  out.resize(out.size() + range.size());
  const std::span<char> bytes = std::span(out).last(range.size());
  if (read_into(file, range.begin, bytes)) return failed;
  for (std::uint64_t at = range.begin; at < range.end && failed.size() <= kMostBadBlocks;) {
    const Range block{at, std::min(range.end, at + kBlock - (at % kBlock))};
    if (!read_into(file, at, bytes.subspan(at - range.begin, block.size())))
      failed.push_back(block);
    at = block.end;
  }
  return failed;
}

void DiskReader::read(int file, Range range, std::string& out) {
  const std::size_t start = out.size();
  std::vector<Range> failed = try_to_read(file, range, out);
  if (failed.empty()) return;
  if (failed.size() > kMostBadBlocks) give_up();
  struct stat status{};
  check(fstat(file, &status), "examine a store's file");
  const auto name_of = [&](Range block) {
    return std::pair<std::uint64_t, std::uint64_t>(status.st_ino, block.begin / kBlock);
  };
  std::erase_if(failed, [&](Range block) { return bad_blocks_.contains(name_of(block)); });
  for (int retry = 0; retry < kRetries && !failed.empty(); ++retry) {
    std::this_thread::sleep_for(kRetryPause);
    const bool answered = disk_answers();
    std::erase_if(failed, [&](Range block) {
      return read_into(file, block.begin,
                       std::span(out).subspan(start + block.begin - range.begin, block.size()));
    });
    if (!failed.empty() && !(answered && disk_answers())) give_up();
  }
  if (bad_blocks_.size() + failed.size() > kMostBadBlocks) give_up();
  for (const Range& block : failed) bad_blocks_.insert(name_of(block));
}

// Past the page cache. Zeros prove nothing, since they can come from a hole.
bool DiskReader::disk_answers() const {
  alignas(kBlock) std::array<char, kBlock> block{};
  for (const unsigned log : {0, 1}) {
    const UniqueFd file(openat(directory_, kFileNames[log], O_RDONLY | O_DIRECT | O_CLOEXEC));
    for (std::size_t number = 0; file && number < kProbedBlocks; ++number) {
      if (pread(file.get(), block.data(), kBlock, static_cast<off_t>(number * kBlock)) ==
              static_cast<ssize_t>(kBlock) &&
          block != decltype(block){}) {
        return true;
      }
    }
  }
  return false;
}

bool CopyReaders::prefer(int directory) {
  if (disks_.front().directory() == directory) return false;
  disks_.splice(disks_.begin(), disks_,
                std::ranges::find(disks_, directory, &DiskReader::directory));
  return true;
}

std::vector<DiskReader*> CopyReaders::in_order() {
  std::vector<DiskReader*> disks;
  disks.reserve(disks_.size());
  for (DiskReader& disk : disks_) disks.push_back(&disk);
  return disks;
}

}  // namespace holdfast::store
