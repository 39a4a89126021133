#include "server/plain_trace.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <span>

#include "base/check.hpp"
#include "base/cipher.hpp"
#include "server/tenure.hpp"

namespace holdfast::server {
namespace {

bool is_own(const std::filesystem::path& file) {
  struct stat status{};
  return lstat(file.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         S_ISREG(status.st_mode) && status.st_nlink == 1;
}

}  // namespace

// A container has shared memory of its own, and may have the socket's folder from the host.
PlainTraces::PlainTraces(const ServerOptions& options, std::uint64_t store_id)
    : folders_{"/dev/shm", std::filesystem::path(socket_of(options)).parent_path() / "."},
      prefix_(fmt::format("holdfast-plain-{:016x}-", store_id)) {}

std::string PlainTraces::name_for(std::uint64_t position, std::uint64_t records_file) const {
  const std::string claim = fmt::format("{}{:016x}", prefix_, position);
  return fmt::format("{}-{:016x}", claim, digest_of(fmt::format("{} {}", claim, records_file)));
}

std::vector<std::filesystem::path> PlainTraces::list() const {
  std::vector<std::filesystem::path> files;
  for (const std::filesystem::path& folder : folders_) {
    std::error_code unlisted;
    for (std::filesystem::directory_iterator entry(folder, unlisted), end; entry != end;
         entry.increment(unlisted)) {
      if (entry->path().filename().native().starts_with(prefix_)) files.push_back(entry->path());
    }
  }
  return files;
}

void PlainTraces::leave(std::uint64_t position, std::uint64_t records_file) const {
  const std::string name = name_for(position, records_file);
  bool is_left = false;
  for (const std::filesystem::path& folder : std::span(folders_).first(records_file != 0 ? 2 : 1)) {
    const UniqueFd file(open((folder / name).c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    is_left |= file || errno == EEXIST;
  }
  if (!is_left) check(-1, "create {} in /dev/shm or beside the daemon's socket", name);
}

std::uint64_t PlainTraces::read(std::uint64_t records_file) const {
  std::uint64_t highest = 0;
  for (const std::filesystem::path& file : list()) {
    const std::string name = file.filename();
    std::uint64_t position = 0;
    std::from_chars(name.data() + prefix_.size(), name.data() + name.size(), position, 16);
    const bool is_proved = records_file != 0 && name == name_for(position, records_file);
    if (is_proved || is_own(file)) highest = std::max(highest, position);
  }
  return highest;
}

// Another user's may stay, and says nothing that the marks do not.
void PlainTraces::remove() const {
  for (const std::filesystem::path& file : list()) unlink(file.c_str());
}

}  // namespace holdfast::server
