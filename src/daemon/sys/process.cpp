#include "daemon/sys/process.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/syscall.h>

#include <csignal>
#include <optional>

#include "base/check.hpp"
#include "daemon/sys/files.hpp"

namespace holdfast::daemon {
namespace {

namespace fs = std::filesystem;

// Fields of /proc/PID/stat, numbered as in proc(5).
constexpr std::size_t kFlagsField = 9;
constexpr std::size_t kStartField = 22;
constexpr std::size_t kPendingField = 31;
constexpr u64 kExitingFlags = 0x4 | 0x400;  // PF_EXITING, PF_SIGNALED
constexpr u64 kKillBit = u64{1} << (SIGKILL - 1);

// Nothing if the task has gone, or `hidepid` keeps it from us. Its pidfd then tells of its end.
std::optional<std::string> read_proc(const fs::path& path) {
  try {
    return read_to_end(path);
  } catch (const std::system_error& error) {
    const int cause = error.code().value();
    if (cause == ENOENT || cause == ESRCH || cause == EPERM) return std::nullopt;
    throw;
  }
}

u64 stat_field(const std::string& stat, std::size_t number) {
  // The second field is the program's name, which may hold anything.
  const std::vector<std::string> fields = absl::StrSplit(stat.substr(stat.rfind(')') + 2), ' ');
  return std::stoull(fields.at(number - 3));
}

bool was_sent_kill(const fs::path& folder) {
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string status = read_proc(folder / "status").value_or("");
  const auto at = status.find(kLabel);
  return at != std::string::npos &&
         (std::stoull(status.substr(at + kLabel.size()), nullptr, 16) & kKillBit) != 0;
}

bool every_thread_is_exiting(const fs::path& folder) {
  std::error_code error;
  for (fs::directory_iterator task(folder / "task", error); !error && task != end(task);
       task.increment(error)) {
    const auto stat = read_proc(task->path() / "stat");
    if (stat && (stat_field(*stat, kFlagsField) & kExitingFlags) == 0 &&
        (stat_field(*stat, kPendingField) & kKillBit) == 0) {
      return false;
    }
  }
  return !error;
}

fs::path folder_of(pid_t pid) { return fmt::format("/proc/{}", pid); }

}  // namespace

Process::Process(pid_t pid, u64 started) : pid_(pid), started_(started) {
  if (pid == 0) return;
  const auto fd = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // The last two mean that a thread has the number now.
  if (fd < 0 && (errno == ESRCH || errno == EINVAL || errno == ENOENT)) return;
  pidfd_.reset(check(fd, "watching process {}", pid));
  const auto stat = read_proc(folder_of(pid) / "stat");
  if (!stat) return;
  started_ = stat_field(*stat, kStartField);
  if (started != 0 && started != started_) pidfd_.reset();
}

bool Process::has_exited() const {
  if (!pidfd_) return pid_ != 0;
  pollfd exit{fd(), POLLIN, 0};
  return poll(&exit, 1, 0) > 0;
}

bool Process::is_doomed() const {
  if (pid_ == 0) return false;
  return was_sent_kill(folder_of(pid_)) || every_thread_is_exiting(folder_of(pid_)) || has_exited();
}

}  // namespace holdfast::daemon
