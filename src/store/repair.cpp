#include "store/repair.hpp"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include "base/check.hpp"
#include "store/directory.hpp"
#include "store/disk_reader.hpp"

namespace holdfast::store {
namespace {

constexpr std::uint64_t kStep = std::uint64_t{256} << 10;

// Gives its size. No successor uses a spent file, so a holder that is frozen here does no harm.
std::uint64_t erase_spent_file(int directory, const std::string& name) {
  const std::string zeros(kStep, '\0');
  const UniqueFd file = open_file(directory, name, O_RDWR);
  const std::uint64_t size = file_size(file.get());
  for (std::uint64_t at = 0; at < size; at += kStep) {
    write_at(file.get(), std::string_view(zeros).substr(0, size - at), at);
  }
  sync_data(file.get(), name);
  check(unlinkat(directory, name.c_str(), 0), "remove {}", name);
  return size;
}

void sync_names(const Lease& lease) {
  check(fsync(lease.directory()), "sync the store's directory");
}

void apply_patches(const std::deque<Patch>& patches, unsigned file, Range range,
                   std::string& bytes) {
  for (const Patch& patch : patches) {
    const std::uint64_t begin = std::max(range.begin, patch.offset);
    const std::uint64_t end = std::min(range.end, patch.offset + patch.bytes.size());
    if (patch.file != file || begin >= end) continue;
    patch.bytes.copy(&bytes[begin - range.begin], end - begin, begin - patch.offset);
  }
}

class Repair {
 public:
  Repair(const Lease& lease, const Copy& target, const Copies& copies, const Survey& survey)
      : lease_(lease),
        target_(target),
        source_(copies.all[survey.chosen]),
        copies_(copies),
        survey_(survey) {}

  void run(const Identity& identity) {
    const bool remakes = target_.half_made || (!target_.in_step && survey_.found.last);
    if (remakes) mark_half_made(lease_);
    give_identity(lease_, identity.store_id, identity.format);
    level_records_files();
    patch_records_files();
    for (const unsigned file : {kPiecesFile, 0U, 1U}) level_file(file);
    if (&target_ != &source_) lease_.set_note(source_.note);
    if (remakes) mark_whole(lease_);
  }

 private:
  void level_records_files() {
    const int directory = lease_.directory();
    const auto& last = survey_.found.last;
    std::set<std::string> wanted;
    for (const RecordRun& run : survey_.found.records.runs) wanted.insert(run.file);
    std::set<std::string> present;
    std::vector<std::string> spent;
    bool gave_up = false;
    for (const std::string& name : list_directory(directory)) {
      const auto released = parse_spent_name(name);
      const auto run = parse_records_name(name);
      if (released && last && *released <= last->header.records_released) {
        spent.push_back(name);
      } else if (run && target_.shares(*run) && wanted.contains(name)) {
        present.insert(name);
      } else if (run) {  // Another history may have other records under the same name.
        lease_.check_fence();
        rename_as_spent(directory, name, spent.emplace_back(spent_name(0)));
        gave_up = true;
      }
    }
    if (gave_up) sync_names(lease_);
    // Spent files make room for the new ones. Any that are left are erased while the store serves.
    std::uint64_t needed = 0;
    std::uint64_t freed = 0;
    for (const RecordRun& run : survey_.found.records.runs) {
      if (run.bytes || present.contains(run.file)) continue;
      for (needed += run.size; freed < needed && !spent.empty(); spent.pop_back()) {
        freed += erase_spent_file(directory, spent.back());
      }
      const std::string bytes = read_records_file(run);
      lease_.publish(run.file, std::array{std::string_view(bytes)});
    }
  }

  void patch_records_files() const {
    const std::vector<RecordPatch>& patches = survey_.record_patches;
    for (auto patch = patches.begin(); patch != patches.end();) {
      const std::string& name = patch->file;
      const UniqueFd file = open_file(lease_.directory(), name, O_RDWR);
      for (; patch != patches.end() && patch->file == name; ++patch) {
        lease_.check_fence();
        write_at(file.get(), patch->bytes, patch->offset);
      }
      sync_data(file.get(), name);
    }
  }

  [[nodiscard]] std::string read_records_file(const RecordRun& run) const {
    std::string bytes;
    for (const Copy& copy : copies_.all) {
      if (!copy.shares(run) || copy.failure) continue;
      if (const UniqueFd file = open_if_present(copy.directory.get(), run.file)) {
        DiskReader(copy.directory.get()).read(file.get(), {bytes.size(), run.size}, bytes);
      }
    }
    return bytes;
  }

  void level_file(unsigned file) {
    const UniqueFd target = open_file(lease_.directory(), kFileNames[file], O_RDWR);
    wrote_ = false;
    // The last repair may have been killed just after a sync had failed.
    if (target_.half_made) drop_cached_pages(target.get());
    if (&target_ != &source_) {
      const UniqueFd source = open_if_present(source_.directory.get(), kFileNames[file]);
      Range range = doubtful_range(file);
      const std::uint64_t length = source ? file_size(source.get()) : 0;
      range.end = std::min(range.end, std::max(length, file_size(target.get())));
      DiskReader disk(source_.directory.get());
      wrote_ =
          level_range({disk, source.get(), survey_.patches}, {lease_, file, target.get()}, range);
      // Bytes that were equal may be only in the page cache, if their writer was killed.
      wrote_ |= range.begin < range.end && survey_.found.last &&
                target_.note.header_checksum != survey_.found.last->header.checksum;
    } else {
      for (const Patch& patch : survey_.patches) {
        if (patch.file == file) write(file, target.get(), patch.bytes, patch.offset);
      }
    }
    if (file == kPiecesFile) lease_.drop_doubtful_pages(target.get());
    if (wrote_) lease_.sync(file, target.get());
  }

  [[nodiscard]] Range doubtful_range(unsigned file) const {
    if (!survey_.same_up_to_last_batch || !survey_.found.last || file == kPiecesFile) {
      return {0, UINT64_MAX};
    }
    // The last batch, and the head of any that was begun after it.
    const PlacedBatch& last = *survey_.found.last;
    if (file != last.log) return {0, kBlock};
    return {last.offset, last.offset + last.header.length() + kBlock};
  }

  void write(unsigned file, int target, std::string_view bytes, std::uint64_t offset) {
    lease_.change(file, [&] { write_at(target, bytes, offset); });
    wrote_ = true;
  }

  const Lease& lease_;
  const Copy& target_;
  const Copy& source_;
  const Copies& copies_;
  const Survey& survey_;
  bool wrote_ = false;  // To the file in hand.
};

}  // namespace

void mark_half_made(const Lease& lease) {
  lease.check_fence();
  open_file(lease.directory(), kHalfMadeName, O_WRONLY | O_CREAT);
  sync_names(lease);
}

void mark_whole(const Lease& lease) {
  sync_directory(lease.directory());
  lease.check_fence();
  check(unlinkat(lease.directory(), kHalfMadeName, 0), "remove {}", kHalfMadeName);
  sync_names(lease);
}

bool level_range(const LevelSource& source, const LevelTarget& target, Range range) {
  bool wrote = false;
  std::string wanted;
  std::string held;
  for (std::uint64_t at = range.begin; at < range.end; at += kStep) {
    const Range step{at, std::min(range.end, at + kStep)};
    wanted.clear();
    if (source.fd >= 0) source.disk.read(source.fd, step, wanted);
    wanted.resize(step.size());
    apply_patches(source.patches, target.file, step, wanted);
    held.clear();
    if (!try_to_read(target.fd, step, held).empty()) held.clear();
    if (held == wanted) continue;
    const std::size_t same = std::ranges::mismatch(wanted, held).in1 - wanted.begin();
    const std::size_t from = same / kBlock * kBlock;
    target.lease.change(target.file, [&] {
      write_at(target.fd, std::string_view(wanted).substr(from), at + from);
    });
    wrote = true;
  }
  return wrote;
}

void repair_copy(const Lease& lease, const Copy& target, const Copies& copies, const Survey& survey,
                 const Identity& identity) {
  Repair(lease, target, copies, survey).run(identity);
}

void separate_linked_files(const Lease& lease, const Copy& target, const Copies& copies) {
  const int directory = lease.directory();
  for (const std::string& name : list_directory(directory)) {
    const auto shares_it = [&](const Copy& twin) {
      return &twin != &target && is_one_file(directory, twin.directory.get(), name);
    };
    if (!is_data_file(name) || std::ranges::none_of(copies.all, shares_it)) continue;
    std::string bytes;
    DiskReader(directory).read(open_file(directory, name, O_RDONLY).get(), {0, UINT64_MAX}, bytes);
    try {
      lease.publish(name, std::array{std::string_view(bytes)});
    } catch (const std::system_error& error) {
      // The store must open on a full disk, since only delivering its records brings room.
      if (!means_full(error)) throw;
      if (open_if_present(directory, lease.draft())) erase_spent_file(directory, lease.draft());
    }
  }
}

void erase_file(const Lease& lease, const std::string& name) {
  const std::string spent = spent_name(0);
  lease.check_fence();
  rename_as_spent(lease.directory(), name, spent);
  erase_spent_file(lease.directory(), spent);
}

void erase_copy(const Lease& lease) {
  lease.set_note({});
  for (const std::string& name : list_directory(lease.directory())) {
    if (is_data_file(name)) erase_file(lease, name);
  }
  lease.check_fence();
  unlinkat(lease.directory(), kHalfMadeName, 0);
}

}  // namespace holdfast::store
