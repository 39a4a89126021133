#include "watch/watcher.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <cstring>

#include "base/check.hpp"
#include "read_file.hpp"
#include "rig/programs.hpp"

namespace drill {
namespace {

using holdfast::check;

constexpr std::size_t kBlock = 4096;

// The latest write is undone first. A record that the kill cut short had no write yet.
void undo_writes(int fd, std::string_view records, Random& random) {
  std::vector<std::pair<off_t, std::string_view>> blocks;
  for (Undo undo; records.size() >= sizeof undo; records.remove_prefix(undo.length)) {
    std::memcpy(&undo, records.data(), sizeof undo);
    records.remove_prefix(sizeof undo);
    if (records.size() < undo.length) break;
    const double lost_percent = 50.0 * static_cast<double>(random.below(3));
    for (std::size_t at = 0; at < undo.length; at += kBlock) {
      if (!random.percent(lost_percent)) continue;
      blocks.emplace_back(undo.offset + at, records.substr(at, std::min(kBlock, undo.length - at)));
    }
  }
  for (auto block = blocks.rbegin(); block != blocks.rend(); ++block) {
    check(pwrite(fd, block->second.data(), block->second.size(), block->first), "undo a write");
  }
}

}  // namespace

Watcher::Watcher(std::filesystem::path directory) : directory_(std::move(directory)) {
  const std::string pipe = directory_.string() + kSyncPipe;
  check(mkfifo(pipe.c_str(), 0600), "make {}", pipe);
  pipe_.reset(check(open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "open {}", pipe));
  check(fcntl(pipe_.get(), F_SETPIPE_SZ, 1 << 20), "enlarge {}", pipe);

  // In memory, so that the state's page is never written back to the disk under test.
  disk_file_.reset(check(memfd_create("disk", MFD_CLOEXEC), "make the disk's state"));
  check(ftruncate(disk_file_.get(), sizeof(DiskState)), "size the disk's state");
  disk_ = map_shared<DiskState>(disk_file_.get());
  std::filesystem::create_symlink(fmt::format("/proc/{}/fd/{}", getpid(), disk_file_.get()),
                                  directory_.string() + kDiskFile);
}

std::vector<std::string> Watcher::environment() const {
  const char* sanitizer = std::getenv("ASAN_OPTIONS");
  return {
      fmt::format("LD_PRELOAD={}", existing(own_directory() / "../lib/holdfast/drill-watch.so")),
      fmt::format("{}={}", kWatchVariable, directory_.string()),
      // A sanitized gateway otherwise refuses to run behind a preloaded library.
      fmt::format("ASAN_OPTIONS=verify_asan_link_order=0:{}", sanitizer ? sanitizer : "")};
}

void Watcher::lose_unsynced(const std::filesystem::path& store, Random random) {
  const std::string prefix = directory_.string() + kUndoPrefix;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(store)) {
    if (!entry.is_regular_file()) continue;
    const holdfast::UniqueFd file(
        check(open(entry.path().c_str(), O_WRONLY | O_CLOEXEC), "open the store"));
    struct stat facts{};
    check(fstat(file.get(), &facts), "look at the store");
    undo_writes(file.get(), read_file(prefix + std::to_string(facts.st_ino)), random);
  }
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    if (entry.path().string().starts_with(prefix)) std::filesystem::remove(entry);
  }
  disk_->keeping_undo = disk_->powerless = false;
}

std::vector<Synced> Watcher::take_syncs() {
  int bytes = 0;
  check(ioctl(pipe_.get(), FIONREAD, &bytes), "look at the gateway's reports");
  std::vector<Synced> entries(static_cast<std::size_t>(bytes) / sizeof(Synced));
  if (!entries.empty()) {
    check(read(pipe_.get(), entries.data(), entries.size() * sizeof(Synced)), "read the reports");
  }
  return entries;
}

}  // namespace drill
