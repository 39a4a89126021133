// Preloaded into the gateway: a disk that can be slow (1), stalled (2), full (3) or failing (4); a
// larger number is the microseconds that a sync takes. Notes how far it has synced.
#include <errno.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include "shared.h"
static int64_t written[20001];
extern "C" ssize_t pwritev(int fd, const iovec* v, int n, off_t at) {
  if (ctl()->disk == 3) return errno = ENOSPC, -1;
  written[fd] = now();
  return syscall(SYS_pwritev, fd, v, n, at, 0);
}
extern "C" int fdatasync(int fd) {
  int64_t covers = written[fd] ? written[fd] : now();
  written[fd] = 0;
  usleep(ctl()->disk == 1 ? 300000 : ctl()->disk > 9 ? ctl()->disk : 500);
  while (ctl()->disk == 2) usleep(2000);
  if (ctl()->disk == 4) return errno = EIO, -1;
  int r = syscall(SYS_fdatasync, fd);
  for (int64_t old; r == 0 && (old = ctl()->synced) < covers;)
    __sync_bool_compare_and_swap(&ctl()->synced, old, covers);
  return r;
}
