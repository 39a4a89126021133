#include "client/witness.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <limits>

#include "base/random.hpp"

namespace holdfast::client {
namespace {

using control::Slot;

constexpr std::size_t kFirstExtent = std::size_t{64} << 10;  // No page is larger.
constexpr std::size_t kLargestExtent = std::size_t{1} << 20;
constexpr std::chrono::seconds kRetryGap{1};
constexpr int kCreateTries = 3;
// Nothing tells us when a session that was dropped has ended. So its slot is kept until this many
// others have been parked, which is more than a host holds at once.
constexpr std::size_t kParkedInARound = std::size_t{1} << 18;

// Where a file is copied on write, room that was set aside does not last, and a full disk would
// raise SIGBUS. Other file systems refuse this or ignore it.
void write_in_place(int file) {
  int flags = 0;
  if (ioctl(file, FS_IOC_GETFLAGS, &flags) < 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(file, FS_IOC_SETFLAGS, &flags);
}

// The daemon deletes any file that it can lock, which it may have done just now.
bool hold(int file) {
  struct stat status{};
  return flock(file, LOCK_EX | LOCK_NB) == 0 && fstat(file, &status) == 0 && status.st_nlink > 0;
}

}  // namespace

control::Statement statement_of(const TicketContents& ticket, control::Reach reach) {
  return {control::pair_of(ticket.flow), ticket.facts.id, ticket.made_at_ms, reach};
}

WitnessFile::~WitnessFile() {
  for (const std::span<Slot> extent : extents_) munmap(extent.data(), extent.size_bytes());
}

bool WitnessFile::create() {
  for (int tries = 0; tries < kCreateTries; ++tries) {
    const std::string name = fmt::format("{:016x}{}", random_id(), control::kWitnessSuffix);
    UniqueFd file(openat(folder_.fd(), name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file) return false;
    if (!hold(file.get())) continue;
    write_in_place(file.get());
    file_ = std::move(file);
    return true;
  }
  return false;
}

bool WitnessFile::extend() {
  const std::size_t bytes = std::clamp(size_, kFirstExtent, kLargestExtent);
  const auto at = static_cast<off_t>(size_);
  if (posix_fallocate(file_.get(), at, static_cast<off_t>(bytes)) != 0) return false;
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), at);
  if (start == MAP_FAILED) return false;
  // This fails where a write would raise SIGBUS. A fault that ended our predecessor is likely to
  // last, and must not end each successor too.
  if (madvise(start, bytes, MADV_POPULATE_WRITE) < 0) {
    munmap(start, bytes);
    return false;
  }
  size_ += bytes;
  extents_.emplace_back(static_cast<Slot*>(start), bytes / sizeof(Slot));
  for (std::size_t i = extents_.back().size(); i-- > 0;) free_.push_back(&extents_.back()[i]);
  return true;
}

Slot* WitnessFile::unpark(std::uint64_t id) {
  auto node = parked_.extract(id);
  if (!node) node = parked_last_round_.extract(id);
  return node ? node.mapped() : nullptr;
}

Slot* WitnessFile::take(control::Statement& statement) {
  const std::scoped_lock lock(mutex_);
  if (Slot* const slot = unpark(statement.id)) {
    statement.reach.raise_to(slot->read().reach);
    slot->write(statement);
    return slot;
  }
  if (free_.empty()) {
    if (Clock::now() < retry_at_) return nullptr;
    if (!((file_ || create()) && extend())) {
      retry_at_ = Clock::now() + kRetryGap;
      return nullptr;
    }
  }
  Slot* const slot = free_.back();
  free_.pop_back();
  slot->write(statement);
  return slot;
}

void WitnessFile::note(control::Statement statement) {
  if (Slot* const slot = take(statement)) park(statement.id, slot);
}

void WitnessFile::park(std::uint64_t id, Slot* slot) {
  const std::scoped_lock lock(mutex_);
  // A Session that had lost its socket, and the one that replaced it.
  if (Slot* other = unpark(id)) {
    if (!slot->read().reach.covers(other->read().reach)) std::swap(slot, other);
    free_.push_back(other);
  }
  if (parked_.size() == kParkedInARound) {
    for (const auto& [old_id, old] : parked_last_round_) free_.push_back(old);
    parked_last_round_ = std::exchange(parked_, {});
  }
  parked_.emplace(id, slot);
}

void WitnessFile::free(Slot* slot) {
  const std::scoped_lock lock(mutex_);
  free_.push_back(slot);
}

void WitnessFile::forget(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  if (Slot* const slot = unpark(id)) {
    slot->clear();
    free_.push_back(slot);
  }
}

void Witnessed::begin(std::shared_ptr<WitnessFile> file, const control::Statement& statement) {
  file_ = std::move(file);
  statement_ = statement;
  has_slot();
  heed_unannounced_writes();
}

void Witnessed::heed_unannounced_writes() {
  if (file_ && file_->writes_unannounced()) raise_output(std::numeric_limits<std::uint64_t>::max());
}

bool Witnessed::has_slot() {
  if (slot_ == nullptr && file_) slot_ = file_->take(statement_);
  return slot_ != nullptr;
}

void Witnessed::raise_input(std::uint64_t offset) {
  heed_unannounced_writes();
  if (offset <= reach().input) return;
  statement_.reach.input = offset;
  if (has_slot()) slot_->set_input(reach().input);
}

void Witnessed::raise_output(std::uint64_t offset) {
  if (offset > reach().output) set_output(offset);
}

void Witnessed::set_output(std::uint64_t offset) {
  statement_.reach.output = offset;
  if (has_slot()) slot_->set_output(reach().output);
}

void Witnessed::check_output(std::uint64_t offset) {
  if (file_ && offset > reach().output) file_->note_unannounced_write();
  heed_unannounced_writes();
}

void Witnessed::park() {
  // In a child the lock may belong to a thread that was not copied, and the slot is the parent's.
  if (slot_ != nullptr && !file_->forked()) file_->park(statement_.id, slot_);
  slot_ = nullptr;
  file_.reset();
}

void Witnessed::end() {
  if (slot_ != nullptr) file_->free(std::exchange(slot_, nullptr));
  file_.reset();
}

std::shared_ptr<WitnessFile> Witness::file(const Terms& terms) {
  const std::scoped_lock lock(file_mutex_);
  if (!file_ || file_->ledger_id() != terms.welcome.ledger_id) {
    file_ = std::make_shared<WitnessFile>(terms.marks, terms.welcome.ledger_id);
  }
  return file_;
}

std::shared_ptr<const control::Testimony> Witness::testimony(const Terms& terms) {
  const std::scoped_lock lock(testimony_mutex_);
  if (!testimony_ || table_id_ != terms.welcome.table_id) {
    testimony_ =
        std::make_shared<control::Testimony>(control::Testimony::of_folder(terms.marks.fd()));
    table_id_ = terms.welcome.table_id;
  }
  return testimony_;
}

void Witness::drop_testimony() {
  const std::scoped_lock lock(testimony_mutex_);
  testimony_.reset();
}

}  // namespace holdfast::client
