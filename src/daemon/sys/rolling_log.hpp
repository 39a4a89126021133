// Lines in two text files of bounded size, the older of which is dropped when the newer is full.
#pragma once

#include <array>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace holdfast::daemon {

// Safe from any thread. A thread of its own writes and syncs the files, so that adding a line never
// waits for the disk. What was added is written before the destructor returns.
class RollingLog {
 public:
  RollingLog(const std::filesystem::path& path, std::size_t file_bytes);

  // Each ends with a newline. They are dropped if the disk is far behind.
  void add(std::string lines);
  // Oldest first. A line may have been cut short by a crash.
  void read(const std::function<void(const std::string&)>& visit);

 private:
  void run(const std::stop_token& stop);
  void write_waiting(bool sync);
  void append(std::string_view lines);

  std::array<std::filesystem::path, 2> paths_;  // Older, newer.
  std::size_t file_bytes_;
  std::mutex mutex_;
  std::vector<std::string> waiting_;  // The lines of each call of add().
  std::size_t waiting_bytes_ = 0;
  bool unsynced_ = false;
  std::condition_variable_any added_;

  std::mutex files_mutex_;  // Taken before mutex_, which is never held across a write.
  bool failing_ = false;
  std::jthread writer_;
};

}  // namespace holdfast::daemon
