#include "backend/sent_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <span>

#include "base/check.hpp"

namespace holdfast::front {

SentLog::SentLog(const std::filesystem::path& file, const Start& start)
    : file_(
          check(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open {}", file.native())) {
  static_assert(sizeof(Head) == 32 && sizeof(Entry) == 32);
  struct stat status{};
  check(fstat(file_.get(), &status), "examine {}", file.native());
  const bool is_whole = pread(file_.get(), &head_, sizeof head_, 0) == sizeof head_ &&
                        head_.inode == status.st_ino && head_.capacity == start.capacity;
  if (is_whole && head_.boot == start.boot && load()) return;
  // The clock starts at zero with each boot.
  const Time since = is_whole && head_.boot != start.boot ? Time() : start.now;
  head_ = {start.boot, status.st_ino, start.capacity, start.is_new_store ? Time::min() : since};
  // The room is taken now, so that a disk which fills up cannot stop the requests.
  check(ftruncate(file_.get(), 0), "empty {}", file.native());
  const std::vector<Entry> empty(start.capacity);
  write_at(1, empty.data(), empty.size() * sizeof(Entry));
  write_at(0, &head_, sizeof head_);
}

bool SentLog::load() {
  std::vector<Entry> entries(head_.capacity);
  const auto size = static_cast<ssize_t>(entries.size() * sizeof(Entry));
  if (pread(file_.get(), entries.data(), size, sizeof(Head)) != size) return false;
  std::erase_if(entries, [](const Entry& each) { return each.number == 0; });
  Time oldest = kNever;
  for (const Entry& each : entries) {
    std::uint64_t& last = earlier_[each.connection];
    last = std::max(last, each.sequence);
    last_number_ = std::max(last_number_, each.number);
    oldest = std::min(oldest, each.sent_at);
  }
  if (last_number_ > head_.capacity) forgotten_until_ = oldest;
  return true;
}

bool SentLog::may_have(std::uint64_t connection, std::uint64_t sequence, Time arrived) const {
  if (arrived <= head_.known_since) return true;
  const auto found = earlier_.find(connection);
  return found != earlier_.end() ? sequence <= found->second : arrived <= forgotten_until_;
}

// A repeat must not hide the later messages that an earlier front has sent.
void SentLog::add(std::uint64_t connection, std::uint64_t sequence, Time now) {
  if (const auto found = earlier_.find(connection); found != earlier_.end()) {
    sequence = std::max(sequence, found->second);
  }
  added_.push_back({++last_number_, connection, sequence, now});
}

bool SentLog::write() {
  if (added_.empty()) return false;
  for (std::span<const Entry> rest = added_; !rest.empty();) {
    const std::size_t place = (rest.front().number - 1) % head_.capacity;
    const std::size_t count = std::min(rest.size(), head_.capacity - place);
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
