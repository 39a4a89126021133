#include "store/record_queue.hpp"

#include <algorithm>
#include <tuple>

#include "store/directory.hpp"

namespace holdfast::store {
namespace {

constexpr std::size_t kMostOffered = 1024;
constexpr std::size_t kMostOfferedBytes = std::size_t{1} << 20;
constexpr std::uint64_t kEarlySpill = std::uint64_t{1} << 20;
// A change of key joins small files, since a trickle makes one every few seconds.
constexpr std::size_t kMostJoinedFiles = 1024;
constexpr std::uint64_t kJoinedBytes = std::uint64_t{8} << 20;

}  // namespace

void FoundRecords::sort_runs(KeyId current) {
  std::ranges::sort(runs, {}, [&](const RecordRun& run) {
    return std::tuple(run.first, ~run.end, run.file.empty(), run.key != current,
                      std::string_view(run.file));
  });
}

RecordQueue::RecordQueue(std::span<const int> directories, std::uint64_t store_id, Cipher& cipher,
                         FoundRecords found, Listener& listener)
    : disks_(directories),
      store_id_(store_id),
      cipher_(cipher),
      listener_(listener),
      released_(found.released),
      end_(found.released),
      opening_(found.last_opening) {
  found.sort_runs(cipher.keys().current());
  for (RecordRun& run : found.runs) {
    if (run.end > end_) {
      end_ = run.end;
      insert(runs_.end(), std::move(run));
    } else if (!run.bytes) {
      listener_.discard(run.file, 0);
    }
  }
  // Records that nothing holds any more must still reach the reader, as damaged.
  if (found.end > end_) {
    insert(runs_.end(), {.first = end_,
                         .end = found.end,
                         .opening = found.last_opening,
                         .key = cipher.keys().current(),
                         .bytes = std::make_shared<std::string>()});
    end_ = found.end;
  }
  sealed_end_ = end_;
  unconfirmed_ = {found.unconfirmed_from, end_};
}

void RecordQueue::append(std::uint64_t session, std::string_view bytes) {
  append_record(appended_, {.number = end_, .session = session, .opening = cipher_.salt()}, bytes,
                store_id_, cipher_);
  ++end_;
}

std::shared_ptr<const std::string> RecordQueue::seal() {
  syncing_effects_from_ = std::exchange(next_effects_from_, std::nullopt);
  if (appended_.empty()) return nullptr;
  syncing_ = {.first = std::exchange(sealed_end_, end_),
              .end = end_,
              .size = appended_.size(),
              .opening = cipher_.salt(),
              .key = cipher_.keys().current()};
  syncing_.bytes = std::make_shared<std::string>(std::exchange(appended_, {}));
  return syncing_.bytes;
}

void RecordQueue::synced() {
  if (syncing_.bytes) insert(runs_.end(), std::exchange(syncing_, {}));
  syncing_effects_from_.reset();
  drop_released_runs();
}

void RecordQueue::insert(const std::deque<RecordRun>::iterator& place, RecordRun run) {
  count(run, 1);
  runs_.insert(place, std::move(run));
}

std::deque<RecordRun>::iterator RecordQueue::remove(const std::deque<RecordRun>::iterator& run) {
  if (run == runs_.begin()) stop_reading();
  count(*run, -1);
  if (!run->bytes && run->end <= released_) {
    clear_runs_ += run->key == kNoKey ? 1 : 0;
    released_files_.push_back(*run);
  } else if (!run->bytes) {
    listener_.discard(run->file, settled());
  }
  return runs_.erase(run);
}

void RecordQueue::count(const RecordRun& run, int sign) {
  backlog_bytes_ += sign * run.size;
  if (!run.bytes && run.key != cipher_.keys().current()) files_to_encrypt_ += sign;
  if (run.key == kNoKey) clear_runs_ += sign;
}

void RecordQueue::stop_reading() {
  reader_.reset();
  upcoming_.reset();
  released_bytes_ = {};
  offered_from_ = offered_.size();
}

std::span<const Record> RecordQueue::peek() {
  if (offered_from_ == offered_.size()) {
    offered_.clear();
    offered_ends_.clear();
    offered_bytes_.clear();
    if (offered_bytes_.capacity() > 4 * kMostOfferedBytes) offered_bytes_.shrink_to_fit();
    offered_from_ = 0;
    if (!runs_.empty()) read_front_run();
  }
  return std::span(offered_).subspan(offered_from_);
}

void RecordQueue::read_front_run() {
  if (!reader_) {
    reader_.emplace(runs_.front(), store_id_, disks_.in_order(), released_);
    upcoming_ = reader_->next();
  }
  const RecordRun& run = reader_->run();
  for (std::uint64_t number = released_; number < run.end && offered_.size() < kMostOffered &&
                                         offered_bytes_.size() < kMostOfferedBytes;
       ++number) {
    while (upcoming_ && upcoming_->header.number < number) upcoming_ = reader_->next();
    if (upcoming_ || run.opening != 0)
      opening_ = upcoming_ ? upcoming_->header.opening : run.opening;
    Record record{.store_id = opening_, .number = number, .damaged = true};
    std::uint64_t end = 0;
    if (const std::size_t from = offered_bytes_.size();
        upcoming_ && upcoming_->header.number == number &&
        decode_record(*upcoming_, run.key, cipher_, offered_bytes_)) {
      if (number == released_ && !run.bytes) released_bytes_.end = upcoming_->offset;
      const std::uint64_t session = upcoming_->header.session;
      record = {opening_, number, session, std::string_view(offered_bytes_).substr(from),
                session == kInDoubt};
      end = reader_->offset();
    }
    offered_.push_back(record);
    offered_ends_.push_back(end);
  }
  // The buffer may have moved as it grew.
  std::string_view bytes = offered_bytes_;
  for (Record& record : offered_) {
    record.bytes = bytes.substr(0, record.bytes.size());
    bytes.remove_prefix(record.bytes.size());
  }
}

void RecordQueue::release(std::size_t count, bool with_effects) {
  if (with_effects && !next_effects_from_) next_effects_from_ = released_;
  if (count == 0) return;
  offered_from_ += count;
  released_ += count;
  if (!runs_.front().bytes) {
    released_bytes_.end = std::max(released_bytes_.end, offered_ends_[offered_from_ - 1]);
  }
  drop_released_runs();
}

std::uint64_t RecordQueue::settled() const {
  return syncing_effects_from_.value_or(next_effects_from_.value_or(released_));
}

FoundRecords RecordQueue::inventory() const {
  FoundRecords records{.runs{released_files_.begin(), released_files_.end()},
                       .released = settled()};
  records.runs.insert(records.runs.end(), runs_.begin(), runs_.end());
  for (RecordRun& run : records.runs) run.bytes.reset();
  return records;
}

void RecordQueue::drop_released_runs() {
  while (!runs_.empty() && runs_.front().end <= released_) remove(runs_.begin());
  listener_.reader_has_reached(settled());
  for (; !released_files_.empty() && released_files_.front().end <= settled();
       released_files_.pop_front()) {
    const RecordRun& run = released_files_.front();
    clear_runs_ -= run.key == kNoKey ? 1 : 0;
    listener_.discard(run.file, run.end);
  }
}

std::pair<std::string, Range> RecordQueue::take_released_bytes() {
  const Range bytes = released_bytes_;
  released_bytes_.begin = bytes.end;
  return {runs_.front().file, bytes};
}

std::string RecordQueue::recode(const RecordRun& run,
                                const std::function<void(RecordHeader&)>& change) {
  std::string bytes;
  std::string clear;
  TwinReader reader(run, store_id_, disks_.in_order());
  while (auto record = reader.next()) {
    clear.clear();
    if (!decode_record(*record, run.key, cipher_, clear)) continue;
    change(record->header);
    append_record(bytes, record->header, clear, store_id_, cipher_);
  }
  return bytes;
}

std::size_t RecordQueue::doubt_unconfirmed(const std::function<bool(std::uint64_t)>& is_refused) {
  std::size_t doubted = 0;
  stop_reading();
  for (RecordRun& run : runs_) {
    if (!run.bytes || run.end <= unconfirmed_.begin || run.end > unconfirmed_.end) continue;
    count(run, -1);
    run.bytes = std::make_shared<std::string>(recode(run, [&](RecordHeader& header) {
      if (header.session == kInDoubt || !is_refused(header.session)) return;
      header.session = kInDoubt;
      ++doubted;
    }));
    run.size = run.bytes->size();
    run.format = kFormat;
    run.key = cipher_.keys().current();
    count(run, 1);
  }
  if (doubted > 0) doubted_end_ = unconfirmed_.end;
  return doubted;
}

void RecordQueue::add_to(Spill& spill, const RecordRun& run) {
  if (run.bytes && run.format == kFormat && run.key == cipher_.keys().current()) {
    spill.parts.push_back(run.bytes);
  } else {
    spill.parts.push_back(std::make_shared<std::string>(recode(run, [](RecordHeader&) {})));
  }
  if (spill.parts.size() == 1) {
    spill.file = {.first = run.first, .key = cipher_.keys().current(), .verify = true};
  }
  spill.file.end = run.end;
  spill.file.size += spill.parts.back()->size();
  spill.file.file = records_name(spill.file);
}

bool RecordQueue::adds_to_backlog(std::uint64_t end) const {
  if (runs_.empty() || runs_.front().bytes) return false;
  std::uint64_t size = 0;
  for (auto run = runs_.rbegin(); run->bytes; ++run) size += run->end <= end ? run->size : 0;
  return size >= kEarlySpill;
}

std::vector<Spill> RecordQueue::plan_spills(std::uint64_t end) {
  std::vector<Spill> spills;
  bool joins = false;
  for (const RecordRun& run : runs_) {
    if (run.end > end) break;
    if (run.bytes) add_to(joins ? spills.back() : spills.emplace_back(), run);
    joins = run.bytes != nullptr;
  }
  return spills;
}

Spill RecordQueue::plan_encryption() {
  const auto is_due = [this](const RecordRun& run) {
    return !run.bytes && run.key != cipher_.keys().current();
  };
  Spill spill;
  for (auto run = std::ranges::find_if(runs_, is_due);
       run != runs_.end() && is_due(*run) && spill.parts.size() < kMostJoinedFiles &&
       spill.file.size < kJoinedBytes;
       ++run) {
    add_to(spill, *run);
  }
  return spill;
}

void RecordQueue::spilled(const Spill& spill) {
  auto place = std::ranges::lower_bound(runs_, spill.file.first, {}, &RecordRun::first);
  while (place != runs_.end() && place->end <= spill.file.end) place = remove(place);
  insert(place, spill.file);
  drop_released_runs();
}

}  // namespace holdfast::store
