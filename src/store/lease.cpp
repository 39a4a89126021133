#include "store/lease.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <thread>

#include "base/check.hpp"
#include "base/random.hpp"
#include "store/directory.hpp"
#include "store/disk_reader.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

constexpr const char* kLeaseName = "lease";
constexpr std::uint64_t kFileBits = (1 << kFileNames.size()) - 1;
// The holder is still taking the lease. The files' bits are then those that it has yet to copy.
constexpr std::uint64_t kSettling = 0x80;

// How long a takeover waits for a write to end, which saves a copy, and for another takeover.
constexpr auto kWritePatience = 100ms;
constexpr auto kSettlingPatience = 2s;
// So often a holder asks a disk that has refused its page whether it is still only full.
constexpr auto kProbeGap = 100ms;

bool has_bit(std::uint64_t bits, unsigned file) { return (bits >> file & 1) != 0; }

// It has no name any more, and its blocks are freed when the frozen holder ends.
void erase_replaced(int file, std::string bytes) {
  std::ranges::fill(bytes, '\0');
  write_at(file, bytes, 0);
  sync_data(file, "a replaced file");
}

UniqueFd make_and_open(const std::filesystem::path& path) {
  make_directory(path);
  return open_directory(path);
}

}  // namespace

Lease::Lease(const std::filesystem::path& path)
    : path_(absolute(path)),
      directory_(make_and_open(path_)),
      notice_lock_(directory(), kLeaseName),
      file_(directory(), kLeaseName),
      mapping_(map_page(file_, path_ / kLeaseName)) {}

Lease::~Lease() {
  if (holder_ != 0 && !fenced()) death_notice().give();
}

void Lease::take_number() {
  for (std::uint64_t notice = 0; notice < kNotices; ++notice) {
    // The holder may have lost the lock on its notice.
    const bool is_holders = notice == (page().word >> kHolderShift) % kNotices;
    if (is_holders || !notice_lock_.try_lock(notice + 1)) continue;
    holder_ = ((random_id() >> kHolderShift | 2 * kNotices) & ~(kNotices - 1)) | notice;
    death_notice().clear();
    if (file_.try_lock(holder_)) return;
    break;
  }
  throw Unusable(
      fmt::format("another program has locked {}. If it is a release before 0.3.0, stop it",
                  (path_ / kLeaseName).string()));
}

// A disk mends a bad block when that is written. The file stays the same, so nobody escapes its
// fence. But a holder's word would be lost, so that waits until no process has a lock.
Mapping Lease::map_page(const LockFile& file, const std::string& name) try {
  reserve_for_mapping(file.fd(), sizeof(Page), "a store's lease");
  return {file.fd(), name};
} catch (const std::system_error& error) {
  const auto overwrite_bad_blocks = [&] {
    std::string bytes;
    for (const Range& block : try_to_read(file.fd(), {0, sizeof(Page)}, bytes)) {
      write_at(file.fd(), std::string(kBlock, '\0'), block.begin);
    }
  };
  if (error.code() != std::errc::io_error || !file.run_if_unlocked(overwrite_bad_blocks)) throw;
  sync_data(file.fd(), name);
  return {file.fd(), name};
}

bool Lease::holder_lives(std::uint64_t word) const {
  const std::uint64_t holder = word >> kHolderShift;
  return !notice_of(holder).given() && (file_.locker(holder) || file_.locker(kPresent + holder));
}

std::unique_ptr<Lease> Lease::try_acquire(const std::filesystem::path& path) {
  std::unique_ptr<Lease> lease(new Lease(path));
  const std::uint64_t word = lease->page().word;
  if (!lease->holder_lives(word)) {
    lease->take_number();
    if (lease->replace_holder(word, [] {})) return lease;
  }
  ++lease->page().requests;
  lease->check_page();
  return nullptr;
}

std::unique_ptr<Lease> Lease::take_over(const std::filesystem::path& path,
                                        const std::function<void()>& once_fenced) {
  std::unique_ptr<Lease> lease(new Lease(path));
  lease->take_number();
  lease->displace_holder([](std::uint64_t) { return true; }, once_fenced);
  return lease;
}

std::unique_ptr<Lease> Lease::take_for(const Lease& principal, const std::filesystem::path& path) {
  std::unique_ptr<Lease> lease(new Lease(path));
  lease->take_number();
  const std::uint64_t ours = principal.file_id();
  lease->is_apart_ = !share_a_disk(principal.directory(), lease->directory());
  const auto patience = std::chrono::steady_clock::now() + kSettlingPatience;
  const auto may_fence = [&](std::uint64_t word) {
    principal.check_fence();  // After `word` was read, so that it cannot be a successor's.
    if (!lease->holder_lives(word) || lease->page().principal == ours) return true;
    if ((word & kSettling) != 0) return true;  // It froze before it could say whose it is.
    if (std::chrono::steady_clock::now() <= patience) return false;
    throw Unusable(
        fmt::format("the mirror {} is in use by the server of another directory", path.string()));
  };
  lease->displace_holder(may_fence, [&] { lease->page().principal = ours; });
  return lease;
}

bool Lease::has_had_holder(const std::filesystem::path& path) {
  std::error_code unreachable;
  return exists(path / kLeaseName, unreachable);
}

bool Lease::is_unreadable(const std::filesystem::path& path) try {
  return has_had_holder(path) && Lease(path).mapping_.is_lost();
} catch (const std::system_error& error) {
  return error.code() == std::errc::io_error;
}

void Lease::fail() const {
  check_page();
  throw Fenced();
}

// A full disk that copies on write refuses a mapped page just as a dead one does, and only a write
// call tells which it is. The file can still be read, so no takeover goes unseen meanwhile.
bool Lease::is_broken() const {
  if (!mapping_.is_lost() || is_broken_) return is_broken_;
  if (!is_settled_) return true;
  const auto now = std::chrono::steady_clock::now();
  if (auto due = probe_at_.load();
      now < due || !probe_at_.compare_exchange_strong(due, now + kProbeGap)) {
    return false;
  }
  std::array<char, sizeof(Page)> bytes{};
  if (pread(file_.fd(), bytes.data(), bytes.size(), 0) != std::ssize(bytes))
    return is_broken_ = true;
  if (pwrite(file_.fd(), "", 1, sizeof(Page)) < 0) {
    if (errno != ENOSPC && errno != EDQUOT) is_broken_ = true;
  } else {
    mapping_.restore(file_.fd());
  }
  return is_broken_;
}

bool Lease::is_held_without_page() const {
  if (!is_settled_ || is_broken()) return false;
  std::uint64_t word = 0;
  if (pread(file_.fd(), &word, sizeof word, offsetof(Page, word)) != sizeof word) is_broken_ = true;
  return word >> kHolderShift == holder_;
}

void Lease::check_page() const {
  if (!is_broken()) return;
  throw std::system_error(EIO, std::generic_category(),
                          fmt::format("write to {}", (path_ / kLeaseName).string()));
}

void Lease::remove_directory() const {
  check(unlinkat(directory(), kLeaseName, 0), "remove a lease");
  rmdir(path_.c_str());  // It may be a mount point, or hold files of somebody else's.
}

std::uint64_t Lease::file_id() const {
  struct stat status{};
  check(fstat(file_.fd(), &status), "examine a store's lease");
  return std::rotl<std::uint64_t>(status.st_dev, 32) ^ status.st_ino;
}

void Lease::displace_holder(const std::function<bool(std::uint64_t)>& may_fence,
                            const std::function<void()>& once_fenced) {
  for (const auto began = std::chrono::steady_clock::now();; std::this_thread::sleep_for(100us)) {
    const std::uint64_t word = page().word;
    const auto waited = std::chrono::steady_clock::now() - began;
    const bool busy = ((word & kSettling) != 0 && waited < kSettlingPatience) ||
                      ((word & kFileBits) != 0 && waited < kWritePatience);
    if (busy && holder_lives(word)) continue;
    if (may_fence(word) && replace_holder(word, once_fenced)) return;
  }
}

// False, with nothing changed, if the page no longer holds `word`.
bool Lease::replace_holder(std::uint64_t word, const std::function<void()>& once_fenced) {
  // A dead holder writes no more, but one that died while settling had a predecessor that may.
  const bool may_write = holder_lives(word) || (word & kSettling) != 0;
  const std::uint64_t files = may_write ? word & kFileBits : 0;
  require_room_to_copy(files);
  std::uint64_t settling = holder_ << kHolderShift | kSettling | files;
  requests_seen_ = page().requests;
  if (!page().word.compare_exchange_strong(word, settling)) return false;
  page().principal = 0;
  check_page();
  once_fenced();

  for (const std::string& name : list_directory(directory())) {
    // Without its draft, an earlier holder cannot publish a file.
    if (!is_draft_name(name)) continue;
    check_fence();
    rename_as_spent(directory(), name, spent_name(0));
  }
  for (unsigned file = 0; file < kFileNames.size(); ++file) {
    if (!has_bit(files, file) || !open_if_present(directory(), kFileNames[file])) continue;
    const UniqueFd old = open_file(directory(), kFileNames[file], O_RDWR);
    std::string bytes;
    DiskReader(directory()).read(old.get(), {0, UINT64_MAX}, bytes);
    publish(kFileNames[file], std::array{std::string_view(bytes)});
    erase_replaced(old.get(), std::move(bytes));
  }
  if (may_write) replace_blame();
  if (!page().word.compare_exchange_strong(settling, holder_ << kHolderShift)) fail();
  is_settled_ = true;
  return true;
}

// The notes only count crashes, so a disk that is full or failing must not stop the takeover.
void Lease::replace_blame() const try {
  const std::string notes = read_file(directory(), kBlameName);
  if (notes.empty()) return;
  const UniqueFd copy = open_file(directory(), draft(), O_WRONLY | O_CREAT | O_EXCL);
  check_fence();
  write_in_place(copy.get());
  write_at(copy.get(), notes, 0);
  check(renameat(directory(), draft().c_str(), directory(), kBlameName), "replace {}", kBlameName);
} catch (const std::system_error&) {
  unlinkat(directory(), draft().c_str(), 0);
}

void Lease::require_room_to_copy(std::uint64_t files) const {
  for (unsigned file = 0; file < kFileNames.size(); ++file) {
    struct stat status{};
    if (!has_bit(files, file) || fstatat(directory(), kFileNames[file], &status, 0) < 0) continue;
    struct statvfs disk{};
    check(fstatvfs(directory(), &disk), "examine the disk of {}", path_.string());
    if (disk.f_bavail * disk.f_frsize >= static_cast<std::uint64_t>(status.st_size)) continue;
    throw std::system_error(ENOSPC, std::generic_category(),
                            fmt::format("copy {} for a takeover", kFileNames[file]));
  }
}

bool Lease::is_in_place() const {
  std::error_code missing;
  return !is_broken() &&
         equivalent(path_ / kLeaseName, fmt::format("/proc/self/fd/{}", file_.fd()), missing);
}

// A page fault would wait for a frozen file system too, but before Linux 6.6 it keeps every other
// thread from mapping memory meanwhile. A write of no bytes holds up only its caller.
void Lease::await_thaw() const {
  if (is_apart_) std::ignore = write(file_.fd(), "", 0);
}

Lease::Announcement::Announcement(const Lease& lease, unsigned file)
    : lease_(lease), word_(lease.holder_ << kHolderShift | 1U << file) {
  lease.await_thaw();
  // The last change's bit is still set if the page was refused before that had ended.
  std::uint64_t word = lease.page().word;
  if (word >> kHolderShift == lease.holder_ &&
      lease.page().word.compare_exchange_strong(word, word_))
    return;
  lease.check_fence();
  throw std::system_error(ENOSPC, std::generic_category(),
                          fmt::format("write to {}", (lease.path_ / kLeaseName).string()));
}

Lease::Announcement::~Announcement() {
  lease_.page().word.compare_exchange_strong(word_, lease_.holder_ << kHolderShift);
}

void Lease::sync(unsigned file, int fd) const {
  std::uint64_t ours = holder_;
  if (file == kPiecesFile) await_thaw();
  if (file == kPiecesFile && !fenced()) page().syncing_pieces = ours;
  sync_data(fd, "the store");
  if (file != kPiecesFile) return;
  await_thaw();
  page().syncing_pieces.compare_exchange_strong(ours, 0);
}

void Lease::drop_doubtful_pages(int pieces) const {
  if (page().syncing_pieces == 0) return;
  drop_cached_pages(pieces);
  page().syncing_pieces = 0;
}

std::string Lease::draft() const { return draft_name(holder_); }

// A draft that passes the check was made ahead of the fence, so the successor will find it.
void Lease::publish(const std::string& name, std::span<const std::string_view> parts) const {
  check_fence();
  try {
    publish_file(directory(), name, parts, draft(), [this](int) { check_fence(); });
  } catch (const std::system_error&) {
    check_fence();
    throw;
  }
}

void Lease::note_sync(const BatchHeader& header) const {
  SyncNote note{header.store_id,    header.sequence,         header.opening,
                header.records_end, header.records_released, header.checksum};
  note.checksum = checksum_of(note);
  await_thaw();
  if (!fenced()) page().note = note;
}

SyncNote Lease::read_note(int directory) {
  if (faccessat(directory, kLeaseName, R_OK | W_OK, 0) < 0) return {};
  const LockFile file(directory, kLeaseName);  // Any other descriptor would drop our own lock.
  std::string bytes;
  try_to_read(file.fd(), {offsetof(Page, note), offsetof(Page, note) + sizeof(SyncNote)}, bytes);
  if (bytes.size() != sizeof(SyncNote)) return {};
  const auto note = load<SyncNote>(bytes);
  return note.checksum == checksum_of(note) ? note : SyncNote{};
}

bool Lease::Watch::leads() const {
  const std::uint64_t word = view_.page().word;
  return view_.holder_lives(word) && (word & kSettling) == 0 && view_.page().principal == 0 &&
         holder() == word >> kHolderShift;
}

pid_t Lease::Watch::process() const { return view_.file_.locker(holder()).value_or(0); }

pid_t Lease::Watch::dying_process() const {
  const std::uint64_t last = holder();
  return view_.notice_of(last).tells_of_death() ? view_.file_.locker(last).value_or(0) : 0;
}

void Lease::Watch::wait(std::chrono::nanoseconds patience) const {
  ++view_.page().requests;
  view_.page().watched_at = std::chrono::steady_clock::now();
  view_.notice_of(holder()).wait(patience);
}

bool Lease::Watch::is_watched() const {
  return abs(std::chrono::steady_clock::now() - view_.page().watched_at.load()) < 100ms;
}

void Lease::Watch::ask_holder_to_leave() const { view_.page().asked_to_leave = holder(); }

}  // namespace holdfast::store
