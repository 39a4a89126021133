#include "store/record_queue.hpp"

#include <fcntl.h>

#include <algorithm>
#include <charconv>

#include "base/check.hpp"
#include "base/file.hpp"
#include "store/format.hpp"

namespace holdfast::store {
namespace {

constexpr std::size_t kMostOffered = 1024;

std::string file_name(std::uint64_t first, std::uint64_t end) {
  return fmt::format("records-{:016x}-{:016x}", first, end);
}

struct Numbers {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

std::optional<Numbers> numbers_in(const std::string& name) {
  Numbers numbers;
  const char* const stop = name.data() + name.size();
  std::from_chars(&name[name.find('-') + 1], stop, numbers.first, 16);
  std::from_chars(&name[name.rfind('-') + 1], stop, numbers.end, 16);
  return name == file_name(numbers.first, numbers.end) ? std::optional(numbers) : std::nullopt;
}

void remove_file(int directory, const std::string& name) {
  if (unlinkat(directory, name.c_str(), 0) < 0 && errno != ENOENT) check(-1, "remove {}", name);
}

}  // namespace

RecordQueue::RecordQueue(int directory, std::uint64_t store_id, std::uint64_t released,
                         std::uint64_t end, std::vector<RecordRun> logged)
    : directory_(directory), store_id_(store_id), released_(released), end_(end) {
  // A crash during a checkpoint leaves the same records in a file and in a log.
  const auto is_new = [this](std::uint64_t run_end) {
    return runs_.empty() || run_end > runs_.back().end;
  };
  for (const std::string& name : list_directory(directory)) {
    const auto numbers = numbers_in(name);
    if (!numbers) continue;
    // A file starts at the cursor of the batch that follows it. If the crash came between the two,
    // the logs have all of its records, and earlier ones that the reader must get again.
    const auto is_left_out = [&](const RecordRun& run) {
      return is_new(run.end) && run.end <= numbers->first;
    };
    if (numbers->end <= end && std::ranges::any_of(logged, is_left_out)) {
      remove_file(directory, name);
    } else {
      const std::uint64_t size = file_size(open_file(directory, name, O_RDONLY).get());
      push({.end = numbers->end, .size = size, .verify = true, .file = name});
    }
  }
  // The last writer may have been killed between naming a file and syncing that name.
  if (!runs_.empty()) check(fsync(directory), "sync the store's directory");
  for (RecordRun& run : logged) {
    if (is_new(run.end)) push(std::move(run));
  }
  // Records that nothing holds any more must still reach the reader, as damaged.
  if (is_new(end_)) push({.end = end_, .bytes = std::make_shared<std::string>()});
  end_ = runs_.back().end;
  drop_released_runs();
}

void RecordQueue::append(std::uint64_t session, std::string_view bytes) {
  RecordHeader header{
      .length = static_cast<std::uint32_t>(bytes.size()), .number = end_, .session = session};
  header.checksum = checksum_of(header, bytes, store_id_);
  appended_.append(bytes_of(header)).append(bytes);
  ++end_;
}

std::shared_ptr<const std::string> RecordQueue::seal() {
  if (appended_.empty()) return nullptr;
  syncing_ = {.end = end_, .size = appended_.size()};
  syncing_.bytes = std::make_shared<std::string>(std::exchange(appended_, {}));
  return syncing_.bytes;
}

void RecordQueue::synced(std::uint64_t released) {
  if (syncing_.bytes) push(std::exchange(syncing_, {}));
  std::erase_if(spent_files_, [&](const RecordRun& run) {
    if (run.end > released) return false;
    remove_file(directory_, run.file);
    return true;
  });
}

void RecordQueue::push(RecordRun run) {
  backlog_bytes_ += run.size;
  runs_.push_back(std::move(run));
}

std::span<const Record> RecordQueue::peek() {
  if (offered_from_ == offered_.size()) {
    offered_.clear();
    offered_from_ = 0;
    if (released_ >= reading_end_) reading_ = nullptr;
    if (!runs_.empty()) read_front_run();
  }
  return std::span(offered_).subspan(offered_from_);
}

void RecordQueue::read_front_run() {
  if (!reading_) {
    const RecordRun& run = runs_.front();
    reading_ =
        run.bytes ? run.bytes : std::make_shared<std::string>(read_file(directory_, run.file));
    unread_ = *reading_;
    reading_end_ = run.end;
    reading_verifies_ = run.verify;
  }
  for (std::uint64_t number = released_; number < reading_end_ && offered_.size() < kMostOffered;) {
    std::string_view rest = unread_;
    const auto record = take_record(rest, reading_end_, store_id_, reading_verifies_);
    if (!record || record->header.number <= number) unread_ = rest;
    if (!record || record->header.number > number) {
      offered_.push_back({.store_id = store_id_, .number = number++, .damaged = true});
    } else if (record->header.number == number) {
      offered_.push_back({store_id_, number++, record->header.session, record->bytes});
    }
  }
}

void RecordQueue::release(std::size_t count) {
  offered_from_ += count;
  released_ += count;
  drop_released_runs();
}

void RecordQueue::drop_released_runs() {
  while (!runs_.empty() && runs_.front().end <= released_) {
    backlog_bytes_ -= runs_.front().size;
    if (!runs_.front().bytes) spent_files_.push_back(std::move(runs_.front()));
    runs_.pop_front();
  }
}

std::optional<Spill> RecordQueue::plan_spill(std::uint64_t end) const {
  Spill spill;
  std::uint64_t first = released_;
  for (const RecordRun& run : runs_) {
    if (run.end > end) break;
    if (!run.bytes) {
      first = run.end;
      continue;
    }
    spill.runs.push_back(run.bytes);
    spill.end = run.end;
  }
  if (spill.runs.empty()) return std::nullopt;
  spill.file = file_name(first, spill.end);
  return spill;
}

void RecordQueue::spilled(const Spill& spill) {
  const auto first = std::ranges::find_if(
      runs_, [&](const RecordRun& run) { return run.bytes || run.end > spill.end; });
  RecordRun file{.end = spill.end, .verify = true, .file = spill.file};
  auto last = first;
  for (; last != runs_.end() && last->end <= spill.end; ++last) file.size += last->size;
  runs_.insert(runs_.erase(first, last), std::move(file));
  drop_released_runs();
}

}  // namespace holdfast::store
