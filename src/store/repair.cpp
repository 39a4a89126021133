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

class Repair {
 public:
  Repair(const Lease& lease, const Copy& target, const Copies& copies, const Survey& survey)
      : lease_(lease),
        target_(target),
        source_(copies.all[survey.chosen]),
        copies_(copies),
        survey_(survey) {}

  // The logs go last, because they are what makes a copy count.
  void run() {
    level_records_files();
    for (const unsigned file : {kPiecesFile, 0U, 1U}) level_file(file);
    if (&target_ != &source_) lease_.set_note(source_.note);
  }

 private:
  void level_records_files() {
    const int directory = lease_.directory();
    std::set<std::string> present;
    for (const std::string& name : list_directory(directory)) {
      if (parse_records_name(name)) present.insert(name);
    }
    // Another history may have other records under the same names.
    if (!target_.in_step && !present.empty()) {
      for (const std::string& name : std::exchange(present, {})) {
        lease_.check_fence();
        rename_as_spent(directory, name, spent_name(0));
      }
      check(fsync(directory), "sync the store's directory");
    }
    for (const RecordRun& run : survey_.found.records.runs) {
      if (run.bytes || present.contains(run.file)) continue;
      const std::string bytes = read_records_file(run);
      lease_.publish(run.file, std::array{std::string_view(bytes)});
    }
  }

  [[nodiscard]] std::string read_records_file(const RecordRun& run) const {
    std::string bytes;
    for (const Copy& copy : copies_.all) {
      if (!copy.in_step || copy.failure) continue;
      if (const UniqueFd file = open_if_present(copy.directory.get(), run.file)) {
        DiskReader(copy.directory.get()).read(file.get(), {bytes.size(), run.size}, bytes);
      }
    }
    return bytes;
  }

  void level_file(unsigned file) {
    const UniqueFd target = open_file(lease_.directory(), kFileNames[file], O_RDWR);
    wrote_ = false;
    if (&target_ != &source_) {
      const UniqueFd source = open_if_present(source_.directory.get(), kFileNames[file]);
      Range range = doubtful_range(file);
      const std::uint64_t length = source ? file_size(source.get()) : 0;
      range.end = std::min(range.end, std::max(length, file_size(target.get())));
      copy_range(file, source, target.get(), range);
      // Bytes that were equal may be only in the page cache, if their writer was killed.
      wrote_ |= range.begin < range.end && survey_.found.last &&
                target_.note.header_checksum != survey_.found.last->header.checksum;
    } else {
      for (const Patch& patch : survey_.patches) {
        if (patch.file == file) write(file, target.get(), patch.bytes, patch.offset);
      }
    }
    if (wrote_) sync_data(target.get(), "the store");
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

  // The source counts as patched, and as having zeros past its end.
  void copy_range(unsigned file, const UniqueFd& source, int target, Range range) {
    DiskReader disk(source_.directory.get());
    std::string wanted;
    std::string held;
    for (std::uint64_t at = range.begin; at < range.end; at += kStep) {
      const Range step{at, std::min(range.end, at + kStep)};
      wanted.clear();
      if (source) disk.read(source.get(), step, wanted);
      wanted.resize(step.size());
      apply_patches(file, step, wanted);
      held.clear();
      if (!try_to_read(target, step, held).empty()) held.clear();
      if (held == wanted) continue;
      const std::size_t same = std::ranges::mismatch(wanted, held).in1 - wanted.begin();
      const std::size_t from = same / kBlock * kBlock;
      write(file, target, std::string_view(wanted).substr(from), at + from);
    }
  }

  void apply_patches(unsigned file, Range range, std::string& bytes) const {
    for (const Patch& patch : survey_.patches) {
      const std::uint64_t begin = std::max(range.begin, patch.offset);
      const std::uint64_t end = std::min(range.end, patch.offset + patch.bytes.size());
      if (patch.file != file || begin >= end) continue;
      patch.bytes.copy(&bytes[begin - range.begin], end - begin, begin - patch.offset);
    }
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

void repair_copy(const Lease& lease, const Copy& target, const Copies& copies,
                 const Survey& survey) {
  Repair(lease, target, copies, survey).run();
}

void erase_copy(const Lease& lease) {
  const std::string zeros(kStep, '\0');
  lease.set_note({});
  for (const std::string& name : list_directory(lease.directory())) {
    if (!is_data_file(name)) continue;
    const UniqueFd file = open_file(lease.directory(), name, O_RDWR);
    // Under this name no successor will use it, so a holder that is frozen here does no harm.
    const std::string spent = spent_name(0);
    lease.check_fence();
    rename_as_spent(lease.directory(), name, spent);
    for (std::uint64_t at = 0, end = file_size(file.get()); at < end; at += kStep) {
      write_at(file.get(), std::string_view(zeros).substr(0, end - at), at);
    }
    sync_data(file.get(), name);
    check(unlinkat(lease.directory(), spent.c_str(), 0), "remove {}", name);
  }
}

}  // namespace holdfast::store
