// Preloaded into an application. It stays in each connect(2) that begins a handshake, for as long
// as the file that PAUSE_FILE names exists, so that a test can act between a splice's two calls.
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "../server/next_symbol.hpp"

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int fd, const sockaddr* address, socklen_t length) {
  const int result = NEXT_SYMBOL(connect)(fd, address, length);
  if (result == 0 || errno != EINPROGRESS) return result;
  static_cast<void>(std::fputs("connecting\n", stderr));
  while (access(secure_getenv("PAUSE_FILE"), F_OK) == 0) usleep(1000);
  errno = EINPROGRESS;
  return result;
}
