#include "backend/sent_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <span>

#include "base/check.hpp"

namespace holdfast::front {

namespace {

// From the reading of the clock to the write that follows it. A later change was somebody else's.
constexpr std::chrono::milliseconds kLongestWrite{250};

}  // namespace

Time SentLog::changed_at(const std::filesystem::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return Time::min();
  const auto of_day = std::chrono::seconds(status.st_ctim.tv_sec) +
                      std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  const auto age = std::chrono::system_clock::now().time_since_epoch() - of_day;
  return Clock::now() - age;
}

SentLog::SentLog(const std::filesystem::path& file, const Start& start)
    : file_(
          check(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open {}", file.native())),
      capacity_(start.capacity) {
  static_assert(sizeof(Head) == 32 && sizeof(Entry) == 32);
  struct stat status{};
  check(fstat(file_.get(), &status), "examine {}", file.native());
  const bool is_whole =
      pread(file_.get(), &head_, sizeof head_, 0) == sizeof head_ && head_.inode == status.st_ino;
  if (is_whole && head_.boot == start.boot && load(start.changed_at)) return;
  // The clock starts at zero with each boot.
  const Time since = is_whole && head_.boot != start.boot ? Time() : start.now;
  head_ = {start.boot, status.st_ino, {}, start.is_new_store ? Time::min() : since};
  // The room is taken now, so that a disk which fills up cannot stop the requests.
  check(ftruncate(file_.get(), 0), "empty {}", file.native());
  const std::vector<Entry> empty(start.capacity);
  write_at(1, empty.data(), empty.size() * sizeof(Entry));
  head_.made_at = std::max(start.now, changed_at(file));
  write_at(0, &head_, sizeof head_);
}

bool SentLog::load(Time changed_at) {
  std::vector<Entry> entries(capacity_);
  const auto size = static_cast<ssize_t>(entries.size() * sizeof(Entry));
  if (pread(file_.get(), entries.data(), size, sizeof(Head)) != size) return false;
  std::erase_if(entries, [](const Entry& each) { return each.number == 0; });
  Time written_at = head_.made_at;
  for (const Entry& each : entries) written_at = std::max(written_at, each.sent_at);
  if (changed_at > written_at + kLongestWrite) return false;
  Time oldest = kNever;
  for (const Entry& each : entries) {
    std::uint64_t& last = earlier_[each.connection];
    last = std::max(last, each.sequence);
    last_number_ = std::max(last_number_, each.number);
    oldest = std::min(oldest, each.sent_at);
  }
  if (last_number_ > capacity_) forgotten_until_ = oldest;
  return true;
}

bool SentLog::may_have(std::uint64_t connection, std::uint64_t sequence, Time arrived) const {
  if (arrived <= head_.known_since) return true;
  const auto found = earlier_.find(connection);
  return found != earlier_.end() ? sequence <= found->second : arrived <= forgotten_until_;
}

// A repeat must not hide the later messages that an earlier front has sent.
void SentLog::add(std::uint64_t connection, std::uint64_t sequence) {
  if (const auto found = earlier_.find(connection); found != earlier_.end()) {
    sequence = std::max(sequence, found->second);
  }
  added_.push_back({++last_number_, connection, sequence});
}

bool SentLog::write(Time now) {
  if (added_.empty()) return false;
  for (Entry& each : added_) each.sent_at = now;
  for (std::span<const Entry> rest = added_; !rest.empty();) {
    const std::size_t place = (rest.front().number - 1) % capacity_;
    const std::size_t count = std::min(rest.size(), capacity_ - place);
    write_at(1 + place, rest.data(), count * sizeof(Entry));
    rest = rest.subspan(count);
  }
  added_.clear();
  return true;
}

void SentLog::write_at(std::size_t place, const void* data, std::size_t size) const {
  const std::size_t written =
      check(pwrite(file_.get(), data, size, place * sizeof(Entry)), "write the log of requests");
  if (written < size) throw std::runtime_error("there is no room for the log of requests");
}

}  // namespace holdfast::front
