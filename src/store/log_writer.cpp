#include "store/log_writer.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/thread_signals.hpp"
#include "store/directory.hpp"
#include "store/repair.hpp"

namespace holdfast::store {
namespace {

constexpr std::chrono::milliseconds kFullDiskRetry{50};
constexpr std::array<char, kBlock> kZeros{};

iovec iovec_of(std::string_view bytes) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): only ever written out.
  return {const_cast<char*>(bytes.data()), bytes.size()};
}

std::uint64_t size_of(const WriteJob& job) {
  return job.pieces.bytes.size() + job.head.size() + (job.records ? job.records->size() : 0);
}

// Zeros if there is no such file. Asking for its times would make the kernel keep them more finely.
std::array<std::uint64_t, 3> identity_of(int directory, const char* path) {
  struct statx facts{};
  statx(directory, path, AT_EMPTY_PATH, STATX_INO, &facts);
  return {facts.stx_dev_major, facts.stx_dev_minor, facts.stx_ino};
}

}  // namespace

LogWriter::File::File(const Lease& lease, const char* name)
    : path(lease.path() / name),
      fd(open_file(lease.directory(), name, O_RDWR)),
      identity(identity_of(fd.get(), "")) {}

LogWriter::LogWriter(const Lease& lease, int event, std::unique_ptr<Scrubber> scrubber,
                     Clock::duration scrub_gap, Clock::duration tick)
    : lease_(lease),
      files_{File(lease, kFileNames[0]), File(lease, kFileNames[1]), File(lease, kFileNames[2])},
      event_(event),
      proofreader_(fd(kPiecesFile), scrub_gap),
      eraser_(lease, {fd(0), fd(1), fd(2)}),
      scrubber_(std::move(scrubber)),
      tick_(tick),
      thread_([this] {
        run();
        ending_.set_value();
      }) {}

LogWriter::~LogWriter() {
  stop({});
  thread_.join();
}

bool LogWriter::stop(Clock::duration patience) {
  {
    const std::scoped_lock guard(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  return end_.wait_for(patience) == std::future_status::ready;
}

void LogWriter::start(std::shared_ptr<const WriteJob> job, std::function<void()> level) {
  {
    const std::scoped_lock guard(mutex_);
    job_ = std::move(job);
    level_ = std::move(level);
  }
  wake_.notify_one();
}

void LogWriter::start_among(std::atomic<int>& unfinished, std::shared_ptr<const WriteJob> job) {
  {
    const std::scoped_lock guard(mutex_);
    job_ = std::move(job);
    unfinished_ = &unfinished;
  }
  wake_.notify_one();
}

void LogWriter::note_sync(const BatchHeader& header) {
  {
    const std::scoped_lock guard(mutex_);
    to_note_ = header;
  }
  wake_.notify_one();
}

void LogWriter::discard(std::string file, std::uint64_t released) {
  {
    const std::scoped_lock guard(mutex_);
    discards_.push_back({std::move(file), released});
  }
  wake_.notify_one();
}

bool LogWriter::poll() {
  const std::scoped_lock guard(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  return std::exchange(done_, false);
}

DiskWatch::Effort LogWriter::effort() {
  const std::scoped_lock guard(mutex_);
  return effort_;
}

void LogWriter::run() try {
  block_signals();
  const Lease::Presence presence(lease_);
  for (;;) {
    scrubber_->step(eraser_.durable_cursor());
    if (proofreader_.step()) eventfd_write(event_, 1);
    std::unique_lock lock(mutex_);
    wake_.wait_until(lock,
                     std::min({eraser_.due(), scrubber_->due(), proofreader_.due(), tick_at_}),
                     [this] { return job_ || to_note_ || !discards_.empty() || stopping_; });
    std::shared_ptr<const WriteJob> job = std::move(job_);
    const std::function<void()> level = std::exchange(level_, {});
    const std::optional<BatchHeader> synced = std::exchange(to_note_, {});
    const bool ends = !job && stopping_;
    const bool has_discards = !discards_.empty();
    lock.unlock();
    if (synced) lease_.note_sync(*synced);
    if (ends) return;
    tick();
    if (level) level();
    if (has_discards) until_there_is_room([this] { take_discards(); });
    const std::uint64_t written = job ? size_of(*job) : 0;
    if (job) {
      if (std::exchange(is_half_made_, level != nullptr)) mark_whole(lease_);
      const Clock::time_point began = Clock::now();
      write(*job);
      job.reset();
      lock.lock();
      effort_ = {Clock::now() - began, written};
      done_ = true;
      std::atomic<int>* const unfinished = std::exchange(unfinished_, nullptr);
      const bool is_last = unfinished == nullptr || --*unfinished <= 0;
      lock.unlock();
      if (is_last) eventfd_write(event_, 1);
    }
    // Ahead of the next job: on a disk that is too slow, the sessions wait.
    until_there_is_room([&] { eraser_.erase(Clock::now(), written); });
    if (eraser_.hastens()) unerased_bytes_ = eraser_.unerased_bytes();
  }
} catch (...) {
  const std::scoped_lock guard(mutex_);
  failure_ = std::current_exception();
  eventfd_write(event_, 1);
}

void LogWriter::tick() {
  const Clock::time_point now = Clock::now();
  if (now < tick_at_) return;
  tick_at_ = now + tick_;
  ++ticks_;
  if (rings_) eventfd_write(event_, 1);
}

void LogWriter::take_discards() {
  std::unique_lock lock(mutex_);
  const std::vector<Discard> taken = discards_;  // They stay listed in case the disk is full.
  lock.unlock();
  if (taken.empty()) return;
  eraser_.discard(taken);
  lock.lock();
  discards_.erase(discards_.begin(), discards_.begin() + std::ssize(taken));
}

void LogWriter::write(const WriteJob& job) {
  if (job.identity) {
    until_there_is_room(
        [&] { lease_.publish(kIdentityName, std::array{bytes_of(*job.identity)}); });
  }
  for (const Spill& spill : job.spills) until_there_is_room([&] { write_spill(spill); });
  if (!job.pieces.places.empty()) {
    until_there_is_room([&] { lease_.change(kPiecesFile, [&] { write_pieces(job.pieces); }); });
    sync(kPiecesFile);
  }
  until_there_is_room([&] { lease_.change(job.log, [&] { write_batch(job); }); });
  sync(job.log);

  for (unsigned file = 0; file < files_.size(); ++file) {
    eraser_.needs_only(file, job.needed_lengths[file]);
  }
  for (const Erasure& each : job.erasures) eraser_.schedule(each.file, each.range, each.due);
  eraser_.cancel(job.log, {job.offset, job.offset + load<BatchHeader>(job.head).length()});
  eraser_.cursor_is_durable(job.released);
  if (job.hastens) {
    eraser_.hasten();
    unerased_bytes_ = eraser_.unerased_bytes();
  }
  if (job.last) eraser_.erase_everything();
}

void LogWriter::write_spill(const Spill& spill) {
  if (disk_full_ && released_ >= spill.file.end) {
    // The reader has had them all while they waited for room, which their draft may be taking.
    open_file(lease_.directory(), lease_.draft(), O_WRONLY | O_CREAT);
    eraser_.discard(std::array{Discard{lease_.draft(), spill.file.end}});
    return;
  }
  if (disk_full_ && open_if_present(lease_.directory(), lease_.draft())) {
    // The last attempt's records may have reached the disk, and publish() would only unlink them.
    eraser_.discard(std::array{Discard{lease_.draft(), 0}});
    eraser_.erase_spent_files();
  }
  std::vector<std::string_view> parts;
  parts.reserve(spill.parts.size());
  for (const auto& part : spill.parts) parts.emplace_back(*part);
  lease_.publish(spill.file.file, parts);
}

void LogWriter::write_pieces(const PieceWrites& pieces) {
  std::string_view bytes = pieces.bytes;
  for (const Range& place : pieces.places) {
    eraser_.cancel(kPiecesFile, place);
    write_at(fd(kPiecesFile), bytes.substr(0, place.size()), place.begin);
    bytes.remove_prefix(place.size());
  }
}

void LogWriter::write_batch(const WriteJob& job) {
  const std::string_view records = job.records ? std::string_view(*job.records) : "";
  const std::size_t used = job.head.size() + records.size();
  const std::string_view padding(kZeros.data(), (kBlock - (used % kBlock)) % kBlock);
  const std::array parts{std::string_view(job.head), records, padding};
  const std::array vectors{iovec_of(parts[0]), iovec_of(parts[1]), iovec_of(parts[2])};
  const std::uint64_t reached =
      job.offset +
      check(pwritev(fd(job.log), vectors.data(), vectors.size(), static_cast<off_t>(job.offset)),
            "write to the store");
  // One call writes 2 GiB at most, and less on a disk that is filling up.
  std::uint64_t offset = job.offset;
  for (const std::string_view part : parts) {
    const std::uint64_t done = std::clamp(reached, offset, offset + part.size()) - offset;
    write_at(fd(job.log), part.substr(done), offset + done);
    offset += part.size();
  }
}

void LogWriter::sync(unsigned file) {
  lease_.sync(file, fd(file));
  const bool named = identity_of(AT_FDCWD, files_[file].path.c_str()) == files_[file].identity;
  lease_.check_fence();  // A successor is sure to read this only if the fence came after it.
  if (named) return;
  throw std::system_error(
      ESTALE, std::generic_category(),
      fmt::format("{} was moved, removed or replaced while in use", files_[file].path));
}

template <typename Attempt>
void LogWriter::until_there_is_room(const Attempt& attempt) {
  for (std::optional<Clock::time_point> full_since;;) {
    try {
      if (disk_full_) {
        take_discards();
        eraser_.erase_spent_files();
        eraser_.erase(Clock::now());
      }
      attempt();
      disk_full_ = false;
      return;
    } catch (const std::system_error& error) {
      if (!means_full(error)) throw;
      if (!full_since) full_since = Clock::now();
      if (Clock::now() - *full_since > patience_.load()) throw;
      if (!disk_full_.exchange(true)) eventfd_write(event_, 1);
      std::unique_lock lock(mutex_);
      if (wake_.wait_for(lock, kFullDiskRetry, [this] { return stopping_; })) throw;
    }
  }
}

}  // namespace holdfast::store
