// One payment switch, on handlers with several workers or (--steps THREADS) on steps. Every event
// leaves an entry for the back end in the same transaction: a record with handlers, a due row with
// steps. So the books are the history of what was committed.
#include <signal.h>
#include <stdio.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <holdfast/steps.hpp>
#include <mutex>
#include <thread>
#include "shared.h"
using namespace holdfast;
using sv = std::string_view;
using ms = std::chrono::milliseconds;
struct Entry {
  Mark mark;
  char what;
  uint8_t code, sent, peer_closed;
  uint32_t number, size, age;
  uint64_t store, session, uid, nonce, link, step;
  int64_t at;
  uint32_t account, balance;
  bool may_overtake, overtaken;
};
#ifdef RELEASE_0_4_0  // It has no ages, order or mirror. Its entries say so by an age of all ones.
#define SINCE_0_5_0(now, before) before
#else
#define SINCE_0_5_0(now, before) now
#endif
#define MARK(mark) SINCE_0_5_0(mark, false)
struct State {
  uint32_t count, chain;
  uint64_t uid;
  Head later;
  uint32_t done;
};
struct Open {
  uint64_t session;
  Head head;
};
struct Owed {
  uint32_t answers, ended;
};
std::string bug =
    getenv("LEDGER_BUG") ?: "";  // Deliberate mistakes, which show that the checker can fail.
int work_us = 0, roll_ppm = 0;
uint64_t chance() {
  uint64_t n;
  getrandom(&n, 8, 0);
  return n >> 1;
}
std::string key(char c, uint64_t n) { return c + std::to_string(n); }
void log_line(sv l) {
  dprintf(2, "%.3f [%d] %.*s\n", now() / 1e6, getpid(), (int)l.size(), l.data());
}
std::string line(uint64_t name, uint64_t number, bool damaged, sv bytes) {
  Entry e = as<Entry>(bytes);
  char b[420];
  if (bytes.size() < sizeof e || (bytes.size() > sizeof e && !sound(bytes.substr(sizeof e))))
    e.what = 'X';
  return {b,
          (size_t)sprintf(
              b, "%c %lu %lu %ld %d %u %d %d %d %u %u %u %lu %lu %lu %lu %lu %lu %ld %u %u %d %d\n",
              e.what, name, number, now(), damaged, e.mark.rid, e.code, e.sent, e.peer_closed,
              e.number, e.size, e.age, e.store, e.session, e.uid, e.nonce, e.link, e.step, e.at,
              e.account, e.balance, e.may_overtake, e.overtaken)};
}
void to_back_end(sv lines) {
  static int books = open((getenv("LEDGER_BOOKS") + std::to_string(getpid())).c_str(),
                          O_WRONLY | O_APPEND | O_CREAT, 0600);
  if (write(books, lines.data(), lines.size()) != (ssize_t)lines.size())
    log_line("HARNESS: the books are full"), _exit(9);
}

// The rules of the switch. Tx is one event of either interface.
template <class Tx>
void answer(Tx& tx, uint64_t session, Head h, Code code, Entry& e) {
  h.mark = mark(h.mark.rid, OF_REPLY);
  e.code = h.code = code;
  e.nonce = h.nonce = chance();
  e.size = h.want;
  e.session = session;
  e.uid = h.uid;
  if (bug == "other_reply" && h.mark.rid % 500 == 0) h.nonce++;
  e.sent = tx.send(session, message(h, h.want));
}
template <class Tx>
uint64_t tell_issuer(Tx& tx, Type type, uint32_t rid) {
  uint64_t link = tx.upstream(rid);
  return link && tx.send(link, message({.type = type,
                                        .mark = mark(rid, type == DEBIT ? OF_DEBIT : OF_OTHER),
                                        .nonce = rid},
                                       kSmallest + rid % 200))
             ? link
             : 0;
}
template <class Tx>
void undo(Tx& tx, uint32_t rid, Entry& e) {
  e.link = tell_issuer(tx, UNDO, rid);
  tx.rows().put(key('u', rid), "", ms(ctl()->timeout_ms));
}
template <class Tx>
void owe(Tx& tx, uint64_t session, int more, bool ended = false) {
  Owed o = as<Owed>(tx.rows().take(key('c', session)).value_or(""));
  o.answers += more;
  o.ended |= ended;
  if (o.answers)
    tx.rows().put(key('c', session), raw(o));
  else if (o.ended)
    tx.close(session);
}
template <class Tx>
void from_terminal(Tx& tx, uint64_t session, State s, sv m, Entry e) {
  Head h = as<Head>(m);
  uint32_t rid = h.mark.rid;
  e.session = session;
  if (!sound(m)) return e.what = 'X', e.uid = s.uid, tx.book(e), tx.abort(session);
  if (work_us && chance() % 50 == 0) usleep(chance() % work_us);
  e.mark = h.mark;
  e.what = 'Q';
  e.uid = s.uid = h.uid;
  e.number = h.number = s.count++;
  h.chain = s.chain = chained(s.chain, h);
  if (h.type == PAY && rid % 4 == 0) {
    e.account = 1 + rid / 4 % 16;
    e.balance = as<uint32_t>(tx.rows().get(key('a', e.account)).value_or("")) + 1;
    tx.rows().put(key('a', e.account), raw(e.balance));
  }
  if (h.type == PAY && (e.link = tell_issuer(tx, DEBIT, rid))) {
    if (bug == "pay_twice" && rid % 100 == 0) tell_issuer(tx, DEBIT, rid);
    tx.rows().put(key('p', rid), raw(Open{session, h}),
                  ms(ctl()->timeout_ms / (bug == "early_timer" ? 2 : 1)));
    owe(tx, session, 1);
  } else if (h.type == PAY)
    answer(tx, session, h, NO_ISSUER, e);
  else if (h.type == TICK)
    s.later = h, tx.timer(session, h);
  else if (h.type == STREAM && tx.streams)
    s.later = h, s.later.mark = mark(rid, OF_REPLY), e.nonce = s.later.nonce = chance(), s.done = 0,
    e.sent = 1, e.size = h.want, tx.more(s);
  else if (h.type != NOTE)
    answer(tx, session, h, DONE, e);
  if (h.type == OFFER) h.ref = ctl()->timeout_ms, s.later = h, tx.timer(session, h);
  if (h.type == CONFIRM) tx.cancel(s.later);
  if (h.type == REVERSE) undo(tx, h.ref, e);
  tx.set_state(raw(s));
  if (!(bug == "no_record" && rid % 500 == 0))
    tx.book(e, h.type == NOTE || m.size() > 5000 ? m : "");
  if (h.type == CLOSE) tx.close(session);
  if (h.type == HALF) tx.end_output(session);
}
template <class Tx>
void from_issuer(Tx& tx, uint64_t link, sv m, Entry e) {
  Head h = as<Head>(m);
  e.mark = mark(h.mark.rid, OF_OTHER);
  e.link = link;
  e.number = h.number;
  if (!sound(m))
    e.what = 'X';
  else if (h.type == UNDO)
    e.what = 'U', tx.rows().take(key('u', h.mark.rid));
  else if (auto row = tx.rows().take(key('p', h.mark.rid))) {
    Open o = as<Open>(*row);
    e.what = 'A';
    answer(tx, o.session, o.head, APPROVED, e);
    owe(tx, o.session, -1);
  } else
    e.what = 'L';
  tx.book(e);
}
template <class Tx>
void due(Tx& tx, sv name, sv value, bool doubtful, bool may_overtake) {
  uint32_t rid = atoll(std::string(name.substr(1)).c_str());
  Open o = as<Open>(value);
  Entry e{.mark = mark(rid, OF_OTHER), .peer_closed = doubtful, .may_overtake = may_overtake};
  if (name[0] == 'p')
    e.what = 'T', answer(tx, o.session, o.head, TIMED_OUT, e), owe(tx, o.session, -1),
    undo(tx, rid, e);
  if (name[0] == 'u') e.what = 'R', undo(tx, rid, e);
  if (name[0] == 't')
    o.head.type == OFFER ? void(e.what = 'Z')
                         : (e.what = 'K', answer(tx, o.session, o.head, DONE, e));
  tx.book(e);
}
// An entry that travels as a row. Its key has a name that was drawn when it was put.
template <class Rows>
void deliver(Rows& rows, sv name, sv value) {
  if (ctl()->back_end_down)
    rows.put(name, value, ms(2000));
  else
    to_back_end(line(0, atoll(std::string(name.substr(1)).c_str()), false, value));
}
template <class Rows>
uint64_t store_of(Rows& rows) {
  uint64_t id = as<uint64_t>(rows.get("id").value_or(""));
  if (!id) rows.put("id", raw(id = chance()));
  return id;
}
std::string sign_on(uint64_t link) {
  return message({.type = SIGN_ON, .mark = mark(0, OF_OTHER), .uid = link}, kSmallest);
}
uint32_t reason(std::error_code e) {
  return e == Errc::finished ? 0 : e.category() == error_category() ? e.value() : 1000 + e.value();
}
size_t links = 1;

struct Callback {
  Server& server;
  Connection* own;
  static constexpr bool streams = true;
  Table& rows() { return server.table(); }
  uint64_t upstream(uint32_t rid) {
    Connection* c = server.upstream(rid % links);
    return c ? c->id() : 0;
  }
  bool send(uint64_t id, sv b) {
    Connection* c = server.find(id);
    return c && c->can_send() && (c->send(b), true);
  }
  void close(uint64_t id) {
    if (Connection* c = server.find(id)) c->close();
  }
  void abort(uint64_t) { own->abort(); }
  void end_output(uint64_t) { own->end_output(); }
  void set_state(sv s) { own->set_state(s); }
  void timer(uint64_t, const Head& h) { own->set_timer(ms(h.ref)); }
  void cancel(const Head&) { own->cancel_timer(); }
  void more(State& s) {
    if (s.later.type != STREAM || s.done == s.later.want || !own->can_send()) return;
    std::string all = message(s.later, s.later.want);
    while (s.done < all.size() && own->room()) {
      sv part = sv(all).substr(s.done, 16384);
      own->send(part);
      s.done += part.size();
    }
  }
  void book(Entry e, sv more = {}) {
    e.at = now();
    e.store = store_of(rows());
    std::string b = std::string(raw(e)) += more;
    if (own)
      own->append_record(b);
    else
      rows().put(key('r', chance()), b, ms(0));
  }
};
struct InStep {
  Steps& steps;
  Step& step;
  static constexpr bool streams = false;
  Step& rows() { return step; }
  uint64_t upstream(uint32_t rid) { return steps.upstream(rid % links); }
  bool send(uint64_t id, sv b) { return step.send(id, b); }
  void close(uint64_t id) { step.close(id); }
  void abort(uint64_t id) { step.abort(id); }
  void end_output(uint64_t id) { step.end_output(id); }
  void set_state(sv s) { step.set_state(s); }
  void timer(uint64_t session, const Head& h) {
    step.put(key('t', h.mark.rid), raw(Open{session, h}), ms(h.ref));
  }
  void cancel(const Head& h) { step.take(key('t', h.mark.rid)); }
  void more(State&) {}
  void book(Entry e, sv = {}) {
    e.at = now();
    e.store = store_of(step);
    e.step = step.number();
    step.put(key('r', chance()), raw(e), ms(0));
  }
};

int with_handlers(const ServerOptions& o, unsigned workers, bool whole) {
  Handler h;
  auto take = [](Connection& c, sv m) {
    Callback tx{c.server(), &c};
    Entry e{.peer_closed = SINCE_0_5_0(c.peer_closed(), false),
            .age = SINCE_0_5_0((uint32_t)c.input_age().count(), ~0u),
            .may_overtake = MARK(c.may_overtake()),
            .overtaken = MARK(c.overtaken())};
    c.outbound() ? from_issuer(tx, c.id(), m, e)
                 : from_terminal(tx, c.id(), as<State>(c.state()), m, e);
  };
  if (whole)
    h.on_message = [=](Connection& c, const Frame& f) { take(c, f.message); };
  else
    h.on_input = [=](Connection& c, sv in) -> size_t {
      size_t n = in.size() < 4 ? ~0ul : std::max(4u, be32toh(as<uint32_t>(in)));
      return n > in.size() ? 0 : (take(c, in.substr(0, n)), n);
    };
  h.on_open = [](Connection& c) {
    if (c.outbound() && c.can_send()) c.send(sign_on(c.id()));
    Callback{c.server(), &c}.book(
        {.what = 'O', .code = c.outbound(), .number = c.peer().port, .session = c.id()});
  };
  h.on_end = [](Connection& c) {
    Callback tx{c.server(), &c};
    tx.book({.what = 'E', .session = c.id()});
    owe(tx, c.id(), 0, true);
  };
  h.on_close = [](Connection& c, std::error_code e) {
    Callback{c.server(), &c}.book({.what = 'C',
                                   .code = c.outbound(),
                                   .number = reason(e),
                                   .size = (uint32_t)c.input().size(),
                                   .session = c.id(),
                                   .uid = as<State>(c.state()).uid});
  };
  h.on_drain = [](Connection& c) {
    if (c.outbound()) return;
    State s = as<State>(c.state());
    Callback{c.server(), &c}.more(s);
    c.set_state(raw(s));
  };
  h.on_timer = [](Connection& c) {
    Callback tx{c.server(), &c};
    Head h = as<State>(c.state()).later;
    Entry e{.mark = mark(h.mark.rid, OF_OTHER),
            .what = h.type == OFFER ? 'Z' : 'K',
            .may_overtake = MARK(c.may_overtake())};
    if (h.type != OFFER) answer(tx, c.id(), h, DONE, e);
    tx.book(e);
  };
  h.on_due = [](Server& s, const DueRow& r) {
    Callback tx{s, nullptr};
    r.key[0] == 'r' ? deliver(s.table(), r.key, r.value)
                    : due(tx, r.key, r.value, r.stale || SINCE_0_5_0(r.may_repeat, false),
                          MARK(r.may_overtake));
  };
  h.on_records = [](std::span<const Record> all) -> size_t {
    if (ctl()->back_end_down) return 0;
    std::string out;
    size_t n = 0, bytes = 0;
    for (; n < all.size() && bytes < 4 << 20; bytes += all[n++].bytes.size())
      out += line(all[n].store_id, all[n].number, all[n].damaged, all[n].bytes);
    return to_back_end(out), n;
  };
  h.on_start = [](Server& s) {
    for (auto& r : s.table().rows("holdfast/")) log_line("UNDELIVERED " + r.key);
    log_line("STARTED");
  };
  h.on_log = log_line;
  return serve(o, h, workers);
}

// NOLINTNEXTLINE(readability-function-size): one program's whole loop.
int with_steps(const ServerOptions& o, int threads) try {
  Steps steps(o, {.half_close = true, .on_log = log_line});
  static Steps* running;
  running = &steps;
  static int status;
  signal(SIGTERM, [](int) { running->stop(); });
  log_line("STARTED");
  std::once_flag listed;
  auto work = [&] {
    try {
      while (Step step = steps.next()) {
        InStep tx{steps, step};
        uint64_t id = step.connection();
        bool out = id && step.upstream();
        std::call_once(listed, [&] {
          for (auto& r : step.rows("holdfast/")) log_line("UNDELIVERED " + r.key);
        });
        Entry e{.peer_closed = SINCE_0_5_0(id && step.peer_closed(), false),
                .age = SINCE_0_5_0((uint32_t)step.age().count(), ~0u),
                .may_overtake = MARK(step.may_overtake()),
                .overtaken = MARK(step.overtaken())};
        switch (step.kind()) {
          case Step::Kind::opened:
            tx.book({.what = 'O',
                     .code = out,
                     .sent = out && step.send(id, sign_on(id)),
                     .number = steps.peer(id).value_or(Address{}).port,
                     .session = id});
            break;
          case Step::Kind::message:
            if (!out && step.sequence() != as<State>(step.state()).count + 1)
              tx.book({.what = 'X', .code = 1, .session = id});
            out ? from_issuer(tx, id, step.bytes(), e)
                : from_terminal(tx, id, as<State>(step.state()), step.bytes(), e);
            break;
          case Step::Kind::ended:
            tx.book({.what = 'E', .session = id});
            owe(tx, id, 0, true);
            break;
          case Step::Kind::closed:
            for (auto& m : step.unacknowledged())
              tx.book({.mark = mark(as<Head>(m).mark.rid, OF_OTHER),
                       .what = sound(m) ? 'N' : 'X',
                       .code = as<Head>(m).type,
                       .size = (uint32_t)m.size(),
                       .session = id});
            tx.book({.what = 'C',
                     .code = out,
                     .number = reason(step.reason()),
                     .size = (uint32_t)step.bytes().size(),
                     .session = id,
                     .uid = as<State>(step.state()).uid});
            break;
          case Step::Kind::due:
            step.key()[0] == 'r'
                ? deliver(step, std::string(step.key()), std::string(step.bytes()))
                : due(tx, std::string(step.key()), std::string(step.bytes()),
                      step.stale() || SINCE_0_5_0(step.may_repeat(), false), e.may_overtake);
            break;
          default:
            break;
        }
        // NOLINTNEXTLINE(clang-diagnostic-sign-compare): neither is negative.
        if (roll_ppm && chance() % 1000000 < roll_ppm)
          step.roll_back();
        else
          step.commit();
      }
    } catch (const std::exception& error) {
      if (!steps.stopped()) status = 1;
      log_line(std::string("a thread ends: ") + error.what());
      steps.stop();
    }
  };
  {
    std::vector<std::jthread> pool;
    while (threads--) pool.emplace_back(work);
  }
  signal(SIGTERM, SIG_IGN);
  // NOLINTNEXTLINE(clang-analyzer-core.StackAddressEscape): the process ends here.
  return status;
} catch (const std::exception& error) {
  log_line(std::string("FAILED: ") + error.what());
  return 1;
}

int main(int argc, char** argv) {
  ServerOptions o;
  int workers = 1, threads = 0;
  bool whole = true;
  for (int i = 1; i < argc; i++) {
    sv a = argv[i];
    if (a == "--dir")
      o.directory = argv[++i];
    else if (a == "--mirror")
      SINCE_0_5_0(o.mirror = argv[++i], ++i);
    else if (a == "--workers")
      workers = atoi(argv[++i]);
    else if (a == "--steps")
      threads = atoi(argv[++i]);
    else if (a == "--links")
      links = atoi(argv[++i]);
    else if (a == "--work-us")
      work_us = atoi(argv[++i]);
    else if (a == "--roll-ppm")
      roll_ppm = atoi(argv[++i]);
    else if (a == "--backlog")
      o.max_record_backlog = atoll(argv[++i]);
    else if (a == "--key")
      o.store_key = Key::read(argv[++i]);
    else if (a == "--standby")
      o.if_taken = IfTaken::stand_by;
    else if (a == "--take-over")
      o.if_taken = IfTaken::take_over;
    else if (a == "--on-input")
      whole = false;
    else if (a == "--plain")
      o.plain = true;
    else
      return 2;
  }
  o.listen = Address::parse("[::]:7000");
  o.upstreams.assign(links, Address::parse("198.19.0.1:5000"));
  if (whole || threads) o.framing = Framing::length({.inclusive = true});
  rlimit l;
  getrlimit(RLIMIT_NOFILE, &l);
  l.rlim_cur = l.rlim_max;
  setrlimit(RLIMIT_NOFILE, &l);
  signal(SIGPIPE, SIG_IGN);
  ctl();
  return threads ? with_steps(o, threads) : with_handlers(o, workers, whole);
}
