#include "base/standard_error.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <string>

namespace holdfast {
namespace {

// The descriptor is shared with other processes, so it cannot be made non-blocking.
bool write_now(std::string& text) {
  // One that is close-on-exec is a file or socket that took the number after it was closed.
  if (fcntl(STDERR_FILENO, F_GETFD) != 0) return false;
  pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
  struct stat status{};
  if (poll(&output, 1, 0) != 1 || output.revents != POLLOUT || fstat(output.fd, &status) != 0) {
    return false;
  }
  if (!S_ISREG(status.st_mode)) {
    // Another worker may have taken the room. Terminals, and pipes on older kernels, lack the flag.
    const iovec whole{text.data(), text.size()};
    if (pwritev2(output.fd, &whole, 1, -1, RWF_NOWAIT) >= 0) return true;
    if (errno != EOPNOTSUPP) return false;
  }
  return write(output.fd, text.data(), text.size()) >= 0;
}

bool write_without_sigpipe(std::string& text) {
  sigset_t sigpipe;
  sigset_t before;
  sigemptyset(&sigpipe);
  sigaddset(&sigpipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &sigpipe, &before);
  const bool written = write_now(text);
  const timespec at_once{};
  if (!written && errno == EPIPE) sigtimedwait(&sigpipe, nullptr, &at_once);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return written;
}

}  // namespace

void write_to_standard_error(std::string_view line) {
  static std::atomic<std::uint64_t> dropped = 0;
  const std::uint64_t missing = dropped.exchange(0);
  const char* const program = program_invocation_short_name;
  std::string text;
  if (missing > 0) text = fmt::format("{}: {} lines were dropped\n", program, missing);
  text += fmt::format("{}: {}", program, line);
  text.resize(std::min<std::size_t>(text.size(), PIPE_BUF - 1));  // A pipe takes this much whole.
  text += '\n';
  if (!write_without_sigpipe(text)) dropped += missing + 1;
}

}  // namespace holdfast
