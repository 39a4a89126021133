// Preloaded into a JVM. Its syncs wait for as long as the file that STALLED names exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int fd) {
  const char* const flag = secure_getenv("STALLED");
  while (flag != nullptr && access(flag, F_OK) == 0) usleep(10'000);
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}
