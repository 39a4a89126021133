// What the wire, the terminals, the switch, the disk and load.py share.
#pragma once
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
// One page, $RECORD_CTL. load.py has the same list of names.
struct Ctl {
  volatile int64_t synced, disk, phase, loss_ppm, dup_ppm, reorder_ppm, cut_in, cut_out, kbit,
      queue_us, delay_us, upstream_us, upstream_reset, upstream_deaf, back_end_down, jitter_us;
};
static inline Ctl* ctl() {
  static Ctl* c =
      (Ctl*)mmap(nullptr, 4096, 3, MAP_SHARED, open(getenv("RECORD_CTL"), O_RDWR | O_CLOEXEC), 0);
  return c;
}
static inline int64_t now() {
  timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000ll + t.tv_nsec / 1000;
}
static inline uint64_t mix(uint64_t x) {
  x += 0x9E3779B97F4A7C15;
  x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
  x = (x ^ x >> 27) * 0x94D049BB133111EB;
  return x ^ x >> 31;
}
// After holdfast-gateway's 16-byte header. Only the switch looks at it.
enum Kind { PLAIN, PAY, CLOSE, HALF };
struct Tag {
  uint64_t uid;
  uint32_t number, kind, end, next;
};
struct Payment {
  uint64_t session, uid;
  uint32_t number, pad;
  uint64_t code;
};
enum Entry { REQUEST, OPENED, CLOSED, BAD };
struct Booked {
  uint64_t store, number, session, uid;
  uint32_t entry, damaged, request, end, next, pad;
  int64_t time;
};
