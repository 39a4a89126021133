// Preloaded into the gateway: notes what each successful sync made durable, and fails on demand.
// It knows the store only from docs/store-format.md.
//
// $AUDIT_DIR/durable gets one Note for each entry of each synced batch, before the gateway learns
// of the sync. $AUDIT_DIR/disk holds one byte, a Mode.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace {

enum class Mode : char {
  kSlow = 's',
  kStalled = 'z',
  kNewSyncsStall = 'n',  // Those that were stalled go on.
  kFull = 'f',
  kSyncFails = 'e',
  kPowerCut = 'p',  // The next batch is torn, and its writer dies.
};

struct Note {
  std::int64_t nanoseconds;
  std::uint64_t session, input_end, output_end, flags, store, batch;
  char addresses_and_numbers[32];  // Bytes 56 to 87 of the ticket, in an image.
};

int open_in_directory(const char* name, int flags) {
  const char* directory = std::getenv("AUDIT_DIR");
  if (directory == nullptr) std::abort();
  return open((std::string(directory) + name).c_str(), flags | O_CLOEXEC, 0600);
}

Mode mode() {
  static const volatile Mode* const shared = [] {
    const int file = open_in_directory("/disk", O_RDONLY);
    void* memory = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
    close(file);
    return static_cast<Mode*>(memory);
  }();
  return *shared;
}

template <typename Integer>
Integer field(std::string_view bytes, std::size_t offset) {
  Integer value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value, offset);
  return value;
}

std::mutex unsynced_mutex;
std::map<int, std::vector<Note>> unsynced;

void note_batch(int file, std::string_view batch) {
  const std::lock_guard lock(unsynced_mutex);
  for (std::size_t i = 0; i < field<std::uint32_t>(batch, 56); ++i) {
    if (batch.size() < 128 + 80 * (i + 1)) break;  // A repair cuts a batch anywhere.
    const std::string_view entry = batch.substr(128 + 80 * i, 80);
    Note note{.session = field<std::uint64_t>(entry, 8),
              .input_end = field<std::uint64_t>(entry, 16),
              .output_end = field<std::uint64_t>(entry, 40),
              .flags = field<std::uint32_t>(entry, 4),
              .store = field<std::uint64_t>(batch, 16),
              .batch = field<std::uint64_t>(batch, 24)};
    if ((note.flags & 1) != 0) {
      const auto at = field<std::uint64_t>(entry, 56) + 24 + 56;
      if (batch.size() < at + 32) break;
      batch.copy(note.addresses_and_numbers, 32, at);
    }
    unsynced[file].push_back(note);
  }
}

void publish(std::vector<Note> notes) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  for (Note& note : notes) note.nanoseconds = std::chrono::nanoseconds(now).count();
  // A kill can cut a write short at a page's end, so a Note's size must divide a page's.
  std::string bytes;
  for (const Note& note : notes) {
    bytes.append(reinterpret_cast<const char*>(&note), sizeof note).append(128 - sizeof note, 0);
  }
  static const int log = open_in_directory("/durable", O_WRONLY | O_APPEND | O_CREAT);
  if (write(log, bytes.data(), bytes.size()) < 0) std::abort();
}

bool is_in_a_mirror(int file) {
  std::error_code closed;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), closed);
  return path.parent_path().filename() == "mirror";
}

ssize_t write_buffers(int file, const iovec* buffers, int count, off_t offset, bool is_noted) {
  const std::string_view first(static_cast<const char*>(buffers[0].iov_base), buffers[0].iov_len);
  if (mode() == Mode::kFull) {
    errno = ENOSPC;
    return -1;
  }
  if (first.starts_with("HFSBATCH")) {
    if (mode() == Mode::kPowerCut) {
      syscall(SYS_pwrite64, file, first.data(), first.size() / 2, offset);
      kill(getpid(), SIGKILL);
    }
    if (is_noted) note_batch(file, first);
  }
  return syscall(SYS_pwritev, file, buffers, count, offset, 0);
}

}  // namespace

extern "C" ssize_t pwritev(int file, const iovec* buffers, int count, off_t offset) {
  return write_buffers(file, buffers, count, offset, true);
}

// A mirror is filled in this way with old batches, whose numbers a trial may have damaged.
extern "C" ssize_t pwrite(int file, const void* bytes, std::size_t size, off_t offset) {
  const iovec buffer{const_cast<void*>(bytes), size};
  return write_buffers(file, &buffer, 1, offset, !is_in_a_mirror(file));
}

extern "C" int fdatasync(int file) {
  std::vector<Note> notes;
  {
    const std::lock_guard lock(unsynced_mutex);
    notes = std::exchange(unsynced[file], {});
  }
  if (mode() == Mode::kSlow) usleep(80'000);
  while (mode() == Mode::kNewSyncsStall) usleep(5'000);
  while (mode() == Mode::kStalled) usleep(5'000);
  if (mode() == Mode::kSyncFails) {
    errno = EIO;
    return -1;
  }
  if (syscall(SYS_fdatasync, file) != 0) return -1;
  if (!notes.empty()) publish(std::move(notes));
  return 0;
}
