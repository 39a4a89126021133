#include "store/mirrored_writer.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/check.hpp"
#include "store/directory.hpp"
#include "store/mount.hpp"
#include "store/repair.hpp"

namespace holdfast::store {
namespace {

// A copy whose disk is full holds up a twin on another disk for this long. Erasure may bring room.
constexpr std::chrono::seconds kFullCopyPatience{2};

// So often a failed copy is tried. A disk that keeps failing costs a stall each time, so it waits
// longer.
std::uint64_t remake_gap(unsigned failures) {
  constexpr std::uint64_t kFirstGap = 10;
  constexpr unsigned kMostDoublings = 5;
  return kFirstGap << std::min(failures - 1, kMostDoublings);
}

std::uint32_t format_for(const Copies& copies, const Recovered& found) {
  const auto is_workers = [&](const Copy& each) {
    return each.heads.of_worker && each.heads.store_id == copies.store_id;
  };
  if (std::ranges::any_of(copies.all, is_workers)) return kFormatOfWorker;
  const auto is_page = [](const SavedSession& each) { return each.has(kRowPage); };
  return std::ranges::any_of(found.sessions, is_page) ? kFormatWithPages : kFormat;
}

}  // namespace

MirroredWriter::MirroredWriter(const Lease& lease, const std::filesystem::path& mirror,
                               const Keys& keys, const Gate& gate, Follower* follower,
                               Recovered& found, Pace pace)
    : lease_(lease),
      pace_(pace),
      event_(check(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd")),
      sides_{Side{lease.path(), &lease}, Side{mirror}},
      working_{sides_.data()} {
  const Places places{lease.path(), mirror};
  if (!mirror.empty()) working_.push_back(&sides_[1]);
  const std::size_t wanted = working_.size();
  for (Side* side : working_) side->disk_depth = disk_depth_of(side->path);
  if (!mirror.empty()) attempt(sides_[1], [this] { require_mounted_mirror(); });
  const bool has_mounted_mirror = working_.size() > 1;
  if (working_.size() > 1 && Lease::has_had_holder(mirror)) {
    read_store_id(places, keys);  // Another store's mirror is left to its holder.
    take_mirror();                // Its last holder may still be writing.
  }
  Copies copies(places, keys);
  store_id_ = copies.store_id.value_or(random_id());
  Survey result = survey(copies, store_id_, keys, gate.assess, follower);
  lease.check_fence();
  gate.admit(result.found);
  format_ = format_for(copies, result.found);

  if (const auto& torn = result.found.torn) {
    // Its sequence number is about to be used again, perhaps in the other log.
    result.patches.push_back({torn->log, torn->offset, std::string(sizeof(BatchHeader), '\0')});
  }
  // A new store has no sessions to save, and a mistake in the mirror's path should show at once.
  if (has_mounted_mirror && !sides_[1].own_lease && !result.found.last) {
    sides_[1].own_lease = Lease::take_for(lease, mirror);
  }
  if (working_.size() > 1) take_mirror();
  // The chosen copy goes first, since its patches may be all that is left of its twin afterwards.
  if (result.chosen == 1) std::ranges::reverse(working_);
  for (Side* side : std::vector(working_)) {
    attempt(*side, [&] {
      if (!gate.keeps_births)
        separate_linked_files(*side->lease, copies.all[side - sides_.data()], copies);
      repair(*side, copies, result);
    });
  }
  if (copies.all.size() > wanted) retire_inner_mirror(copies.all.back(), result.found.records);
  found = std::move(result.found);
  if (found.last) gather_ancestors(found.last->header);
  start_writers(found.records);
}

// Each writer reads its twin's files.
MirroredWriter::~MirroredWriter() {
  const Side* const first = remaker_ ? &remaker_->target() : sides_.data();
  remaker_.reset();
  sides_[1].stuck.clear();
  sides_[first - sides_.data()].writer.reset();
  for (Side& side : sides_) side.writer.reset();
}

template <typename Action>
void MirroredWriter::attempt(Side& side, const Action& action) try {
  action();
} catch (const std::system_error& error) {
  // The directory's lease keeps rivals out only while the directory is where they look for it.
  const bool displaced = side.lease == &lease_ && error.code().value() == ESTALE;
  if (working_.size() == 1 || displaced) throw;
  std::erase(working_, &side);
  lacks_copy_ = true;
  ++failures_;
  // Its twin may have finished already, and left the news to this one.
  if (unfinished_.exchange(0) > 0 && share_a_disk_) eventfd_write(event_.get(), 1);
  notices_.push_back(
      fmt::format("the copy in {} has failed, and only {} is written until it is made again: {}",
                  side.path.string(), working_.front()->path.string(), error.what()));
}

void MirroredWriter::require_mounted_mirror() {
  Side& side = sides_[1];
  if (!twin_is_unmounted(lease_.path(), side.path)) return;
  side.disk_depth = noted_disk_depth(lease_.path(), side.path);
  throw std::system_error(ENODEV, std::generic_category(),
                          fmt::format("its disk is not mounted. If it is to do without one, remove "
                                      "{} and that disk's line in /etc/fstab, and restart",
                                      (lease_.path() / kTwinDiskName).string()));
}

void MirroredWriter::take_mirror() {
  Side& side = sides_[1];
  if (!side.own_lease) attempt(side, [&] { side.own_lease = Lease::take_for(lease_, side.path); });
  side.lease = side.own_lease.get();
}

void MirroredWriter::repair(Side& side, const Copies& copies, const Survey& survey) {
  const Copy& copy = copies.all[&side - sides_.data()];
  const Copy& chosen = copies.all[survey.chosen];
  if (copy.failure) std::rethrow_exception(copy.failure);
  try {
    repair_copy(*side.lease, copy, copies, survey, identity_for(store_id_, format_));
  } catch (const std::system_error& error) {
    // Half of a new copy is of no use, and may have taken the room that its twin needs.
    if (means_full(error) && !copy.heads.used && chosen.heads.used) erase_copy(*side.lease);
    throw;
  }
  // The last writer may have been killed between naming a file and syncing that name.
  if (std::ranges::any_of(survey.found.records.runs, [](const auto& run) { return !run.bytes; })) {
    check(fsync(side.lease->directory()), "sync the store's directory");
  }
  if (copy.sound || !survey.found.last) return;
  notices_.push_back(fmt::format("{} was {} from {}", side.path.string(),
                                 copy.heads.used ? "repaired" : "made",
                                 &copy == &chosen ? "its twin" : chosen.path.string()));
}

// Nothing would ever erase the data that it holds. But it may have the only sound copy of a record.
void MirroredWriter::retire_inner_mirror(const Copy& inner, FoundRecords records) try {
  const auto lease = Lease::take_for(lease_, inner.path);
  if (inner.failure) std::rethrow_exception(inner.failure);
  std::erase_if(records.runs, [&](const RecordRun& run) { return !inner.shares(run); });
  for (const Side* side : working_) {
    const std::array directories{side->lease->directory(), inner.directory.get()};
    Scrubber(*side->lease, store_id_, directories, records).finish();
  }
  if (lacks_copy_) {
    return notices_.push_back(fmt::format(
        "the former mirror in {} stays until a start has both copies", inner.path.string()));
  }
  erase_copy(*lease);
  lease->remove_directory();
} catch (const std::system_error& error) {
  notices_.push_back(
      fmt::format("the former mirror in {} was not erased: {}", inner.path.string(), error.what()));
}

void MirroredWriter::gather_ancestors(const BatchHeader& found) {
  for (const Side* side : working_) {
    if (lacks_copy_) {
      ancestors_ = note_parting(*side->lease, found);
    } else {
      forget_parting(*side->lease);
    }
  }
  ancestors_.push_back({found.opening, found.sequence});
}

void MirroredWriter::start_writers(const FoundRecords& records) {
  for (Side& side : sides_) {
    if (side.path.empty()) continue;
    const Side& read = std::ranges::count(working_, &side) > 0 ? side : twin_of(side);
    side.reader.reset(
        check(fcntl(read.lease->directory(), F_DUPFD_CLOEXEC, 0), "open a directory"));
    directories_.push_back(side.reader.get());
  }
  share_a_disk_ = share_a_disk(directories_.front(), directories_.back());
  for (const Side* side : working_) {
    const Side& twin = twin_of(*side);
    if (is_mirrored())
      note_disk_depth(*side->lease, twin.path, share_a_disk_ ? 0 : twin.disk_depth);
  }
  for (Side* side : std::vector(working_)) {
    attempt(*side, [&] {
      side->births = births_of(side->lease->directory());
      side->writer = open_writer(*side, records);
    });
  }
  for (const Side* side : working_) side->writer->ring_at_ticks(lacks_copy_ || !share_a_disk_);
}

std::unique_ptr<LogWriter> MirroredWriter::open_writer(Side& side,
                                                       const FoundRecords& records) const {
  std::vector directories{side.lease->directory()};
  if (const UniqueFd& twin = twin_of(side).reader) directories.push_back(twin.get());
  return std::make_unique<LogWriter>(
      *side.lease, event_.get(),
      std::make_unique<Scrubber>(*side.lease, store_id_, directories, records, pace_.scrub_gap),
      pace_.scrub_gap, pace_.tick);
}

int MirroredWriter::working_directory() const {
  return (*std::ranges::min_element(working_))->reader.get();
}

std::array<std::uint64_t, 2> MirroredWriter::births() const {
  std::array<std::uint64_t, 2> births{};
  for (const Side* side : working_) {
    births[side - sides_.data()] = births_of(side->lease->directory());
  }
  return births;
}

std::array<std::uint64_t, 2> MirroredWriter::folders() const {
  return {birth_time(AT_FDCWD, sides_[0].path), birth_time(AT_FDCWD, sides_[1].path)};
}

std::uint64_t MirroredWriter::length(unsigned file) {
  std::uint64_t longest = 0;
  for (Side* side : std::vector(working_)) {
    attempt(*side, [&] { longest = std::max(longest, file_size(side->writer->fd(file))); });
  }
  return longest;
}

std::optional<std::uint64_t> MirroredWriter::room() const {
  std::optional<std::uint64_t> least;
  for (const Side* side : working_) {
    struct statvfs disk{};
    if (fstatvfs(side->lease->directory(), &disk) < 0 || disk.f_blocks == 0) continue;
    const std::uint64_t share =
        disk.f_bavail * disk.f_frsize / (share_a_disk_ ? working_.size() : 1);
    least = std::min(least.value_or(share), share);
  }
  return least;
}

bool MirroredWriter::has_noted(const BatchHeader& header) const {
  return std::ranges::all_of(working_, [&](const Side* side) {
    return Lease::read_note(side->lease->directory()).header_checksum == header.checksum;
  });
}

void MirroredWriter::note_sync(const BatchHeader& header) const {
  for (const Side* side : working_) {
    const bool may_hang_alone = !share_a_disk_ && side->lease != &lease_;
    may_hang_alone ? side->writer->note_sync(header) : side->lease->note_sync(header);
  }
}

void MirroredWriter::drop_cached_pages(unsigned file, std::uint64_t from) const {
  for (const Side* side : working_) holdfast::drop_cached_pages(side->writer->fd(file), from);
}

bool MirroredWriter::disk_full() const {
  const auto is_full = [](const Side* side) { return side->writer->disk_full(); };
  return share_a_disk_ ? std::ranges::any_of(working_, is_full)
                       : std::ranges::all_of(working_, is_full);
}

std::uint64_t MirroredWriter::unerased_bytes() const {
  return std::max(working_.front()->writer->unerased_bytes(),
                  working_.back()->writer->unerased_bytes());
}

void MirroredWriter::start(const std::shared_ptr<const WriteJob>& job) {
  has_job_ = true;
  late_since_.reset();
  unfinished_ = static_cast<int>(working_.size());
  for (Side* side : working_) {
    side->busy = true;
    // On separate disks, the first to finish starts the watch for a twin that hangs.
    share_a_disk_ ? side->writer->start_among(unfinished_, job) : side->writer->start(job);
  }
}

bool MirroredWriter::poll() {
  eventfd_t ignored = 0;
  eventfd_read(event_.get(), &ignored);
  for (Side& side : sides_) {
    if (std::ranges::count(working_, &side) == 0) continue;
    attempt(side, [&] { side.busy &= !side.writer->poll(); });
  }
  if (Side& mirror = sides_[1]; is_mirrored() && !share_a_disk_ && mirror.busy) {
    attempt(mirror, [&] { check_for_hang(mirror); });
  }
  const auto busy = std::ranges::count_if(working_, &Side::busy);
  const bool can_do_without = !share_a_disk_ && busy < std::ssize(working_);
  for (const Side* side : working_) {
    side->writer->set_patience(can_do_without && side->busy ? kFullCopyPatience
                                                            : Clock::duration::max());
  }
  if (busy > 0 || !has_job_) return false;
  if (is_mirrored() && std::exchange(lacks_copy_, false)) {
    notices_.push_back(fmt::format("{} was made again from {}", working_.back()->path.string(),
                                   working_.front()->path.string()));
    for (const Side* side : working_) {
      side->writer->ring_at_ticks(!share_a_disk_);
      forget_parting(*side->lease);
    }
  }
  if (!poll_joiner()) return false;
  // A successor fences the directory first, and may be unable to reach the mirror.
  if (working_.size() == 1 && working_.front()->lease != &lease_) lease_.check_fence();
  has_job_ = false;
  return true;
}

void MirroredWriter::check_for_hang(const Side& side) {
  const Side& twin = twin_of(side);
  if (twin.busy) return;
  if (!late_since_) late_since_ = twin.writer->ticks();
  if (twin.writer->ticks() - *late_since_ <= pace_.hang_ticks) return;
  throw std::system_error(ETIMEDOUT, std::generic_category(), "wait for its disk");
}

void MirroredWriter::remake(const std::function<Inventory()>& take_inventory) {
  if (is_mirrored() || !lacks_copy_) return;
  if (!remaker_) {
    const Side& source = *working_.front();
    source.writer->ring_at_ticks(true);
    remaker_.emplace(lease_, sides_[&source == sides_.data() ? 1 : 0], source,
                     std::bind_front(&MirroredWriter::open_writer, this), event_.get());
    remaker_->wait(remake_gap(failures_));
  }
  try {
    if (remaker_->wants_inventory()) remaker_->copy(take_inventory());
  } catch (const std::exception& error) {
    postpone_remake(error);
  }
}

void MirroredWriter::postpone_remake(const std::exception& error) {
  remaker_->wait(remake_gap(failures_));
  if (std::exchange(last_obstacle_, error.what()) == error.what()) return;
  notices_.push_back(fmt::format("the copy in {} cannot be made again yet: {}",
                                 remaker_->target().path.string(), error.what()));
}

void MirroredWriter::join(Inventory inventory, const std::shared_ptr<const WriteJob>& job) {
  remaker_->join(std::move(inventory), job);
}

// False while the job waits for a copy that joins. It counts for nothing until it has done so.
bool MirroredWriter::poll_joiner() {
  if (!is_remaking(Remaker::Stage::joining)) return true;
  Side& side = remaker_->target();
  try {
    if (!side.writer->poll()) {
      check_for_hang(side);
      return false;
    }
    share_a_disk_ = share_a_disk(directories_.front(), directories_.back());
  } catch (const std::system_error& error) {
    ++failures_;
    postpone_remake(error);
    return true;
  }
  side.busy = false;
  working_.push_back(&side);
  remaker_.reset();
  last_obstacle_.clear();
  ++remakes_;
  return true;
}

std::vector<Side*> MirroredWriter::writers() const {
  std::vector<Side*> sides = working_;
  if (is_remaking(Remaker::Stage::joining)) sides.push_back(&remaker_->target());
  return sides;
}

void MirroredWriter::discard(std::string file, std::uint64_t released) {
  for (const Side* side : writers()) side->writer->discard(file, released);
}

void MirroredWriter::reader_has_reached(std::uint64_t released) {
  for (const Side* side : working_) side->writer->reader_has_reached(released);
}

}  // namespace holdfast::store
