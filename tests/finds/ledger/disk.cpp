// Preloaded into the switch. Each of the two disks can be slow (1), stalled (2), full (3), failing
// in syncs (4) or in writes (5). It notes when each request's marks were first written to each
// copy, and when they were synced.
#include <errno.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <map>
#include <mutex>
#include <vector>
#include "shared.h"
static std::mutex& lock = *new std::mutex;
static auto& unsynced = *new std::map<int, std::vector<Saved*>>;
struct Disk {
  int copy;
  bool chosen;
  int state() const { return !chosen ? 0 : copy ? ctl()->disk1 : ctl()->disk0; }
};
static Disk disk_of(int fd) {
  char link[40], path[400] = {}, only[20];
  sprintf(link, "/proc/self/fd/%d", fd);
  // NOLINTNEXTLINE(bugprone-unused-return-value): the run checks the effect.
  readlink(link, path, sizeof path - 1);
  sprintf(only, "-%d/", int(ctl()->disk_only - 1));  // If set, the faults strike only that store.
  return {strstr(path, "/disk0/")   ? 0
          : strstr(path, "/disk1/") ? 1
                                    : -1,
          !ctl()->disk_only || strstr(path, only)};
}
extern "C" ssize_t pwritev(int fd, const iovec* v, int n, off_t at) {
  Disk d = disk_of(fd);
  if (d.copy >= 0 && (d.state() == 3 || d.state() == 5))
    return errno = d.state() == 3 ? ENOSPC : EIO, -1;
  if (d.copy >= 0) {
    std::string all;
    for (int i = 0; i < n; i++) all.append((char*)v[i].iov_base, v[i].iov_len);
    std::lock_guard held(lock);
    int64_t t = now();
    for (const char *p = all.data(), *end = p + all.size();
         (p = (char*)memmem(p, end - p, &kMagic, 8)) && p + sizeof(Mark) <= end; p += 8) {
      Mark m = as<Mark>({p, sizeof m});
      uint32_t sort = m.check - uint32_t(mix(m.rid));
      if (sort < OF_OTHER && m.rid < kRids &&
          __sync_bool_compare_and_swap(&saved(m.rid, sort).written[d.copy], 0, t))
        unsynced[fd].push_back(&saved(m.rid, sort));
    }
  }
  return syscall(SYS_pwritev, fd, v, n, at, 0);
}
extern "C" ssize_t pwrite(int fd, const void* p, size_t n, off_t at) {
  iovec v{(void*)p, n};
  return pwritev(fd, &v, 1, at);
}
static int sync_with(int call, int fd) {
  Disk d = disk_of(fd);
  std::vector<Saved*> covered;
  if (d.copy < 0) return syscall(call, fd);
  {
    std::lock_guard held(lock);
    covered.swap(unsynced[fd]);
  }
  usleep(d.state() == 1 ? 300000 : ctl()->sync_us / 2 + mix(now()) % (ctl()->sync_us + 1));
  while (d.state() == 2) usleep(2000);
  if (d.state() == 4) return errno = EIO, -1;
  int r = syscall(call, fd);
  int64_t t = now();
  if (!r)
    for (Saved* s : covered) s->synced[d.copy] = t;
  return r;
}
extern "C" int fdatasync(int fd) { return sync_with(SYS_fdatasync, fd); }
extern "C" int fsync(int fd) { return sync_with(SYS_fsync, fd); }
