// Preloaded into the gateway: each splice takes 4 ms longer, so that a recovery of a few hundred
// sessions lasts long enough for the next fault to come in its middle.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the header's are reserved.
extern "C" int connect(int fd, const sockaddr* to, socklen_t size) {
  if (to->sa_family == AF_INET || to->sa_family == AF_INET6) usleep(4000);
  return static_cast<int>(syscall(SYS_connect, fd, to, size));
}
