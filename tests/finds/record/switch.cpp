// A Handler application with holdfast-gateway's protocol and options, plus payments to an upstream,
// closes of its own and a back end.
#include <endian.h>
#include <signal.h>
#include <string.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>
#include <zlib.h>
#include <holdfast/server.hpp>
#include "shared.h"
using namespace holdfast;
using sv = std::string_view;
template <class T>
sv raw(const T& v) {
  return {(const char*)&v, sizeof v};
}
template <class T>
T get(sv b) {
  T v{};
  b.copy((char*)&v, sizeof v);
  return v;
}
struct State {
  uint32_t count, crc;
  uint64_t word, left, uid;
  uint32_t paying, then;
};
void more(Connection& c, State& s) {
  uint64_t w[2048];
  while (s.left && c.room()) {
    size_t n = std::min<uint64_t>(s.left, sizeof w);
    for (size_t i = 0; i < (n + 7) / 8; i++, s.word += 0x9E3779B97F4A7C15) w[i] = s.word;
    c.send({(char*)w, n});
    s.left -= n;
  }
  if (!s.left && s.then == CLOSE) c.close();
  if (!s.left && s.then == HALF) c.end_output();
  c.set_state(raw(s));
}
void reply(Connection& c, State& s, uint64_t nonce) {
  struct {
    uint32_t n, crc;
    uint64_t nonce;
  } h{htobe32(s.count - 1), htobe32(s.crc), htobe64(s.word = nonce)};
  s.paying = 0;
  c.send(raw(h));
  more(c, s);
}
void note(Connection& c, Entry e, uint32_t why) {
  c.append_record(raw(Booked{.session = c.id(),
                             .uid = get<State>(c.state()).uid,
                             .entry = e,
                             .request = why,
                             .end = c.outbound()}));
}
// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int main(int argc, char** argv) {
  ServerOptions o;
  unsigned workers = 1;
  bool bad = getenv("RECORD_BAD"), rows = false;
  for (int i = 1; i < argc; i++) {
    sv a = argv[i];
    if (a == "--listen") o.listen = Address::parse(argv[++i]);
    if (a == "--dir") o.directory = argv[++i];
    if (a == "--workers") workers = atoi(argv[++i]);
    if (a == "--store-key") o.store_key = Key::read(argv[++i]);
    if (a == "--standby") o.if_taken = IfTaken::stand_by;
    if (a == "--take-over") o.if_taken = IfTaken::take_over;
    if (a == "--rows") rows = true;  // Due rows in place of timers.
    if (a == "--plain") o.plain = true;
  }
  o.upstreams = {Address::parse("198.19.0.1:5000")};
  rlimit l;
  getrlimit(RLIMIT_NOFILE, &l);
  l.rlim_cur = l.rlim_max;
  setrlimit(RLIMIT_NOFILE, &l);
  signal(SIGPIPE, SIG_IGN);
  int books = open(getenv("RECORD_BOOKS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
  Handler h;
  h.on_input = [&](Connection& c, sv in) -> size_t {
    if (c.outbound()) {
      if (in.size() < sizeof(Payment)) return 0;
      auto p = get<Payment>(in);
      if (Connection* t = c.server().find(p.session)) {
        auto s = get<State>(t->state());
        if (s.paying && s.count - 1 == p.number) {
          t->cancel_timer();
          c.server().table().take(raw(p.session));
          reply(*t, s, p.code);
          t->pause_input(false);
        }
      }
      return sizeof p;
    }
    if (bad) throw std::runtime_error("a bad release");
    auto s = get<State>(c.state());
    if (s.paying) return c.pause_input(true), 0;
    if (in.size() < 16) return 0;
    uint32_t size = be32toh(get<uint32_t>(in));
    if (size < 40 || size > 1 << 20 || get<uint32_t>(in.substr(4)))
      return c.append_record(raw(Booked{.session = c.id(), .uid = s.uid, .entry = BAD})), c.abort(),
             0;
    if (in.size() < size) return 0;
    auto tag = get<Tag>(in.substr(16));
    c.append_record(in.substr(0, size));
    s.crc = crc32(s.crc, (const Bytef*)in.data(), size);
    s.count++;
    s.uid = tag.uid;
    s.then = tag.kind;
    s.left = be64toh(get<uint64_t>(in.substr(8))) - 16;
    uint64_t nonce;
    getrandom(&nonce, 8, 0);
    Connection* up = c.server().upstream();
    if (tag.kind != PAY)
      reply(c, s, nonce);
    else if (!up)
      reply(c, s, 0);  // Declined.
    else {
      up->send(raw(Payment{c.id(), tag.uid, tag.number}));
      s.paying = 1;
      c.set_state(raw(s));
      rows ? c.server().table().put(raw(c.id()), "", std::chrono::seconds(6))
           : c.set_timer(std::chrono::seconds(6));
    }
    return size;
  };
  h.on_timer = [](Connection& c) {
    auto s = get<State>(c.state());
    if (s.paying) reply(c, s, 1), c.pause_input(false);
  };  // Unanswered.
  h.on_due = [&](Server& server, const DueRow& row) {
    if (Connection* c = server.find(get<uint64_t>(row.key))) h.on_timer(*c);
  };
  h.on_drain = [](Connection& c) {
    auto s = get<State>(c.state());
    if (s.left && !s.paying) more(c, s);
  };
  h.on_open = [](Connection& c) { note(c, OPENED, c.peer().port); };
  h.on_close = [](Connection& c, std::error_code e) {
    note(c, CLOSED, e == Errc::finished ? 0 : e.value());
  };
  h.on_records = [&](std::span<const Record> rs) -> size_t {
    if (ctl()->back_end_down) return 0;
    std::vector<Booked> out;
    for (auto& r : rs) {
      Booked b{.entry = BAD};
      if (r.bytes.size() >= 40 && be32toh(get<uint32_t>(r.bytes)) == r.bytes.size() &&
          !get<uint32_t>(r.bytes.substr(4))) {
        auto t = get<Tag>(r.bytes.substr(16));
        bool ok = true;
        for (size_t i = 40; i + 8 <= r.bytes.size(); i += 8)
          ok &= get<uint64_t>(r.bytes.substr(i)) == mix(t.uid * 1000003 + t.number) + i;
        b = {.uid = t.uid,
             .entry = ok ? REQUEST : BAD,
             .request = t.number,
             .end = t.end,
             .next = t.next};
      } else if (r.bytes.size() == sizeof b)
        b = get<Booked>(r.bytes);
      b.store = r.store_id;
      b.number = r.number;
      b.session = r.session;
      b.damaged = r.damaged;
      b.time = now();
      out.push_back(b);
    }
    return write(books, out.data(), out.size() * sizeof out[0]) / sizeof out[0];
  };
  h.on_log = [](sv l) {
    dprintf(2, "%.3f [%d] %.*s\n", now() / 1e6, getpid(), (int)l.size(), l.data());
  };
  return serve(o, h, workers);
}
