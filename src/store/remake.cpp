#include "store/remake.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/check.hpp"
#include "store/directory.hpp"
#include "store/mount.hpp"
#include "store/repair.hpp"

namespace holdfast::store {
namespace {

constexpr std::uint64_t kSpareRoom = std::uint64_t{1} << 20;
// A stop waits for no more than this to be copied.
constexpr std::uint64_t kStretch = std::uint64_t{4} << 20;

std::uint64_t size_of_data(int directory) {
  std::uint64_t size = 0;
  for (const std::string& name : list_directory(directory)) {
    struct stat status{};
    if (is_data_file(name) && fstatat(directory, name.c_str(), &status, 0) == 0) {
      size += status.st_size;
    }
  }
  return size;
}

}  // namespace

bool Remake::claim(const Lease& principal) {
  const bool is_mirror = target_.lease != &principal;
  // A bare mount point must not get the data, and a folder that was moved away is not made again.
  if (disk_depth_of(target_.path) < target_.disk_depth) return false;
  if (twin_is_unmounted(source_.path, target_.path)) return false;
  if (is_mirror ? !is_directory(target_.path.parent_path()) : !principal.current()) return false;
  if (is_mirror && (target_.lease == nullptr || !target_.lease->current())) {
    if (exists(target_.path)) judge(open_directory(target_.path).get());
    target_.own_lease = Lease::take_for(principal, target_.path);
    target_.lease = target_.own_lease.get();
  }
  lease_ = target_.lease;
  const Lease& lease = *lease_;
  judge(lease.directory());
  erase_spent_records();
  if (!has_room()) return false;

  mark_half_made(lease);
  lease.set_note({});
  for (const char* name : kFileNames) {
    // They may show bytes that the disk has refused.
    drop_cached_pages(open_file(lease.directory(), name, O_RDWR | O_CREAT).get());
  }
  target_.births = births_of(lease.directory());
  return true;
}

// A copy can be one batch ahead of the one that went on, and that batch was never acknowledged.
bool Remake::is_ancestor(std::uint64_t opening, std::uint64_t sequence) const {
  return opening == inventory_.opening ||
         std::ranges::any_of(inventory_.ancestors, [&](const Ancestor& each) {
           return opening == each.opening && sequence <= each.sequence + 1;
         });
}

bool Remake::has_nothing_of_its_own(int directory) const {
  const std::vector<std::string> names = list_directory(directory);
  const auto is_linked = [&](const std::string& name) {
    return is_data_file(name) && is_one_file(directory, source_.lease->directory(), name);
  };
  if (std::ranges::any_of(names, is_linked)) return false;
  const auto holds_records = [](const auto& name) { return parse_records_name(name).has_value(); };
  const Heads heads = read_heads(directory);
  if (!heads.used && std::ranges::none_of(names, holds_records)) return true;
  if (heads.store_id && heads.store_id != inventory_.store_id) return false;

  const bool was_written_here = target_.births == births_of(directory);
  if (open_if_present(directory, kHalfMadeName)) return was_written_here;
  const SyncNote note = Lease::read_note(directory);
  if (note.sequence != 0 && !is_ancestor(note.opening, note.sequence)) return false;
  const BatchHeader last = read_last_header(directory);
  return last.sequence == 0 ? was_written_here : is_ancestor(last.opening, last.sequence);
}

void Remake::judge(int directory) const {
  if (has_nothing_of_its_own(directory)) return;
  throw Unusable("it holds files that only a start can judge");
}

// A twin on the same disk must be left room to grow.
bool Remake::has_room() const {
  const int source = source_.lease->directory();
  const int target = lease_->directory();
  const std::uint64_t needed = size_of_data(source);
  const std::uint64_t missing = needed - std::min(needed, size_of_data(target));
  struct statvfs disk{};
  check(fstatvfs(target, &disk), "examine the disk of {}", target_.path.string());
  return disk.f_blocks == 0 || disk.f_bavail * disk.f_frsize >=
                                   (missing * (share_a_disk(source, target) ? 2 : 1)) + kSpareRoom;
}

// Whether each of its records is released, or kept by the store under another name.
bool Remake::is_spent(const RecordRun& file) const {
  const std::vector<RecordRun>& runs = inventory_.records.runs;
  std::uint64_t covered = std::max(file.first, inventory_.records.released);
  for (auto run = std::ranges::upper_bound(runs, file.first, {}, &RecordRun::end);
       run != runs.end() && run->first <= covered && run->first < file.end; ++run) {
    if (run->file == file.file) return false;
    if (run->size > 0) covered = std::max(covered, run->end);
  }
  return covered >= file.end;
}

void Remake::erase_spent_records() const {
  const Lease& lease = *lease_;
  for (const std::string& name : list_directory(lease.directory())) {
    const auto run = parse_records_name(name);
    if (run ? !is_spent(*run) : !parse_spent_name(name) && !is_draft_name(name)) continue;
    check_stop();
    erase_file(lease, name);
  }
}

// A file that both have is left as it is, since damage may have spared only the target's. The
// scrubbers then mend each from the other.
void Remake::copy_records_files() const {
  const int source = source_.lease->directory();
  for (const RecordRun& run : inventory_.records.runs) {
    if (run.file.empty() || open_if_present(lease_->directory(), run.file)) continue;
    check_stop();
    const UniqueFd file = open_if_present(source, run.file);
    if (!file) continue;  // The reader has had it since.
    std::string bytes;
    DiskReader(source).read(file.get(), {0, UINT64_MAX}, bytes);
    lease_->publish(run.file, std::array{std::string_view(bytes)});
  }
}

// Those that damage has spared only in the target.
std::deque<Patch> Remake::pieces_to_keep(int source, int target) const {
  std::deque<Patch> kept;
  std::string bytes;
  for (const Place& place : inventory_.pieces) {
    check_stop();
    const auto is_sound_in = [&](int file) {
      bytes.clear();
      try_to_read(file, {place.offset, place.offset + place.length}, bytes);
      return is_piece(place, bytes);
    };
    if (!is_sound_in(source) && is_sound_in(target)) {
      kept.push_back({kPiecesFile, place.offset, bytes});
    }
  }
  return kept;
}

void Remake::level() {
  const Lease& lease = *lease_;
  DiskReader disk(source_.lease->directory());
  erase_spent_records();
  copy_records_files();
  for (unsigned file = 0; file < kFileNames.size(); ++file) {
    const int source = source_.writer->fd(file);
    const UniqueFd target = open_file(lease.directory(), kFileNames[file], O_RDWR);
    const auto kept =
        file == kPiecesFile ? pieces_to_keep(source, target.get()) : std::deque<Patch>();
    const std::uint64_t length = std::max(file_size(source), file_size(target.get()));
    for (std::uint64_t at = 0; at < length; at += kStretch) {
      check_stop();
      level_range({disk, source, kept}, {lease, file, target.get()},
                  {at, std::min(length, at + kStretch)});
    }
    lease.sync(file, target.get());
  }
  give_identity(lease, inventory_.store_id, inventory_.format);
}

void Remake::check_stop() const {
  if (stop_.stop_requested()) throw std::system_error(ECANCELED, std::generic_category());
}

}  // namespace holdfast::store
