#include "base/file.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <memory>

#include "base/check.hpp"

namespace holdfast {

UniqueFd open_directory(const std::filesystem::path& path) {
  return open_file(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
}

void make_directory(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) return;
  const std::filesystem::path parent =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path) / "..");
  make_directory(parent);
  if (mkdir(path.c_str(), S_IRWXU) < 0 && errno != EEXIST) check(-1, "create {}", path.string());
  check(fsync(open_directory(parent).get()), "sync {}", parent.string());
}

std::vector<std::string> list_directory(int directory) {
  UniqueFd own = open_file(directory, ".", O_RDONLY | O_DIRECTORY);
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(own.get()), closedir);
  if (!stream) check(-1, "list a directory");
  own.release();
  std::vector<std::string> names;
  for (;;) {
    errno = 0;                                    // Only errno tells a failure from the end.
    const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): not shared.
    if (entry == nullptr) break;
    if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
  }
  if (errno != 0) check(-1, "list a directory");
  std::ranges::sort(names);
  return names;
}

UniqueFd open_file(int directory, const std::string& name, int flags) {
  return UniqueFd(check(openat(directory, name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR),
                        "open {}", name));
}

std::uint64_t file_size(int file) {
  struct stat status{};
  check(fstat(file, &status), "read a file's size");
  return status.st_size;
}

std::uint64_t birth_time(int directory, const std::string& name) {
  struct statx status{};
  if (statx(directory, name.c_str(), 0, STATX_BTIME, &status) < 0) return 0;
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return (status.stx_btime.tv_sec * std::uint64_t{1'000'000'000}) + status.stx_btime.tv_nsec;
}

std::string read_file(int directory, const std::string& name) {
  const UniqueFd file(openat(directory, name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return {};
  std::string bytes(file_size(check(file.get(), "open {}", name)), '\0');
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t got = check(read(file.get(), &bytes[done], bytes.size() - done), "read {}", name);
    done += got;
    if (got == 0) bytes.resize(done);
  }
  return bytes;
}

void write_at(int file, std::string_view bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t written =
        check(pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write a file");
    bytes.remove_prefix(written);
    offset += written;
  }
}

// The kernel keeps a folio that begins ahead of the range. None is larger than what one page table
// maps, and each is aligned to its size.
void drop_cached_pages(int file, std::uint64_t from) {
  const auto page = static_cast<std::uint64_t>(getpagesize());
  const std::uint64_t largest_folio = page * (page / sizeof(std::uint64_t));
  posix_fadvise(file, static_cast<off_t>(from - (from % largest_folio)), 0, POSIX_FADV_DONTNEED);
}

void sync_data(int file, std::string_view name) {
  if (fdatasync(file) == 0) return;
  const int error = errno;
  drop_cached_pages(file);
  errno = error;
  check(-1, "sync {}", name);
}

void write_in_place(int file) {
  int flags = 0;
  if (ioctl(file, FS_IOC_GETFLAGS, &flags) < 0) return;
  flags |= FS_NOCOW_FL;
  ioctl(file, FS_IOC_SETFLAGS, &flags);  // File systems that never copy on write refuse this.
}

void publish_file(int directory, const std::string& name, std::span<const std::string_view> parts,
                  const std::string& draft, const std::function<void(int file)>& prepare) {
  unlinkat(directory, draft.c_str(), 0);
  const UniqueFd file = open_file(directory, draft, O_WRONLY | O_CREAT | O_EXCL);
  if (prepare) prepare(file.get());
  std::uint64_t offset = 0;
  for (const std::string_view part : parts) {
    write_at(file.get(), part, offset);
    offset += part.size();
  }
  check(fsync(file.get()), "sync {}", name);
  check(renameat(directory, draft.c_str(), directory, name.c_str()), "create {}", name);
  check(fsync(directory), "sync the directory of {}", name);
}

}  // namespace holdfast
