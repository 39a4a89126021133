#include "backend/sent_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <span>

#include "base/check.hpp"

namespace holdfast::front {

namespace {

// From the reading of the clock to the write that follows it. A later change was somebody else's.
constexpr std::chrono::milliseconds kLongestWrite{250};
// A mark has the microseconds since the boot, and above them a few bits of its id.
constexpr unsigned kTimeBits = 50;

bool is_of_boot(std::uint64_t mark, std::uint64_t boot) {
  return mark >> kTimeBits == SentLog::mark_at(boot, {}) >> kTimeBits;
}

}  // namespace

Time SentLog::changed_at(const std::filesystem::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return Time::min();
  const auto of_day = std::chrono::seconds(status.st_ctim.tv_sec) +
                      std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  const auto age = std::chrono::system_clock::now().time_since_epoch() - of_day;
  return Clock::now() - age;
}

std::uint64_t SentLog::this_boot() {
  std::string text;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
  if (text.empty()) throw std::runtime_error("cannot read /proc/sys/kernel/random/boot_id");
  std::erase(text, '-');
  return std::stoull(text.substr(0, 16), nullptr, 16);
}

std::uint64_t SentLog::mark_at(std::uint64_t boot, Time time) {
  constexpr std::uint64_t kBoots = 8191;
  return (boot % kBoots + 1) << kTimeBits | time.time_since_epoch() / std::chrono::microseconds(1);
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
  if (is_whole && head_.boot == start.boot && load(start)) return;
  // The clock starts at zero with each boot.
  const bool is_first = is_whole && head_.boot != start.boot && !is_of_boot(start.mark, start.boot);
  const Time since = is_first ? Time() : start.now;
  head_ = {start.boot, status.st_ino, {}, start.is_new_store ? Time::min() : since};
  // The room is taken now, so that a disk which fills up cannot stop the requests.
  check(ftruncate(file_.get(), 0), "empty {}", file.native());
  const std::vector<Entry> empty(start.capacity);
  write_at(1, empty.data(), empty.size() * sizeof(Entry));
  written_at_ = head_.made_at = std::max(start.now, changed_at(file));
  write_at(0, &head_, sizeof head_);
}

bool SentLog::load(const Start& start) {
  std::vector<Entry> entries(capacity_);
  const auto size = static_cast<ssize_t>(entries.size() * sizeof(Entry));
  if (pread(file_.get(), entries.data(), size, sizeof(Head)) != size) return false;
  std::erase_if(entries, [](const Entry& each) { return each.number == 0; });
  written_at_ = head_.made_at;
  std::uint64_t last_number = 0;
  for (const Entry& each : entries) {
    written_at_ = std::max(written_at_, each.sent_at);
    last_number = std::max(last_number, each.number);
  }
  // The disk gets the pages in any order, so a snapshot may have the last and lack an earlier one.
  const auto is_recent = [&](const Entry& each) { return each.number + capacity_ > last_number; };
  const std::size_t recent = std::ranges::count_if(entries, is_recent);
  if (recent != std::min(last_number, capacity_)) return false;
  if (is_of_boot(start.mark, start.boot) && start.mark > mark()) return false;
  // This is all that a plain front has to go by.
  if (start.changed_at > written_at_ + kLongestWrite) return false;
  last_number_ = last_number;
  Time oldest = kNever;
  for (const Entry& each : entries) {
    std::uint64_t& last = earlier_[each.connection];
    last = std::max(last, each.sequence);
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
  written_at_ = now;
  for (Entry& each : added_) each.sent_at = written_at_;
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
