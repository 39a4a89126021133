#include "base/phases.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <ctime>

namespace holdfast::phases {
namespace {

constexpr std::array kNames{"fork", "lease", "read",   "mirror",  "rewrite",
                            "load", "judge", "commit", "waiting", "all"};

thread_local Timetable* current = nullptr;

double millis(Clock::duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

}  // namespace

Timetable::Timetable(Clock::time_point origin)
    : schedstat_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)), origin_(read()) {
  origin_.time = origin;
  current = this;
}

Timetable::~Timetable() {
  if (current == this) current = nullptr;
}

void Timetable::restart() {
  origin_ = read();
  spent_ = {};
  entries_ = {};
}

// The file's own count of the running time is only as fresh as the last tick.
Reading Timetable::read() const {
  timespec running{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &running);
  std::array<char, 64> text{};
  const char* const begin = text.data();
  const char* const end =
      begin + std::max<ssize_t>(pread(schedstat_.get(), text.data(), text.size(), 0), 0);
  std::int64_t queued = 0;
  if (const char* const gap = std::find(begin, end, ' '); gap != end) {
    std::from_chars(gap + 1, end, queued);
  }
  return {Clock::now(),
          std::chrono::seconds(running.tv_sec) + std::chrono::nanoseconds(running.tv_nsec),
          std::chrono::nanoseconds(queued)};
}

std::size_t Timetable::sessions(Phase phase) const {
  const std::optional<Entry>& entry = entries_.at(static_cast<std::size_t>(phase));
  return entry ? entry->sessions : 0;
}

std::string Timetable::line() const {
  std::string line = fmt::format(
      "phases since {:.3f} ms for {} stored and {} first:", millis(origin_.time.time_since_epoch()),
      sessions(Phase::load), sessions(Phase::waiting));
  for (std::size_t phase = 0; phase < entries_.size(); ++phase) {
    const std::optional<Entry>& entry = entries_.at(phase);
    if (!entry) continue;
    const auto& [sending, disk, idle] = entry->spent;
    line += fmt::format(" {}={:.1f}/{:.1f}/{:.1f}/{:.1f}/{:.1f}/{:.1f}", kNames.at(phase),
                        millis(entry->reading.time - origin_.time),
                        millis(entry->reading.running - origin_.running - sending), millis(sending),
                        millis(entry->reading.queued - origin_.queued), millis(disk), millis(idle));
  }
  return line;
}

void reach(Phase phase, std::size_t sessions) {
  if (current == nullptr) return;
  current->entries_.at(static_cast<std::size_t>(phase)) = {current->read(), current->spent_,
                                                           sessions};
}

Spell::Spell(Activity activity) : activity_(activity) {
  if (current != nullptr) began_ = current->read();
}

Spell::~Spell() {
  if (!began_ || current == nullptr) return;
  const Reading now = current->read();
  const Clock::duration running = now.running - began_->running;
  const Clock::duration asleep = now.time - began_->time - running - (now.queued - began_->queued);
  current->spent_[static_cast<std::size_t>(activity_)] +=
      activity_ == Activity::sending ? running : std::max(asleep, Clock::duration{});
}

}  // namespace holdfast::phases
