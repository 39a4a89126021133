#include "store/pieces_file.hpp"

#include <fcntl.h>

#include "base/file.hpp"
#include "store/directory.hpp"

namespace holdfast::store {
namespace {

// The kernel cuts a longer request to read ahead down to the device's limit, which may be this low.
constexpr std::uint64_t kAdviceStep = std::uint64_t{128} << 10;

}  // namespace

PiecesFile::PiecesFile(DiskReader& disk)
    : disk_(disk), file_(open_if_present(disk.directory(), kFileNames[kPiecesFile])) {}

void PiecesFile::prefetch() const {
  for (std::uint64_t at = 0, end = file_ ? file_size(file_.get()) : 0; at < end;
       at += kAdviceStep) {
    posix_fadvise(file_.get(), static_cast<off_t>(at), kAdviceStep, POSIX_FADV_WILLNEED);
  }
}

PieceSource PiecesFile::source() {
  return {[this](const Place& place, std::string& out) { read(range_of(place), out); },
          [this](Range range) { read_ahead(range); }};
}

// A block that cannot be read may have no piece that is needed, so it is left to read().
void PiecesFile::read_ahead(Range range) {
  offset_ = range.begin;
  ahead_.clear();
  if (file_ && !try_to_read(file_.get(), range, ahead_).empty()) ahead_.clear();
}

void PiecesFile::read(Range range, std::string& out) {
  if (offset_ <= range.begin && range.begin <= range.end && range.end <= offset_ + ahead_.size()) {
    out.append(ahead_, range.begin - offset_, range.size());
  } else if (file_) {
    disk_.read(file_.get(), range, out);
  }
}

}  // namespace holdfast::store
