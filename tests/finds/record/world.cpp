// world wire GW_FD FD... | world terminals GROUP V6 SEED SWITCH PACE HABIT=COUNT... | world
// upstream | world trace FILE ADDR PORT Each prints its record, one event a line. Times are
// microseconds of the monotonic clock.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>
#include <zlib.h>
#include <algorithm>
#include <deque>
#include <map>
#include <queue>
#include <string>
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

// ---- The wire. It carries every packet, and judges each ACK before any loss.
struct Seen {
  int64_t t;
  uint32_t seq, ack, tsval, tsecr;
  uint16_t addr, port, gport, len, win;
  uint8_t flags, out, lost;
};
struct Flow {
  int64_t born = 0, rst = 0, fin = 0, peer_fin = 0, peer_rst = 0, synack2 = 0;
  uint32_t isn = 0, gisn = 0, sent = 0, acked = 0;
  bool has_gisn = false;
  deque<pair<uint32_t, int64_t>> came;
};
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int wire(int n, char** argv) {
  vector<pollfd> fds;
  for (int i = 0; i < n; i++)
    fds.push_back({atoi(argv[i]), POLLIN}), fcntl(fds[i].fd, F_SETFL, O_NONBLOCK);
  FILE* trace = fopen(getenv("RECORD_TRACE"), "w");
  setvbuf(trace, nullptr, _IOFBF, 1 << 20);
  unordered_map<uint64_t, vector<Flow>> flows;
  unordered_map<uint64_t, double> left;
  struct Packet {
    int64_t t;
    uint64_t order;
    int to;
    string* b;
    bool operator<(const Packet& o) const { return tie(t, order) > tie(o.t, o.order); }
  };
  priority_queue<Packet> line;
  uint64_t order = 0, acks = 0, lost = 0;
  double busy[2] = {};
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
      if (t[i] == 5) sack = true;
      if (t[i] == 8)
        s.tsval = ntohl(at<uint32_t>(t + i + 2)), s.tsecr = ntohl(at<uint32_t>(t + i + 6));
    }
    return true;
  };
  auto key = [](Seen& s) { return uint64_t(s.addr) << 32 | uint64_t(s.port) << 16 | s.gport; };
  auto arrive = [&](Seen& s) {
    auto& v = flows[key(s)];
    if (s.flags & TH_SYN && none_of(v.begin(), v.end(), [&](Flow& f) { return f.isn == s.seq; }))
      v.push_back({.born = s.t, .isn = s.seq});
    for (auto f = v.rbegin(); f != v.rend(); ++f) {
      uint32_t begin = s.seq - f->isn - 1 + (s.flags & TH_SYN ? 1 : 0);
      if (begin + 1 > f->sent + (f == v.rbegin() ? 16u << 20 : 2u)) continue;
      if (s.len && begin + s.len > f->sent) f->came.push_back({f->sent = begin + s.len, s.t});
      if (s.flags & TH_FIN && !f->peer_fin) f->peer_fin = s.t;
      if (s.flags & TH_RST && !f->peer_rst) f->peer_rst = s.t;
      break;
    }
  };
  auto leave = [&](Seen& s, bool sack) {
    if (sack) printf("V SACK %d %d %ld 0\n", s.addr, s.port, s.t);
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
      uint32_t n = min(s.ack - f->isn - 1, f->sent);
      if (n > f->acked) {
        while (f->came.front().first < n) f->came.pop_front();
        acks++;
        f->acked = n;
        if (f->came.front().second > c.synced)
          printf("V early %d %d %ld %d\n", s.addr, s.port, s.t, s.flags);
      }
    }
    if (s.flags & TH_SYN && s.flags & TH_ACK) {
      if (f->has_gisn && f->gisn != s.seq && f->acked) f->synack2 = s.t;
      f->has_gisn = true;
      f->gisn = s.seq;
    }
    if (s.flags & TH_RST && !f->rst) f->rst = s.t;
    if (s.flags & TH_FIN && !f->fin) f->fin = s.t;
  };
  static uint8_t buf[70000];
  while (c.phase < 4) {
    int64_t wait = line.empty() ? 20000 : max<int64_t>(0, line.top().t - now());
    if (wait) wait = max<int64_t>(wait, 200);
    timespec ts{0, min<int64_t>(wait, 20000) * 1000};
    ppoll(fds.data(), n, &ts, nullptr);
    for (int i = 0; i < n; i++)
      for (int k = 0, size; fds[i].revents && k < (i ? 64 : 256) &&
                            (size = read(fds[i].fd, buf + (i ? 14 : 0), 69000)) > 0;
           k++) {
        bool out = !i, sack = false;
        Seen s;
        if (out) size -= 14;
        if ((out && buf[12] != 0x86 && (buf[12] != 8 || buf[13])) ||
            !parse(buf + 14, size, out, s, sack))
          continue;
        if (out) leave(s, sack);
        int group = s.addr >> 8;
        bool branch = group;
        double t = s.t;  // Group 0 is the upstream, on a link of its own.
        s.lost = group + 1 >= n || (branch && ((out ? c.cut_out : c.cut_in) >> group & 1 ||
                                               int64_t(rnd() % 1000000) < c.loss_ppm));
        if (branch && c.kbit && !s.lost) {
          if (busy[out] - t > c.queue_us)
            s.lost = 2;
          else
            t = busy[out] = max(busy[out], t) + (size + 38) * 8000.0 / c.kbit;
        }
        if (out || s.lost) fwrite(&s, sizeof s, 1, trace);
        if (s.lost) {
          lost++;
          continue;
        }
        t += branch ? c.delay_us : 200;
        if (branch && c.jitter_us) {
          double& last = left[key(s) * 2 + out];
          t = last = max(last, t + in(0, c.jitter_us));
        }  // It reorders nothing.
        if (!out)
          memcpy(buf, "\2\0\0\0\0\1\2\0\0\0\0\2", 12),
              memcpy(buf + 12, buf[14] >> 4 == 4 ? "\x08\x00" : "\x86\xdd", 2);
        for (int copies = 1 + (branch && int64_t(rnd() % 1000000) < c.dup_ppm); copies--;)
          line.push(
              {int64_t(t) + (branch && int64_t(rnd() % 1000000) < c.reorder_ppm ? in(0, 30000) : 0),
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
      printf("F %lu %lu %ld %u %u %ld %ld %ld %ld %ld\n", k >> 32, k >> 16 & 65535, f.born, f.sent,
             f.acked, f.rst, f.fin, f.peer_fin, f.peer_rst, f.synack2);
  printf("T %lu %lu %lu\n", order, acks, lost);
  // NOLINTNEXTLINE(clang-analyzer-unix.Stream): the run's own file, open until the exit.
  fclose(trace);
  return 0;
}
int trace(char** argv) {
  FILE* f = fopen(argv[0], "r");
  int addr = atoi(argv[1]), port = atoi(argv[2]);
  uint32_t isn[2] = {};
  int64_t zero = argv[3] ? atoll(argv[3]) : 0;
  // NOLINTNEXTLINE(clang-analyzer-unix.Stream): the run's own file, open until the exit.
  for (Seen s; fread(&s, sizeof s, 1, f);)
    if (s.addr == addr && s.port == port) {
      if (s.flags & TH_SYN) isn[s.out] = s.seq + 1;
      string fl;
      for (int i = 0; i < 6; i++)
        if (s.flags >> i & 1) fl += "FSRP.U"[i];
      printf("%9.4f %s %-4s seq %d len %d ack %d win %d ts %u %u%s\n", (s.t - zero) / 1e6,
             s.out ? "        gw>" : "peer>", fl.c_str(), int(s.seq - isn[s.out]), s.len,
             s.flags & TH_ACK ? int(s.ack - isn[!s.out]) : 0, s.win, s.tsval % 1000000,
             s.tsecr % 1000000,
             s.lost == 2 ? " LOST IN QUEUE"
             : s.lost    ? " LOST"
                         : "");
    }
  // NOLINTNEXTLINE(clang-analyzer-unix.Stream): the run's own file, open until the exit.
  return 0;
}

// ---- The upstream. It notes each payment, and approves it.
int upstream() {
  int l = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), one = 1;
  sockaddr_in a{AF_INET, htons(5000)};
  // NOLINTNEXTLINE(bugprone-unused-return-value): the run checks the effect.
  bind(l, (sockaddr*)&a, sizeof a);
  listen(l, 128);
  struct Link {
    int id;
    string in, out;
    deque<pair<int64_t, Payment>> due;
  };
  map<int, Link> links;
  int ids = 0;
  int64_t resets = 0;
  Ctl& c = *ctl();
  while (c.phase < 4) {
    usleep(1000);
    for (int fd; (fd = accept4(l, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;)
      setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, 4), links[fd].id = ++ids,
                                                         printf("O %d %ld\n", ids, now());
    bool reset = c.upstream_reset != resets;
    resets = c.upstream_reset;
    for (auto it = links.begin(); it != links.end();) {
      auto& [fd, k] = *it;
      char b[65536];
      int n = c.upstream_deaf ? (errno = EAGAIN, -1) : read(fd, b, sizeof b),
          e = n < 0 && errno != EAGAIN ? errno : 0;
      if (n > 0) k.in.append(b, n);
      size_t i = 0;
      for (; i + sizeof(Payment) <= k.in.size(); i += sizeof(Payment)) {
        auto p = at<Payment>(&k.in[i]);
        printf("P %lu %u %d %ld\n", p.uid, p.number, k.id, now());
        p.code = mix(p.uid ^ mix(p.number)) | 2;
        k.due.push_back({now() + c.upstream_us, p});
      }
      k.in.erase(0, i);
      for (; !k.due.empty() && k.due[0].first <= now(); k.due.pop_front())
        k.out.append((char*)&k.due[0].second, sizeof(Payment));
      if (!k.out.empty() && n && !e) {
        int w = write(fd, k.out.data(), k.out.size());
        if (w > 0)
          k.out.erase(0, w);
        else if (errno != EAGAIN)
          e = errno;
      }
      if (n && !e && !reset) {
        ++it;
        continue;
      }
      printf("E %d %s %ld\n", k.id, reset ? "own" : e ? strerrorname_np(e) : "EOF", now());
      linger g{reset, 0};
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
  int think0, think1, ask0, ask1, reply0, reply1, depth, life;
};  // Milliseconds, bytes, requests.
const Habit habits[] = {
    {"idle", 20000, 200000, 40, 200, 16, 200, 1, 0},
    {"chatty", 200, 4000, 40, 600, 16, 600, 1, 0},
    {"pay", 500, 5000, 40, 300, 16, 300, 1, 0},
    {"paypipe", 100, 2000, 40, 300, 16, 300, 8, 0},
    {"pipe", 20, 1000, 40, 3000, 16, 3000, 50, 0},
    {"upload", 200, 3000, 10000, 400000, 16, 100, 2, 0},
    {"download", 200, 3000, 40, 100, 10000, 600000, 2, 0},
    {"duplex", 100, 2000, 2000, 100000, 2000, 100000, 6, 0},
    {"slow", 500, 3000, 40, 3000, 3000, 60000, 3, 0},
    {"dribble", 500, 3000, 40, 60, 16, 200, 1, 0},
    {"cork", 500, 4000, 40, 3000, 16, 300, 1, 0},
    {"keepalive", 3000, 60000, 40, 200, 16, 200, 1, 0},
    {"nagle", 300, 4000, 40, 3000, 16, 3000, 2, 0},
    {"tinymss", 500, 4000, 40, 3000, 16, 3000, 1, 0},
    {"urgent", 500, 4000, 40, 600, 16, 600, 2, 0},
    {"churn", 100, 2000, 40, 2000, 16, 2000, 1, 3},
    {"oneshot", 100, 3000, 40, 20000, 16, 40000, 3, 2},
    {"redial", 100, 2000, 40, 600, 16, 600, 1, 3},
    {"abort", 100, 2000, 40, 5000, 16, 5000, 2, 4},
    {"closed", 100, 2000, 40, 600, 16, 30000, 1, 3},
    {"halved", 100, 2000, 40, 600, 16, 30000, 1, 3},
    {"mute", 1000, 8000, 40, 600, 16, 600, 1, 1},
    {"empty", 500, 4000, 40, 40, 16, 16, 1, 1},
    {"reclosed", 100, 2000, 40, 600, 16, 3000, 1, 2},
    {"powercut", 100, 2000, 40, 600, 16, 600, 1, 4},
    {"deaf", 2000, 15000, 40, 300, 100000, 400000, 2, 0},
    {"report", 500, 4000, 40, 200, 20000, 20000, 1, 0},
    {"statement", 500, 4000, 40, 200, 70000, 70000, 1, 0},
    {"batch", 500, 4000, 20000, 20000, 16, 200, 1, 0},
    {"busy", 10, 200, 150, 400, 60, 300, 8, 0},
    {"timed", 10, 200, 150, 400, 60, 300, 8, 0},
    {"bigask", 2000, 9000, 600000, 1048576, 16, 100, 3, 0},
};
struct Due {
  uint32_t number, crc, size, kind;
};
struct Term {
  const Habit* h;
  int index, fd = -1, dials = 0;
  bool open, shut, last, done = false;
  uint64_t uid, word;
  string out, head;
  deque<Due> due;
  uint32_t asked, answered, crc, end, next, got, life;
  int64_t since, ask_at = 0, read_at, write_at, wake = 0;
  bool is(const char* n) const { return !strcmp(h->name, n); }
};
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int terminals(int argc, char** argv) {
  int group = atoi(argv[0]), v6 = atoi(argv[1]), full = atoi(argv[3]), ep = epoll_create1(0);
  double pace = atof(argv[4]);
  seed = mix(atoll(argv[2]) * 100 + group);
  vector<Term> all;
  Ctl& c = *ctl();
  uint64_t uids = uint64_t(group) << 32;
  for (int i = 5; i < argc; i++)
    for (auto& h : habits)
      if (string(argv[i]).starts_with(h.name + "="s))
        for (int k = atoi(strchr(argv[i], '=') + 1); k--;) all.push_back({&h, (int)all.size()});
  priority_queue<pair<int64_t, int>, vector<pair<int64_t, int>>, greater<>> timers;
  auto wake = [&](Term& t, int64_t when) {
    if (!t.wake || when < t.wake) timers.push({t.wake = when, t.index});
  };
  auto think = [&](Term& t) { return int64_t(in(t.h->think0, t.h->think1) * 1000 / pace); };
  auto opt = [](Term& t, int level, int name, int v) { setsockopt(t.fd, level, name, &v, 4); };
  auto progress = [&](Term& t, const char* what) {
    int64_t n = now();
    if (t.since && n - t.since > 900000) printf("W %lu %s %ld %ld\n", t.uid, what, t.since, n);
    t.since = 0;
  };
  auto finish = [&](Term& t, const char* fate) {
    printf("E %lu %s %ld %u %u %ld %d %d\n", t.uid, fate, now(), t.asked, t.answered, t.since,
           t.open, t.shut);
    close(t.fd);
    t.fd = -1;
    t.done = c.phase >= 2;
    wake(t, t.ask_at = now() + (t.h->life ? think(t) / 4 : 1000000));
  };
  auto dial = [&](Term& t) {
    bool same = t.is("redial") || t.is("reclosed") || t.is("powercut");
    int addr = group << 8 | (1 + t.index % 200),
        port = 10000 + t.index / 200 * 500 + (same ? 0 : t.dials++ % 500);
    t.fd = socket(v6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    opt(t, SOL_SOCKET, SO_REUSEADDR, 1);
    opt(t, IPPROTO_IP, IP_FREEBIND, 1);
    if (!t.is("nagle")) opt(t, IPPROTO_TCP, TCP_NODELAY, 1);
    if (t.is("cork")) opt(t, IPPROTO_TCP, TCP_CORK, 1);
    if (t.is("timed")) opt(t, IPPROTO_TCP, TCP_USER_TIMEOUT, 30000);
    if (t.is("slow")) opt(t, SOL_SOCKET, SO_RCVBUF, 4096);
    if (t.is("tinymss")) opt(t, IPPROTO_TCP, TCP_MAXSEG, 216);
    if (t.is("keepalive"))
      opt(t, SOL_SOCKET, SO_KEEPALIVE, 1), opt(t, IPPROTO_TCP, TCP_KEEPIDLE, 2),
          opt(t, IPPROTO_TCP, TCP_KEEPINTVL, 1), opt(t, IPPROTO_TCP, TCP_KEEPCNT, 3);
    sockaddr_in a{AF_INET, htons(port), {htonl(0xC6130000 | addr)}},
        b{AF_INET, htons(7000), {htonl(0xC6120001)}};
    sockaddr_in6 a6{AF_INET6, htons(port)}, b6{AF_INET6, htons(7000)};
    inet_pton(AF_INET6, "fd42:1::", &a6.sin6_addr);
    a6.sin6_addr.s6_addr16[7] = htons(addr);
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
    t.out = t.head = "";
    t.due.clear();
    t.asked = t.answered = t.crc = t.end = t.got = 0;
    t.read_at = t.write_at = 0;
    t.next = in(t.h->ask0, t.h->ask1);
    t.life = t.h->life ? in(1, t.h->life) : -1;
    t.since = t0;
    if (t.is("empty")) t.life = 0;
    printf("O %lu %s %d %d %ld %u\n", t.uid, t.h->name, addr, port, t0, t.next);
    epoll_event e{EPOLLIN | EPOLLOUT | EPOLLET, {.u32 = (uint32_t)t.index}};
    epoll_ctl(ep, EPOLL_CTL_ADD, t.fd, &e);
  };
  auto ask = [&](Term& t) {
    uint32_t size = t.next, want = in(t.h->reply0, t.h->reply1), kind = PLAIN;
    t.next = in(t.h->ask0, t.h->ask1);
    if (full && (t.is("pay") || t.is("paypipe"))) kind = PAY;
    if (full && t.asked + 1 == t.life)
      kind = t.is("closed") || t.is("reclosed") ? CLOSE : t.is("halved") ? HALF : kind;
    string b(size + 8, 0);
    struct {
      uint32_t a, z;
      uint64_t r;
      Tag tag;
    } h{htonl(size), 0, htobe64(want), {t.uid, t.asked, kind, t.end += size, t.next}};
    memcpy(&b[0], &h, 40);
    for (uint64_t i = 40, base = mix(t.uid * 1000003 + t.asked), w; i < size; i += 8)
      memcpy(&b[i], &(w = base + i), 8);
    b.resize(size);
    t.crc = crc32(t.crc, (Bytef*)b.data(), size);
    t.due.push_back({t.asked++, t.crc, want, kind});
    t.out += b;
  };
  auto hear = [&](Term& t, const uint8_t* p, int n) {
    for (; n; p++, n--) {
      if (t.due.empty()) return false;
      Due& d = t.due[0];
      if (t.got < 16) {
        t.head += *p;
        if (t.got == 15) {
          if (ntohl(at<uint32_t>(&t.head[0])) != d.number ||
              ntohl(at<uint32_t>(&t.head[4])) != d.crc)
            return false;
          t.word = be64toh(at<uint64_t>(&t.head[8]));
          t.head = "";
          if (d.kind == PAY) {
            if (t.word > 1 && t.word != (mix(t.uid ^ mix(d.number)) | 2)) return false;
            printf("P %lu %u %d %ld\n", t.uid, d.number, (int)min<uint64_t>(t.word, 2), now());
          }
        }
      } else if (*p != uint8_t((t.word + (t.got - 16) / 8 * 0x9E3779B97F4A7C15) >> t.got % 8 * 8))
        return false;
      if (++t.got == d.size) t.got = 0, t.answered++, t.due.pop_front();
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
      t.ask_at = t.is("mute") || t.is("empty") ? n + think(t) : n;
    }
    bool server_ends =
        full && (t.is("closed") || t.is("halved") || t.is("reclosed")) && t.asked == t.life;
    static uint8_t b[1 << 16];
    bool slow = phase == 1 && t.is("slow");
    if (n < t.read_at && phase == 1)
      wake(t, t.read_at);
    else
      for (;;) {
        int r = read(t.fd, b, slow ? 4000 : sizeof b);
        if (r < 0 && errno == EAGAIN) break;
        if (r < 0) return finish(t, strerrorname_np(errno));
        if (!r) {
          bool ok = t.due.empty() && (t.shut || server_ends);
          if (ok) progress(t, "close");
          return finish(t, ok ? "closed" : "EOF");
        }
        if (!hear(t, b, r)) return finish(t, "WRONG");
        // Others count any byte as progress.
        if (!(t.is("report") || t.is("statement")) || !t.got) progress(t, "reply");
        if (slow) {
          wake(t, t.read_at = n + in(10, 300) * 1000);
          break;
        }
      }
    if (t.asked < t.life && !t.shut && (int)t.due.size() < t.h->depth &&
        (phase == 1 ? n >= t.ask_at : phase == 2 && !t.last)) {
      do ask(t);
      while (t.is("oneshot") && t.asked < t.life);
      t.ask_at = n + think(t);
      t.last = phase > 1;
      if (t.is("deaf") && t.due.size() == 1) wake(t, t.read_at = n + think(t));
    }
    if (t.ask_at > n && phase == 1) wake(t, t.ask_at);
    while (!t.out.empty()) {
      if (n < t.write_at) {
        wake(t, t.write_at);
        break;
      }
      size_t size = t.is("dribble") && phase == 1 ? in(1, 3)
                    : t.is("nagle")               ? in(1, 700)
                                                  : t.out.size();
      int w = send(t.fd, t.out.data(), min(size, t.out.size()),
                   t.is("urgent") && rnd() % 2 ? MSG_OOB : 0);
      if (w < 0 && errno == EAGAIN) break;
      if (w < 0) return finish(t, strerrorname_np(errno));
      t.out.erase(0, w);
      if (t.is("dribble") && phase == 1) t.write_at = n + in(5, 200) * 1000;
    }
    if (t.out.empty() && !t.shut && (t.asked == t.life || phase >= 3) &&
        !(full && t.asked == t.life && (t.is("closed") || t.is("halved") || t.is("reclosed")))) {
      if (phase == 1 && (t.is("abort") || (t.is("redial") && t.due.empty()))) {
        linger g{1, 0};
        setsockopt(t.fd, SOL_SOCKET, SO_LINGER, &g, sizeof g);
        return finish(t, "aborted");
      }
      if (phase == 1 && t.is("powercut") && t.due.empty()) {
        opt(t, IPPROTO_TCP, TCP_REPAIR, 1);
        return finish(t, "vanished");
      }  // No RST, and a new SYN from the same port.
      if (t.is("oneshot") || (t.due.empty() && (!t.is("empty") || n >= t.ask_at || phase > 1)))
        shutdown(t.fd, SHUT_WR), t.shut = true;
    }
    bool waits = (t.shut || !t.due.empty() || server_ends) && (n >= t.read_at || phase > 1) &&
                 (t.out.empty() || !t.is("dribble"));
    if (!waits)
      t.since = 0;
    else if (!t.since)
      t.since = n;
  };
  while (!c.phase) usleep(10000);
  for (auto& t : all) wake(t, t.ask_at = now() + in(0, 3000000));
  for (int64_t phase = 1, told = 1; c.phase < 4;) {
    if (phase != c.phase) {
      phase = c.phase;
      for (auto& t : all) wake(t, now() + in(0, 2000000));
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
    if (told < phase && all_of(
                            all.begin(), all.end(),
                            [&](Term& t) {
                              return t.fd < 0 || (phase == 2 && t.open && t.due.empty() &&
                                                  !t.shut && (t.last || t.asked == t.life));
                            }))
      told = phase, printf("D %ld\n", phase), fflush(stdout);
  }
  for (auto& t : all)
    if (t.fd >= 0)
      printf("E %lu HUNG %ld %u %u %ld %d %d\n", t.uid, now(), t.asked, t.answered, t.since, t.open,
             t.shut);
  return 0;
}
int main(int argc, char** argv) {
  rlimit l;
  getrlimit(RLIMIT_NOFILE, &l);
  l.rlim_cur = l.rlim_max;
  setrlimit(RLIMIT_NOFILE, &l);
  signal(SIGPIPE, SIG_IGN);
  seed = now();
  string m = argv[1];
  return m == "wire"       ? wire(argc - 2, argv + 2)
         : m == "trace"    ? trace(argv + 2)
         : m == "upstream" ? upstream()
                           : terminals(argc - 2, argv + 2);
}
