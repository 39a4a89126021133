#include "store/mirrored_writer.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/check.hpp"
#include "store/directory.hpp"
#include "store/repair.hpp"

namespace holdfast::store {
namespace {

// A copy whose disk is full holds up a twin on another disk for this long. Erasure may bring room.
constexpr std::chrono::seconds kFullCopyPatience{2};

dev_t device_of(int directory) {
  struct stat status{};
  check(fstat(directory, &status), "examine a store's directory");
  return status.st_dev;
}

}  // namespace

MirroredWriter::MirroredWriter(const Lease& lease, const std::filesystem::path& mirror,
                               const Keys& keys, const Gate& gate, Follower* follower,
                               Recovered& found, Clock::duration scrub_gap)
    : lease_(lease),
      event_(check(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd")),
      sides_{Side{lease.path(), &lease}, Side{mirror}},
      working_{sides_.data()} {
  const Places places{lease.path(), mirror};
  if (!mirror.empty()) working_.push_back(&sides_[1]);
  const std::size_t wanted = working_.size();
  if (!mirror.empty() && Lease::has_had_holder(mirror)) {
    read_store_id(places, keys);  // Another store's mirror is left to its holder.
    take_mirror();                // Its last holder may still be writing.
  }
  Copies copies(places, keys);
  store_id_ = copies.store_id.value_or(random_id());
  Survey result = survey(copies, store_id_, keys, gate.assess, follower);
  lease.check_fence();
  gate.admit(result.found);

  if (const auto& torn = result.found.torn) {
    // Its sequence number is about to be used again, perhaps in the other log.
    result.patches.push_back({torn->log, torn->offset, std::string(sizeof(BatchHeader), '\0')});
  }
  // A new store has no sessions to save, and a mistake in the mirror's path should show at once.
  if (!mirror.empty() && !mirror_lease_ && !result.found.last) {
    mirror_lease_ = Lease::take_for(lease, mirror);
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
  start_writers(found.records, scrub_gap);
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
  notices_.push_back(
      fmt::format("the copy in {} has failed, and only {} is written until the next start: {}",
                  side.path.string(), working_.front()->path.string(), error.what()));
}

void MirroredWriter::take_mirror() {
  Side& side = sides_[1];
  if (!mirror_lease_) attempt(side, [&] { mirror_lease_ = Lease::take_for(lease_, side.path); });
  side.lease = mirror_lease_.get();
}

void MirroredWriter::repair(Side& side, const Copies& copies, const Survey& survey) {
  const Copy& copy = copies.all[&side - sides_.data()];
  const Copy& chosen = copies.all[survey.chosen];
  if (copy.failure) std::rethrow_exception(copy.failure);
  const bool has_pages = std::ranges::any_of(
      survey.found.sessions, [](const SavedSession& each) { return each.has(kRowPage); });
  try {
    repair_copy(*side.lease, copy, copies, survey,
                identity_for(store_id_, has_pages ? kFormatWithPages : kFormat));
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

void MirroredWriter::start_writers(const FoundRecords& records, Clock::duration scrub_gap) {
  for (const Side* side : working_) directories_.push_back(side->lease->directory());
  share_a_disk_ = device_of(directories_.front()) == device_of(directories_.back());
  for (Side* side : std::vector(working_)) {
    attempt(*side, [&] {
      side->writer = std::make_unique<LogWriter>(
          *side->lease, event_.get(),
          std::make_unique<Scrubber>(*side->lease, store_id_, directories_, records, scrub_gap));
    });
  }
}

int MirroredWriter::working_directory() const { return working_.front()->lease->directory(); }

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
  for (const Side* side : working_) side->lease->note_sync(header);
}

void MirroredWriter::drop_cached_pages(unsigned file) const {
  for (const Side* side : working_) holdfast::drop_cached_pages(side->writer->fd(file));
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

void MirroredWriter::start(const WriteJob& job) {
  has_job_ = true;
  for (Side* side : working_) {
    side->busy = true;
    side->writer->start(job);
  }
}

bool MirroredWriter::poll() {
  eventfd_t ignored = 0;
  eventfd_read(event_.get(), &ignored);
  for (Side& side : sides_) {
    if (std::ranges::count(working_, &side) == 0) continue;
    attempt(side, [&] { side.busy &= !side.writer->poll(); });
  }
  const auto busy = std::ranges::count_if(working_, &Side::busy);
  const bool can_do_without = !share_a_disk_ && busy < std::ssize(working_);
  for (const Side* side : working_) {
    side->writer->set_patience(can_do_without && side->busy ? kFullCopyPatience
                                                            : Clock::duration::max());
  }
  if (busy > 0 || !has_job_) return false;
  // A successor fences the directory first, and may be unable to reach the mirror.
  if (working_.size() == 1 && working_.front()->lease != &lease_) lease_.check_fence();
  has_job_ = false;
  return true;
}

void MirroredWriter::discard(std::string file, std::uint64_t released) {
  for (const Side* side : working_) side->writer->discard(file, released);
}

void MirroredWriter::reader_has_reached(std::uint64_t released) {
  for (const Side* side : working_) side->writer->reader_has_reached(released);
}

}  // namespace holdfast::store
