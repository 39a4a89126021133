#include "base/descriptors.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast {
namespace {

rlimit limits() {
  rlimit both{};
  check(getrlimit(RLIMIT_NOFILE, &both), "read the descriptor limit");
  return both;
}

}  // namespace

std::size_t descriptor_limit() { return limits().rlim_cur; }

void plug_standard_descriptors() {
  for (int number = 0; number <= STDERR_FILENO; ++number) {
    if (fcntl(number, F_GETFD) >= 0) continue;
    const int plug = open("/", O_PATH | O_CLOEXEC);
    if (plug > STDERR_FILENO) close(plug);  // Another thread was quicker.
  }
}

void use_hard_descriptor_limit() {
  const rlim_t hard = limits().rlim_max;
  const rlimit raised{hard, hard};
  setrlimit(RLIMIT_NOFILE, &raised);  // Where that is refused, the soft limit still serves.
}

void grow_descriptor_table(std::size_t most) {
  const UniqueFd any(open("/", O_PATH | O_CLOEXEC));
  const auto highest = static_cast<int>(std::min(descriptor_limit(), most) - 1);
  const UniqueFd last(fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace holdfast
