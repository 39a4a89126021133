// What the wire, the terminals, the issuer, the switch, the disk and load.py share.
#pragma once
#include <endian.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <string>
#include <string_view>
// The start of the file $LEDGER_CTL. load.py has the same list of names.
struct Ctl {
  volatile int64_t rids, phase, disk0, disk1, sync_us, loss_ppm, dup_ppm, reorder_ppm, cut_in,
      cut_out, delay_us, issuer_reset, issuer_deaf, back_end_down, timeout_ms, quiet, disk_only;
};
// From 4096 on, for each request and sort of mark: when each copy of a store first had it written,
// and then synced.
struct Saved {
  int64_t written[2], synced[2];
};
constexpr uint32_t kRids = 1 << 23;
static inline Ctl* ctl() {
  static Ctl* c = [] {
    int f = open(getenv("LEDGER_CTL"), O_RDWR | O_CLOEXEC);
    void* p = mmap(nullptr, 4096 + size_t(kRids) * 3 * sizeof(Saved), 3, MAP_SHARED, f, 0);
    close(f);
    return (Ctl*)p;
  }();
  return c;
}
static inline Saved& saved(uint32_t rid, int sort) {
  return ((Saved*)((char*)ctl() + 4096))[size_t(rid) * 3 + sort];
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
template <class T>
std::string_view raw(const T& v) {
  return {(const char*)&v, sizeof v};
}
template <class T>
T as(std::string_view b) {
  T v{};
  b.copy((char*)&v, sizeof v);
  return v;
}

// Each message starts and ends with a mark, which the disk looks for in what the store writes.
enum Sort { OF_REQUEST, OF_REPLY, OF_DEBIT, OF_OTHER };
constexpr uint64_t kMagic = 0x2152454744454cf7;
struct Mark {
  uint64_t magic;
  uint32_t rid, check;
};
static inline Mark mark(uint32_t rid, int sort) { return {kMagic, rid, uint32_t(mix(rid)) + sort}; }
enum Type : uint8_t {
  ECHO,
  PAY,
  REVERSE,
  TICK,
  STREAM,
  CLOSE,
  HALF,
  NOTE,
  SIGN_ON,
  DEBIT,
  UNDO,
  OFFER,
  CONFIRM
};
enum Code : uint8_t { DONE, APPROVED, NO_ISSUER, TIMED_OUT };
struct Head {
  uint32_t size;
  uint8_t type, code;
  uint16_t pad;
  Mark mark;
  uint64_t uid, nonce;
  uint32_t number, want, ref, chain;
};
constexpr uint32_t kSmallest = sizeof(Head) + sizeof(Mark);
static inline std::string message(Head h, uint32_t size) {
  std::string b(size + 8, 0);
  h.size = htobe32(size);
  memcpy(&b[0], &h, sizeof h);
  for (uint64_t i = sizeof h, base = mix(h.nonce), w; i < size; i += 8)
    // NOLINTNEXTLINE(clang-analyzer-deadcode.DeadStores): only the test of it matters.
    memcpy(&b[i], &(w = base + i * 0x9E3779B97F4A7C15), 8);
  memcpy(&b[size - sizeof(Mark)], &h.mark, sizeof(Mark));
  b.resize(size);
  return b;
}
static inline bool sound(std::string_view m) {
  return m.size() >= kSmallest && as<Head>(m).mark.magic == kMagic &&
         message(as<Head>(m), m.size()) == m;
}
static inline uint32_t chained(uint32_t chain, const Head& h) { return mix(chain ^ h.nonce); }
