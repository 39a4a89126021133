#include "daemon/sys/rolling_log.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/check.hpp"
#include "base/file.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

RollingLog::RollingLog(const std::filesystem::path& path, std::size_t file_bytes)
    : paths_{path.native() + ".old", path},
      file_bytes_(file_bytes),
      writer_([this](const std::stop_token& stop) { run(stop); }) {}

void RollingLog::add(std::string lines) {
  constexpr std::size_t kMostWaitingBytes = std::size_t{32} << 20;
  const std::lock_guard lock(mutex_);
  if (lines.empty() || waiting_bytes_ > kMostWaitingBytes) return;
  waiting_bytes_ += lines.size();
  waiting_.push_back(std::move(lines));
  unsynced_ = true;
  added_.notify_one();
}

void RollingLog::read(const std::function<void(const std::string&)>& visit) {
  write_waiting(false);
  std::unique_lock lock(files_mutex_);
  std::array files{std::ifstream(paths_[0]), std::ifstream(paths_[1])};
  lock.unlock();
  for (std::ifstream& file : files) {
    for (std::string line; std::getline(file, line);) visit(line);
  }
}

void RollingLog::append(std::string_view lines) {
  std::error_code missing;
  if (std::filesystem::file_size(paths_[1], missing) >= file_bytes_ && !missing) {
    std::filesystem::rename(paths_[1], paths_[0]);
  }
  const UniqueFd file = open_file(AT_FDCWD, paths_[1], O_RDWR | O_CREAT);
  std::uint64_t end = file_size(file.get());
  char last = '\n';
  if (end > 0 && pread(file.get(), &last, 1, static_cast<off_t>(end - 1)) == 1 && last != '\n') {
    write_at(file.get(), "\n", end++);  // A torn line must not take the next one with it.
  }
  write_at(file.get(), lines, end);
}

void RollingLog::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "hf-history");
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [&] { return unsynced_; })) {
    unsynced_ = false;
    lock.unlock();
    write_waiting(true);
    lock.lock();
    // The disk is the applications' too.
    added_.wait_for(lock, stop, std::chrono::seconds(1), [] { return false; });
  }
}

void RollingLog::write_waiting(bool sync) {
  const std::lock_guard files_lock(files_mutex_);
  std::unique_lock lock(mutex_);
  const std::vector<std::string> waiting = std::exchange(waiting_, {});
  waiting_bytes_ = 0;
  lock.unlock();
  try {
    for (const std::string& lines : waiting) append(lines);
    if (!sync) return;
    for (const auto& path : {paths_[1], paths_[0], paths_[0].parent_path()}) {
      const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (file || errno != ENOENT)
        check(file ? fsync(file.get()) : -1, "syncing {}", path.native());
    }
    failing_ = false;
  } catch (const std::system_error& error) {
    if (!std::exchange(failing_, true))
      log("cannot keep the history of {}: {}", paths_[1].filename().native(), error.what());
  }
}

}  // namespace holdfast::daemon
