"""A slow disk for the processes that are started with Disk.env. The files themselves are on a
tmpfs.

A sync waits for the caller's writes to pass at `rate` bytes a second, shared by all processes,
then for `sync_s`, and then for as long as it is held. It sees write, pwrite and pwritev on the
store's files, and fsync and fdatasync.
"""
import mmap
import struct
import subprocess
import rig

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static volatile struct { double sync_s, rate, hold_from, store_device; long busy_until, bytes, syncs; } *disk;
static __thread long written_by;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
__attribute__((constructor)) static void map(void) { disk = mmap(0, 64, 3, MAP_SHARED, open(getenv("DISK"), O_RDWR | O_CLOEXEC), 0); }
static int in_store(int fd) { struct stat s; return fstat(fd, &s) == 0 && s.st_dev == disk->store_device; }
static ssize_t wrote(int fd, ssize_t n) {
  if (n <= 0 || !in_store(fd)) return n;
  __sync_fetch_and_add(&disk->bytes, n);
  for (long was = disk->busy_until; disk->rate; was = disk->busy_until) {
    written_by = (was > now() ? was : now()) + n / disk->rate * 1e9;
    if (__sync_bool_compare_and_swap(&disk->busy_until, was, written_by)) break;
  }
  return n;
}
static int synced(int fd) {
  if (!in_store(fd)) return fd;
  const long number = __sync_fetch_and_add(&disk->syncs, 1);
  while (now() < written_by && disk->rate) usleep(200);
  usleep(disk->sync_s * 1e6);
  while (disk->hold_from && number >= disk->hold_from) usleep(1000);
  return fd;
}
#define NEXT(f) ((__typeof__(f)*)dlsym(RTLD_NEXT, #f))
int fsync(int fd) { return NEXT(fsync)(synced(fd)); }
int fdatasync(int fd) { return NEXT(fdatasync)(synced(fd)); }
ssize_t write(int fd, const void* b, size_t n) { return wrote(fd, NEXT(write)(fd, b, n)); }
ssize_t pwrite(int fd, const void* b, size_t n, off_t at) { return wrote(fd, NEXT(pwrite)(fd, b, n, at)); }
ssize_t pwritev(int fd, const struct iovec* v, int n, off_t at) { return wrote(fd, NEXT(pwritev)(fd, v, n, at)); }
"""


class Disk:
    SETTINGS = ("sync_s", "rate", "hold_from", "store_device")

    def __init__(self, host, size: str = "4g") -> None:
        rig.sh(
            f"mkdir {host.store} {host.tmp}/disk; mount -t tmpfs -o size={size} none {host.store}; mount -t tmpfs none {host.tmp}/disk"
        )
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", f"{host.tmp}/disk/disk.so", "-ldl"],
            input=SOURCE,
            text=True,
            check=True,
        )
        with open(f"{host.tmp}/disk/state", "w+b") as f:
            f.truncate(64)
            self.state = mmap.mmap(f.fileno(), 64)
        self.env = {"LD_PRELOAD": f"{host.tmp}/disk/disk.so", "DISK": f"{host.tmp}/disk/state"}
        self.set(store_device=int(rig.sh(f"stat -c %d {host.store}")))

    def set(self, **settings: float) -> None:
        """hold_from=n holds sync number n and all later ones; zero holds none."""
        for name, value in settings.items():
            struct.pack_into("d", self.state, 8 * self.SETTINGS.index(name), value)

    def written(self) -> int:
        return struct.unpack_from("q", self.state, 40)[0]

    def syncs(self) -> int:
        return struct.unpack_from("q", self.state, 48)[0]
