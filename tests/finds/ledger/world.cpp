// world wire GW_FD FD... | world terminals GROUP V6 SEED PACE NAT_PERCENT RAMP_S HABIT=COUNT... |
// world issuer SEED | world trace FILE ADDR PORT ZERO Each prints its record, one event a line.
// Times are microseconds of the monotonic clock. The wire began as that of ../record.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <algorithm>
#include <deque>
#include <map>
#include <queue>
#include <unordered_map>
#include <vector>
#include "shared.h"
using namespace std;
uint64_t seed;
uint64_t rnd() { return mix(seed++); }
int64_t in(int64_t a, int64_t b) { return a + rnd() % (b - a + 1); }
template <class T>
T at(const void* p) {
  T v;
  memcpy(&v, p, sizeof v);
  return v;
}

// ---- The wire carries every packet. It notes when input reached the host without a gap (a), and
// when the host acknowledged it (k).
struct Seen {
  int64_t t;
  uint32_t seq, ack, tsval, tsecr;
  uint16_t addr, port, gport, len, win;
  uint8_t flags, out, lost;
};
struct Flow {
  int id;
  int64_t born = 0, opened = 0, rst = 0, fin = 0, peer_fin = 0, peer_rst = 0, synack2 = 0;
  uint32_t isn = 0, gisn = 0, sent = 0, whole = 0, acked = 0, peer_acked = 0;
  bool has_gisn = false;
  map<uint32_t, uint32_t> ahead;
};
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int wire(int n, char** argv) {
  vector<pollfd> fds;
  for (int i = 0; i < n; i++)
    fds.push_back({atoi(argv[i]), POLLIN}), fcntl(fds[i].fd, F_SETFL, O_NONBLOCK);
  FILE* trace = fopen(getenv("LEDGER_TRACE"), "w");
  setvbuf(trace, nullptr, _IOFBF, 1 << 20);
  unordered_map<uint64_t, vector<Flow>> flows;
  int ids = 0;
  struct Packet {
    int64_t t;
    uint64_t order;
    int to;
    string* b;
    bool operator<(const Packet& o) const { return tie(t, order) > tie(o.t, o.order); }
  };
  priority_queue<Packet> line;
  uint64_t order = 0, lost = 0;
  Ctl& c = *ctl();
  auto parse = [&](const uint8_t* p, int size, bool out, Seen& s, bool& sack) {
    int h;
    const uint8_t* a;
    if (p[0] >> 4 == 4 && p[9] == 6)
      h = (p[0] & 15) * 4, a = p + (out ? 18 : 14);
    else if (p[0] >> 4 == 6 && p[6] == 6)
      h = 40, a = p + (out ? 38 : 22);
    else
      return false;
    const uint8_t* t = p + h;
    int th = (t[12] >> 4) * 4;
    s = {now(),
         ntohl(at<uint32_t>(t + 4)),
         ntohl(at<uint32_t>(t + 8)),
         0,
         0,
         ntohs(at<uint16_t>(a)),
         ntohs(at<uint16_t>(t + (out ? 2 : 0))),
         ntohs(at<uint16_t>(t + (out ? 0 : 2))),
         uint16_t(size - h - th),
         ntohs(at<uint16_t>(t + 14)),
         t[13],
         out};
    for (int i = 20; i < th && t[i]; i += t[i] == 1 ? 1 : max<int>(2, t[i + 1])) {
      if (t[i] > 3 && t[i] != 8) sack = true;
      if (t[i] == 8)
        s.tsval = ntohl(at<uint32_t>(t + i + 2)), s.tsecr = ntohl(at<uint32_t>(t + i + 6));
    }
    return true;
  };
  auto key = [](Seen& s) { return uint64_t(s.addr) << 32 | uint64_t(s.port) << 16 | s.gport; };
  auto arrive = [&](Seen& s) {
    auto& v = flows[key(s)];
    if (s.flags & TH_SYN && none_of(v.begin(), v.end(), [&](Flow& f) { return f.isn == s.seq; }))
      v.push_back({.id = ++ids,
                   .born = s.t,
                   .isn = s.seq,
                   .gisn = s.ack - 1,
                   .has_gisn = bool(s.flags & TH_ACK)});
    for (auto f = v.rbegin(); f != v.rend(); ++f) {
      uint32_t begin = s.seq - f->isn - 1 + (s.flags & TH_SYN ? 1 : 0), was = f->whole;
      if (begin + 1 > f->sent + (f == v.rbegin() ? 16u << 20 : 2u)) continue;
      if (s.len) {
        f->sent = max(f->sent, begin + s.len);
        if (begin <= f->whole)
          f->whole = max(f->whole, begin + s.len);
        else
          f->ahead[begin] = max(f->ahead[begin], begin + s.len);
        for (auto i = f->ahead.begin(); i != f->ahead.end() && i->first <= f->whole;
             i = f->ahead.erase(i))
          f->whole = max(f->whole, i->second);
        if (f->whole > was) printf("a %d %u %ld\n", f->id, f->whole, s.t);
      }
      if (s.flags & TH_ACK && f->has_gisn && s.ack - f->gisn - 1 < 1u << 30) {
        f->peer_acked = max(f->peer_acked, s.ack - f->gisn - 1);
        if (!f->opened) f->opened = s.t;
      }
      if (s.flags & TH_FIN && !f->peer_fin) f->peer_fin = s.t;
      if (s.flags & TH_RST && !f->peer_rst) f->peer_rst = s.t;
      break;
    }
  };
  auto leave = [&](Seen& s, bool sack) {
    if (sack) printf("V option %d %d %ld 0\n", s.addr, s.port, s.t);
    auto& v = flows[key(s)];
    if (v.empty()) return;
    Flow* f = &v.back();
    if (s.flags & TH_ACK) {
      f = nullptr;
      for (auto& g : v)
        if (s.ack - g.isn - 1 <= g.sent + 1) f = &g;
      if (!f) {
        printf("V beyond %d %d %ld %d\n", s.addr, s.port, s.t, s.flags);
        return;
      }
      if (uint32_t n = min(s.ack - f->isn - 1, f->sent); n > f->acked)
        printf("k %d %u %ld\n", f->id, f->acked = n, s.t);
    }
    if (s.flags & TH_SYN && s.flags & TH_ACK) {
      if (f->has_gisn && f->gisn != s.seq && f->acked) f->synack2 = s.t;
      if (!f->opened) f->has_gisn = true, f->gisn = s.seq;
    }
    if (s.flags & TH_RST && !f->rst) f->rst = s.t;
    if (s.flags & TH_FIN && !f->fin) f->fin = s.t;
  };
  static uint8_t buf[70000];
  while (c.phase < 5) {
    int64_t wait = line.empty() ? 20000 : max<int64_t>(0, line.top().t - now());
    if (wait) wait = max<int64_t>(wait, 200);
    timespec ts{0, min<int64_t>(wait, 20000) * 1000};
    ppoll(fds.data(), n, &ts, nullptr);
    for (int i = 0; i < n; i++)
      for (int k = 0, size; fds[i].revents && k < (i ? 64 : 512) &&
                            (size = read(fds[i].fd, buf + (i ? 14 : 0), 69000)) > 0;
           k++) {
        bool out = !i, sack = false;
        Seen s;
        if (out) size -= 14;
        if ((out && buf[12] != 0x86 && (buf[12] != 8 || buf[13])) ||
            !parse(buf + 14, size, out, s, sack))
          continue;
        if (out) leave(s, sack);
        int group = s.addr >> 13;
        bool branch = group;  // Group 0 is the issuer, on a link of its own.
        s.lost = group + 1 >= n || (out ? c.cut_out : c.cut_in) >> group & 1 ||
                 (branch && int64_t(rnd() % 1000000) < c.loss_ppm);
        if (out || s.lost) fwrite(&s, sizeof s, 1, trace);
        if (s.lost) {
          lost++;
          continue;
        }
        if (!out)
          memcpy(buf, "\2\0\0\0\0\1\2\0\0\0\0\2", 12),
              memcpy(buf + 12, buf[14] >> 4 == 4 ? "\x08\x00" : "\x86\xdd", 2);
        for (int copies = 1 + (branch && int64_t(rnd() % 1000000) < c.dup_ppm); copies--;)
          line.push({s.t + (branch ? c.delay_us : 200) +
                         (branch && int64_t(rnd() % 1000000) < c.reorder_ppm ? in(0, 30000) : 0),
                     order++, out ? group + 1 : 0,
                     new string((char*)buf + (out ? 14 : 0), size + (out ? 0 : 14))});
      }
    for (int64_t t = now(), k = 0; !line.empty() && line.top().t <= t && k < 1024; k++) {
      Packet p = line.top();
      line.pop();
      Seen s;
      bool sack;
      if (!p.to && parse((uint8_t*)p.b->data() + 14, p.b->size() - 14, false, s, sack))
        arrive(s), fwrite(&s, sizeof s, 1, trace);
      write(fds[p.to].fd, p.b->data(), p.b->size());
      delete p.b;
    }
  }
  for (auto& [k, v] : flows)
    for (auto& f : v)
      printf("F %d %lu %lu %lu %ld %ld %u %u %u %ld %ld %ld %ld %ld\n", f.id, k >> 32,
             k >> 16 & 65535, k & 65535, f.born, f.opened, f.sent, f.acked, f.peer_acked, f.rst,
             f.fin, f.peer_fin, f.peer_rst, f.synack2);
  printf("T %lu %lu\n", order, lost);
  // NOLINTNEXTLINE(clang-analyzer-unix.Stream): the run's own file, open until the exit.
  fclose(trace);
  return 0;
}
int trace(char** argv) {  // Port 0 shows all of the address's connections.
  FILE* f = fopen(argv[0], "r");
  int addr = atoi(argv[1]), port = atoi(argv[2]);
  map<int, uint32_t[2]> isns;
  int64_t zero = argv[3] ? atoll(argv[3]) : 0;
  // NOLINTNEXTLINE(clang-analyzer-unix.Stream): the run's own file, open until the exit.
  for (Seen s; fread(&s, sizeof s, 1, f);)
    if (s.addr == addr && (!port || s.port == port || s.gport == port)) {
      auto& isn = isns[s.port << 16 | s.gport];
      if (s.flags & TH_SYN) isn[s.out] = s.seq + 1;
      string fl;
      for (int i = 0; i < 6; i++)
        if (s.flags >> i & 1) fl += "FSRP.U"[i];
      printf("%9.4f %d %s %-4s seq %d len %d ack %d win %d ts %u %u%s\n", (s.t - zero) / 1e6,
             s.addr >> 13 ? s.port : s.gport, s.out ? "        gw>" : "peer>", fl.c_str(),
             int(s.seq - isn[s.out]), s.len, s.flags & TH_ACK ? int(s.ack - isn[!s.out]) : 0, s.win,
             s.tsval % 1000000, s.tsecr % 1000000, s.lost ? " LOST" : "");
    }
  return 0;
}

// ---- The issuer answers most debits at once, and some just before the time-out, after it, or
// never.
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int issuer() {
  int l = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), one = 1;
  sockaddr_in a{AF_INET, htons(5000)};
  // NOLINTNEXTLINE(bugprone-unused-return-value): the run checks the effect.
  bind(l, (sockaddr*)&a, sizeof a);
  listen(l, 128);
  struct Link {
    int id;
    string in, out;
    multimap<int64_t, Head> due;
    uint32_t count = 0;
    uint64_t queued = 0, written = 0;
    deque<pair<uint64_t, Head>> leaving;
  };
  map<int, Link> links;
  int ids = 0;
  int64_t resets = 0;
  Ctl& c = *ctl();
  while (c.phase < 5) {
    usleep(1000);
    socklen_t size = sizeof a;
    for (int fd; (fd = accept4(l, (sockaddr*)&a, &size, SOCK_NONBLOCK)) >= 0;)
      setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4),
          links[fd].id = ++ids, printf("O %d %ld %d\n", ids, now(), ntohs(a.sin_port));
    bool reset = c.issuer_reset != resets;
    resets = c.issuer_reset;
    for (auto it = links.begin(); it != links.end() && !c.issuer_deaf;) {
      auto& [fd, k] = *it;
      static char b[1 << 18];
      int n = read(fd, b, sizeof b), e = n < 0 && errno != EAGAIN ? errno : 0;
      size_t i = 0;
      if (n > 0) k.in.append(b, n);
      // NOLINTNEXTLINE(clang-diagnostic-shadow): the outer one is not needed here.
      for (uint32_t size;
           i + 4 <= k.in.size() &&
           i + (size = clamp(ntohl(at<uint32_t>(&k.in[i])), 4u, 1000u)) <= k.in.size();
           i += size) {
        string_view m(&k.in[i], size);
        Head h = as<Head>(m);
        int64_t dice = in(0, 99), limit = c.timeout_ms * 1000;
        if (!sound(m)) {
          printf("X %d %ld\n", k.id, now());
          continue;
        }
        printf("I %d %ld %d %u %lu\n", k.id, now(), h.type, h.mark.rid, h.uid);
        if (h.type == UNDO || (h.type == DEBIT && dice > 1))
          k.due.emplace(now() + (h.type == UNDO || dice > 9 ? in(1000, 40000)
                                 : dice > 3                 ? limit - in(0, 600000)
                                                            : limit + in(0, 1000000)),
                        h);
      }
      k.in.erase(0, i);
      for (auto d = k.due.begin(); d != k.due.end() && d->first <= now(); d = k.due.erase(d)) {
        Head h = d->second;
        h.mark = mark(h.mark.rid, OF_OTHER);
        h.number = k.count++;
        string m = message(h, in(kSmallest, 400));
        k.out += m;
        k.leaving.push_back({k.queued += m.size(), h});
      }
      if (!k.out.empty() && n && !e) {
        int w = write(fd, k.out.data(), k.out.size());
        if (w > 0)
          k.out.erase(0, w), k.written += w;
        else if (errno != EAGAIN)
          e = errno;
      }
      for (; !k.leaving.empty() && k.leaving[0].first <= k.written; k.leaving.pop_front())
        printf("W %d %ld %d %u %lu\n", k.id, now(), k.leaving[0].second.type,
               k.leaving[0].second.mark.rid, k.leaving[0].first);
      bool own = reset && rnd() % 2;
      if (n && !e && !own) {
        ++it;
        continue;
      }
      printf("E %d %ld %s\n", k.id, now(), e ? strerrorname_np(e) : n ? "own" : "EOF");
      linger g{own && rnd() % 2, 0};
      setsockopt(fd, SOL_SOCKET, SO_LINGER, &g, sizeof g);
      close(fd);
      it = links.erase(it);
    }
  }
  return 0;
}

// ---- The terminals. Phase 0: wait, 1: work, 2: one last request, 3: close, 4: report.
struct Habit {
  const char* name;
  Type type;
  int think0, think1, ask0, ask1, reply0, reply1, depth, life, patience0, patience1;
};  // Milliseconds, bytes, requests.
const Habit habits[] = {
    {"idle", PAY, 20000, 200000, 72, 200, 72, 200, 1},
    {"chatty", ECHO, 200, 4000, 72, 600, 72, 600, 1},
    {"pay", PAY, 300, 4000, 72, 400, 72, 300, 1},
    {"paypipe", PAY, 10, 500, 72, 400, 72, 300, 16},
    {"pipe", ECHO, 10, 500, 72, 3000, 72, 600, 40},
    {"upload", ECHO, 500, 4000, 10000, 400000, 72, 100, 2},
    {"download", ECHO, 500, 4000, 72, 100, 10000, 400000, 2},
    {"stream", STREAM, 500, 4000, 72, 100, 50000, 900000, 1},
    {"slow", ECHO, 500, 3000, 72, 3000, 3000, 40000, 3},
    {"dribble", PAY, 500, 3000, 72, 100, 72, 200, 1},
    {"keepalive", PAY, 3000, 60000, 72, 200, 72, 200, 1},
    {"nagle", PAY, 300, 4000, 72, 3000, 72, 600, 2},
    {"tick", TICK, 100, 3000, 72, 200, 72, 200, 1},
    {"churn", PAY, 100, 2000, 72, 2000, 72, 2000, 1, 3},
    {"halfclose", PAY, 100, 3000, 72, 3000, 72, 3000, 3, 3},
    {"sameport", PAY, 100, 2000, 72, 600, 72, 600, 1, 3},
    {"abort", PAY, 100, 2000, 72, 3000, 72, 3000, 2, 4},
    {"closed", ECHO, 100, 2000, 72, 600, 72, 20000, 1, 3},
    {"halved", ECHO, 100, 2000, 72, 600, 72, 20000, 1, 3},
    {"empty", ECHO, 500, 4000, 72, 72, 72, 72, 1, 1},
    {"powercut", PAY, 100, 2000, 72, 600, 72, 600, 1, 4},
    {"batch", NOTE, 2000, 9000, 72, 3000, 72, 72, 40, 40},
    {"confirm", OFFER, 500, 4000, 72, 400, 72, 300,
     1},  // It confirms each reply at once, and the switch has a time-out for that.
    {"giveup", PAY, 300, 4000, 72, 400, 72, 300, 1, 0, 300, 2500},
    {"hasty", PAY, 300, 4000, 72, 400, 72, 300, 1, 0, 0, 30},
    {"giveupdial", PAY, 300, 4000, 72, 400, 72, 300, 1, 2, 0, 1500},
    {"giveuppipe", PAY, 5, 600, 72, 2500, 72, 300, 6, 0, 100, 2500},
};
struct Due {
  uint32_t rid, number, chain, size;
  uint8_t type;
  int64_t until;
};
struct Term {
  const Habit* h;
  int index, addr, slot, fd = -1, dials = 0;
  bool open, shut, last, done = false;
  uint64_t uid;
  string out, in;
  deque<Due> due;
  vector<uint32_t> to_reverse;
  uint32_t asked, chain, end, life;
  int64_t since, ask_at = 0, read_at, write_at, wake = 0;
  bool is(const char* n) const { return !strcmp(h->name, n); }
};
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int terminals(int argc, char** argv) {
  int group = atoi(argv[0]), v6 = atoi(argv[1]), nat = atoi(argv[4]), ep = epoll_create1(0);
  double pace = atof(argv[3]);
  int64_t ramp = atof(argv[5]) * 1e6;
  seed = mix(atoll(argv[2]) * 100 + group);
  vector<Term> all;
  Ctl& c = *ctl();
  uint64_t uids = group * 10000000ull;
  map<int, int> slots;
  multimap<int64_t, int> left;
  for (int i = 6; i < argc; i++)
    for (auto& h : habits)
      if (string(argv[i]).starts_with(h.name + "="s))
        for (int k = atoi(strchr(argv[i], '=') + 1); k--;) {
          int addr = in(1, 20);
          if (in(0, 99) >= nat || slots[addr] >= 50) addr = 21 + all.size() % 8100;
          all.push_back({&h, (int)all.size(), group << 13 | addr, slots[addr]++});
        }
  priority_queue<pair<int64_t, int>, vector<pair<int64_t, int>>, greater<>> timers;
  auto wake = [&](Term& t, int64_t when) {
    if (!t.wake || when < t.wake) timers.push({t.wake = when, t.index});
  };
  auto think = [&](Term& t) {
    return int64_t(in(t.h->think0, t.h->think1) * 1000 / pace /
                   (mix(now() / 3000000 + group) % 4 ? 1 : 3));
  };  // With rushes.
  auto opt = [](Term& t, int level, int name, int v) { setsockopt(t.fd, level, name, &v, 4); };
  auto no_linger = [](Term& t) {
    linger g{1, 0};
    setsockopt(t.fd, SOL_SOCKET, SO_LINGER, &g, sizeof g);
  };
  auto progress = [&](Term& t, const char* what) {
    int64_t n = now();
    if (t.since && n - t.since > 900000) printf("W %lu %s %ld %ld\n", t.uid, what, t.since, n);
    t.since = 0;
  };
  auto finish = [&](Term& t, const char* fate, bool keep = false) {
    printf("E %lu %s %ld %ld %d %d\n", t.uid, fate, now(), t.since, t.open, t.shut);
    if (keep)
      epoll_ctl(ep, EPOLL_CTL_DEL, t.fd, nullptr), left.emplace(now() + in(2, 25) * 1000000, t.fd);
    else
      close(t.fd);
    t.fd = -1;
    t.done = c.phase >= 2;
    wake(t, t.ask_at = now() + (!t.to_reverse.empty() && t.open ? in(0, 1) * in(0, 50000)
                                : t.h->life                     ? think(t) / 4
                                                                : 1000000));
  };
  auto dial = [&](Term& t) {
    int port =
        10000 + t.slot * 1000 + (t.is("sameport") || t.is("powercut") ? 0 : t.dials++ % 1000);
    t.fd = socket(v6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    opt(t, SOL_SOCKET, SO_REUSEADDR, 1);
    opt(t, IPPROTO_IP, IP_FREEBIND, 1);
    if (!t.is("nagle")) opt(t, IPPROTO_TCP, TCP_NODELAY, 1);
    if (t.is("slow")) opt(t, SOL_SOCKET, SO_RCVBUF, 4096);
    if (t.is("keepalive"))
      opt(t, SOL_SOCKET, SO_KEEPALIVE, 1), opt(t, IPPROTO_TCP, TCP_KEEPIDLE, 2),
          opt(t, IPPROTO_TCP, TCP_KEEPINTVL, 1), opt(t, IPPROTO_TCP, TCP_KEEPCNT, 3);
    sockaddr_in a{AF_INET, htons(port), {htonl(0xC6130000 | t.addr)}},
        b{AF_INET, htons(7000), {htonl(0xC6120001)}};
    sockaddr_in6 a6{AF_INET6, htons(port)}, b6{AF_INET6, htons(7000)};
    inet_pton(AF_INET6, "fd42:1::", &a6.sin6_addr);
    a6.sin6_addr.s6_addr16[7] = htons(t.addr);
    inet_pton(AF_INET6, "fd42::1", &b6.sin6_addr);
    int64_t t0 = now();
    socklen_t n = v6 ? sizeof a6 : sizeof a;
    if (bind(t.fd, v6 ? (sockaddr*)&a6 : (sockaddr*)&a, n) ||
        (connect(t.fd, v6 ? (sockaddr*)&b6 : (sockaddr*)&b, n) && errno != EINPROGRESS)) {
      close(t.fd);
      t.fd = -1;
      return wake(t, t.ask_at = now() + 500000);
    }
    t.uid = ++uids;
    t.open = t.shut = t.last = false;
    t.out = t.in = "";
    t.due.clear();
    t.asked = t.chain = t.end = 0;
    t.read_at = t.write_at = 0;
    t.life = t.is("empty") ? 0 : t.h->life ? in(1, t.h->life) : -1;
    t.since = t0;
    printf("O %lu %s %d %d %ld\n", t.uid, t.h->name, t.addr, port, t0);
    epoll_event e{EPOLLIN | EPOLLOUT | EPOLLET, {.u32 = (uint32_t)t.index}};
    epoll_ctl(ep, EPOLL_CTL_ADD, t.fd, &e);
  };
  auto ask = [&](Term& t) {
    uint32_t size = in(t.h->ask0, t.h->ask1), rid = __sync_add_and_fetch(&c.rids, 1);
    Head h{.type = t.h->type,
           .mark = mark(rid, OF_REQUEST),
           .uid = t.uid,
           .nonce = rnd(),
           .number = t.asked++,
           .want = (uint32_t)in(t.h->reply0, t.h->reply1)};
    if (t.asked == t.life) h.type = t.is("closed") ? CLOSE : t.is("halved") ? HALF : h.type;
    if (h.type == OFFER && h.number % 2) h.type = CONFIRM;
    if (h.type == TICK) h.ref = in(1, 2500);
    if (!t.to_reverse.empty())
      h.type = REVERSE, h.ref = t.to_reverse.back(), t.to_reverse.pop_back();
    printf("Q %lu %u %d %u %u %ld\n", t.uid, rid, h.type, h.ref, t.end += size, now());
    t.chain = chained(t.chain, h);
    t.out += message(h, size);
    if (h.type != NOTE)
      t.due.push_back({rid, h.number, t.chain, h.want, h.type,
                       t.h->patience1 ? now() + in(t.h->patience0, t.h->patience1) * 1000 +
                                            (h.type == REVERSE) * 3000000
                                      : 0});
  };
  auto hear = [&](Term& t) {
    for (uint32_t size; t.in.size() >= sizeof(Head); t.in.erase(0, size)) {
      Head h = as<Head>(t.in);
      size = ntohl(h.size);
      auto d = find_if(t.due.begin(), t.due.end(), [&](Due& d) {
        return d.rid == h.mark.rid || (d.type != PAY && h.type != PAY);
      });  // Only payments may be answered out of order.
      if (d == t.due.end() || d->rid != h.mark.rid || d->size != size || d->number != h.number ||
          d->chain != h.chain || h.uid != t.uid)
        return false;
      if (t.in.size() < size) break;
      if (!sound({t.in.data(), size})) return false;
      printf("R %u %d %lu %ld\n", d->rid, h.code, h.nonce, now());
      t.due.erase(d);
    }
    return true;
  };
  auto step = [&](Term& t, uint32_t events) {
    int64_t n = now();
    int phase = c.phase;
    if (t.fd < 0) {
      if (phase == 1 && !t.done) n >= t.ask_at ? dial(t) : wake(t, t.ask_at);
      return;
    }
    if (!t.open) {
      if (!events) return;
      int e = 0;
      socklen_t l = 4;
      getsockopt(t.fd, SOL_SOCKET, SO_ERROR, &e, &l);
      if (e) return finish(t, strerrorname_np(e));
      progress(t, "connect");
      t.open = true;
      t.ask_at =
          t.is("empty") || (t.to_reverse.empty() && t.h->life && rnd() % 4 == 0) ? n + think(t) : n;
    }
    bool by_server = t.is("closed") || t.is("halved"), slow = phase == 1 && t.is("slow"),
         at_once = t.is("halfclose") || t.is("batch");
    static char b[1 << 16];
    if (n < t.read_at && phase == 1)
      wake(t, t.read_at);
    else
      for (;;) {
        int r = read(t.fd, b, slow ? 4000 : sizeof b);
        if (r < 0 && errno == EAGAIN) break;
        if (r < 0) return finish(t, strerrorname_np(errno));
        if (!r) {
          bool ok = t.due.empty() && t.in.empty() && (t.shut || (by_server && t.asked == t.life));
          if (ok) progress(t, "close");
          return finish(t, ok ? "closed" : "EOF");
        }
        t.in.append(b, r);
        progress(t, "reply");
        if (!hear(t)) return finish(t, "WRONG");
        if (slow) {
          wake(t, t.read_at = n + in(10, 300) * 1000);
          break;
        }
      }
    if (phase == 1 && !t.due.empty() &&
        t.due[0].until) {  // It gives up in one of four ways, dials again, and reverses what it has
                           // no answer for.
      if (n < t.due[0].until)
        wake(t, t.due[0].until);
      else {
        for (Due& d : t.due)
          if (d.type == PAY) t.to_reverse.push_back(d.rid);
        int way = in(0, 5);
        if (way == 0) no_linger(t);
        if (way == 1) shutdown(t.fd, SHUT_WR);
        return finish(t,
                      way == 0   ? "gaveup-reset"
                      : way == 1 ? "gaveup-fin"
                      : way == 2 ? "gaveup-open"
                                 : "gaveup-close",
                      way == 1 || way == 2);
      }
    }
    if (c.quiet && phase == 1 && n >= t.ask_at && t.to_reverse.empty()) t.ask_at = n + think(t);
    if (t.asked < t.life && !t.shut && (int)t.due.size() < t.h->depth &&
        (phase == 1 ? n >= t.ask_at : phase == 2 && !t.last)) {
      do ask(t);
      while (at_once && t.asked < t.life);
      t.ask_at = n + (t.to_reverse.empty() && !(t.is("confirm") && t.asked % 2) ? think(t) : 1000);
      t.last = phase > 1;
      if (!t.due.empty() && t.due[0].until) wake(t, t.due[0].until + 1);
    }
    if (t.ask_at > n && phase == 1) wake(t, t.ask_at);
    while (!t.out.empty()) {
      if (n < t.write_at) {
        wake(t, t.write_at);
        break;
      }
      size_t size = t.is("dribble") && phase == 1 ? in(1, 20)
                    : t.is("nagle")               ? in(1, 700)
                                                  : t.out.size();
      int w = send(t.fd, t.out.data(), min(size, t.out.size()), 0);
      if (w < 0 && errno == EAGAIN) break;
      if (w < 0) return finish(t, strerrorname_np(errno));
      t.out.erase(0, w);
      if (t.is("dribble") && phase == 1) t.write_at = n + in(5, 200) * 1000;
    }
    if (t.out.empty() && !t.shut && (t.asked == t.life || phase >= 3) &&
        !(t.asked == t.life && by_server)) {
      if (phase == 1 && (t.is("abort") || (t.is("sameport") && t.due.empty())))
        return no_linger(t), finish(t, "aborted");
      if (phase == 1 && t.is("powercut") && t.due.empty())
        return opt(t, IPPROTO_TCP, TCP_REPAIR, 1),
               finish(t, "vanished");  // No RST, and a new SYN from the same port.
      if (at_once || (t.due.empty() && (!t.is("empty") || n >= t.ask_at || phase > 1)))
        shutdown(t.fd, SHUT_WR), t.shut = true;
    }
    bool waits = (t.shut || !t.due.empty() || (by_server && t.asked == t.life)) &&
                 (n >= t.read_at || phase > 1) && (t.out.empty() || !t.is("dribble"));
    if (!waits)
      t.since = 0;
    else if (!t.since)
      t.since = n;
  };
  while (!c.phase) usleep(10000);
  for (auto& t : all) wake(t, t.ask_at = now() + in(0, ramp));
  for (int64_t phase = 1, told = 1; c.phase < 4;) {
    if (phase != c.phase) {
      phase = c.phase;
      for (auto& t : all) wake(t, now() + in(0, phase == 2 && ramp > 3000000 ? ramp * 2 : ramp));
    }
    epoll_event e[256];
    int n = epoll_wait(ep, e, 256, 2);
    for (int i = 0; i < n; i++)
      if (all[e[i].data.u32].fd >= 0) step(all[e[i].data.u32], e[i].events);
    for (int64_t t0 = now(); !timers.empty() && timers.top().first <= t0;) {
      auto [when, i] = timers.top();
      timers.pop();
      if (all[i].wake == when) all[i].wake = 0, step(all[i], 0);
    }
    for (auto i = left.begin(); i != left.end() && (phase > 2 || i->first < now());
         i = left.erase(i))
      close(i->second);
    if (told < phase && all_of(
                            all.begin(), all.end(),
                            [&](Term& t) {
                              return t.fd < 0 || (phase == 2 && t.open && t.due.empty() &&
                                                  !t.shut && (t.last || t.asked == t.life));
                            }))
      told = phase, fprintf(stderr, "DONE %ld\n", phase);
  }
  for (auto& t : all)
    if (t.fd >= 0) printf("E %lu HUNG %ld %ld %d %d\n", t.uid, now(), t.since, t.open, t.shut);
  return 0;
}
int main(int argc, char** argv) {
  rlimit l;
  getrlimit(RLIMIT_NOFILE, &l);
  l.rlim_cur = l.rlim_max;
  setrlimit(RLIMIT_NOFILE, &l);
  signal(SIGPIPE, SIG_IGN);
  seed = now();
  static char out[1 << 18];
  setvbuf(stdout, out, _IOFBF, sizeof out);
  string m = argv[1];
  return m == "wire"     ? wire(argc - 2, argv + 2)
         : m == "trace"  ? trace(argv + 2)
         : m == "issuer" ? (seed = mix(atoll(argv[2])), issuer())
                         : terminals(argc - 2, argv + 2);
}
