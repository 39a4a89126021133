#include "server/plain_trace.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/check.hpp"
#include "base/file.hpp"
#include "store/format.hpp"

namespace holdfast::server {
namespace {

std::string path_of(std::uint64_t store_id) {
  return fmt::format("/dev/shm/holdfast-plain-{:016x}", store_id);
}

// Anybody can make a file there, so only this user's own counts.
UniqueFd open_trace(std::uint64_t store_id, int flags) {
  UniqueFd file(open(path_of(store_id).c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  if (!file || fstat(file.get(), &status) < 0) return {};
  if (status.st_uid == geteuid() && S_ISREG(status.st_mode) && status.st_nlink == 1) return file;
  file.reset();
  errno = EPERM;
  return file;
}

}  // namespace

void leave_plain_trace(std::uint64_t store_id, std::uint64_t position) {
  if (read_plain_trace(store_id) >= position) return;
  const UniqueFd file = open_trace(store_id, O_WRONLY | O_CREAT);
  write_at(check(file.get(), "create {}", path_of(store_id)), store::bytes_of(position), 0);
}

std::uint64_t read_plain_trace(std::uint64_t store_id) {
  const UniqueFd file = open_trace(store_id, O_RDONLY);
  std::uint64_t position = 0;
  return file && read(file.get(), &position, sizeof position) == sizeof position ? position : 0;
}

void remove_plain_trace(std::uint64_t store_id) { unlink(path_of(store_id).c_str()); }

}  // namespace holdfast::server
