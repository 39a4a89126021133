// A payment switch for clearing.py, as steps or as a handler. It builds on 0.4.0 too.
// Usage: clearing steps|handler LISTEN UPSTREAM FOLDER WORKERS refuse|standby|take-over good|bad
//
// Files in FOLDER turn faults on: `stall` blocks the steps, `disk` the syncs, `away` the back end.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <holdfast/steps.hpp>
#include <sstream>
#include <thread>

using namespace holdfast;
using namespace std::chrono_literals;
using std::string;
using std::to_string;

string folder;
bool bad_release = false;

bool is_on(const char* fault) { return access((folder + "/" + fault).c_str(), F_OK) == 0; }

extern "C" int fdatasync(int fd) {
  while (is_on("disk")) usleep(5000);
  return syscall(SYS_fdatasync, fd);
}

void append(const char* file, const string& text) {
  const int fd = open((folder + "/" + file).c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  if (write(fd, text.data(), text.size()) < 0) abort();
  close(fd);
}

void die_if(bool marked, const string& what, bool hang = false) {
  if (!marked || !bad_release) return;
  append("deaths", what + "\n");
  while (hang) pause();
  *static_cast<volatile int*>(nullptr) = 0;
}

struct Message {
  explicit Message(std::string_view text) {
    std::istringstream(string(text)) >> verb >> call >> n >> mark >> connection;
  }
  string name() const { return to_string(call) + " " + to_string(n); }
  string verb;
  long call = 0, n = 0;
  char mark = '-';
  std::uint64_t connection = 0;
};

// Rows of every size, of which each call keeps its last five.
string history_key(long call, long n) { return "h/" + to_string(call) + "/" + to_string(n); }
string history(long call, long n) {
  const long mix = call * 7919 + n * 104729;
  return string(mix % 97 == 0 ? mix % 70000 : mix % 400, 'a' + mix % 26);
}

// `Tx` has a step's calls, and upstream().
void on_message(auto& tx, std::string_view text) {
  const Message m(text);
  if (m.verb == "DUMP") {
    string all;
    for (const char* prefix : {"a/", "p/", "holdfast/"}) {
      for (const Row& row : tx.rows(prefix))
        all += "ROW " + row.key + " " + row.value.substr(0, row.value.find('\n')) + "\n";
    }
    tx.send(tx.connection(), all + "END " + to_string(tx.rows("h/").size()) + "\n");
  } else if (m.verb == "OK") {
    die_if(m.mark == 'u', "answer " + m.name());
    if (const auto row = tx.take("p/" + m.name())) {
      tx.send(Message(*row).connection, "APPROVED " + m.name() + "\n");
    } else {
      tx.send(tx.connection(), "LATE " + m.name() + "\n");
    }
  } else {
    die_if(m.mark == 'c' || m.mark == 'h', "request " + m.name(), m.mark == 'h');
    if (m.mark == 'x' && bad_release) throw std::domain_error("as marked");
    const bool follows =
        m.n == Message(tx.state()).n &&
        (m.n < 5 || tx.take(history_key(m.call, m.n - 5)) == history(m.call, m.n - 5));
    if (!follows) tx.send(tx.connection(), "WRONG " + m.name() + "\n");
    tx.set_state("AT " + to_string(m.call) + " " + to_string(m.n + 1));
    tx.put(history_key(m.call, m.n), history(m.call, m.n));
    const string account = "a/" + to_string(m.call % 50);
    tx.put(account, to_string(std::stol(tx.get(account).value_or("0")) + 1));
    const string payment = "PAY " + m.name() + " " + m.mark;
    if (tx.upstream() != 0 && tx.send(tx.upstream(), payment + "\n")) {
      tx.put("p/" + m.name(), payment + " " + to_string(tx.connection()), 3000ms);
    } else {
      tx.send(tx.connection(), "DECLINED " + m.name() + "\n");
    }
  }
}

void on_due(auto& tx, std::string_view row) {
  const Message m(row);
  die_if(m.mark == 'd', "row " + m.name());
  if (tx.upstream() != 0) tx.send(tx.upstream(), "REVERSE " + m.name() + "\n");
  tx.send(m.connection, "TIMEOUT " + m.name() + "\n");
}

void die_in(const char* event, std::uint64_t connection) {
  die_if(bad_release && is_on(event), event + (" " + to_string(connection)));
}

void on_close(auto& tx) {
  die_in("closed", tx.connection());
  if (!tx.state().empty() && tx.upstream() != 0)
    tx.send(tx.upstream(), "CLOSED " + Message(tx.state()).name() + "\n");
}

struct StepTx : Step {
  Steps& steps;
  std::uint64_t upstream() const { return steps.upstream(); }
};

struct HandlerTx {
  Server& server;
  Connection* own;
  std::uint64_t connection() const { return own->id(); }
  std::uint64_t upstream() const { return server.upstream() ? server.upstream()->id() : 0; }
  std::string_view state() const { return own->state(); }
  void set_state(const string& state) { own->set_state(state); }
  bool send(std::uint64_t id, const string& text) {
    Connection* to = server.find(id);
    if (to && to->can_send()) to->send(text);
    return to && to->can_send();
  }
  void put(const string& key, const string& value, Table::Delay due = {}) {
    server.table().put(key, value, due);
  }
  auto get(const string& key) { return server.table().get(key); }
  auto take(const string& key) { return server.table().take(key); }
  auto rows(const string& prefix) { return server.table().rows(prefix); }
};

void log(std::string_view line) {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  dprintf(2, "%.3f %.*s\n", double(time / 1.0s), int(line.size()), line.data());
}

int run_steps(const ServerOptions& options, int threads) {
  Steps steps(options, {.on_log = [](std::string_view line) { log(line); }});
  static Steps* stoppable = &steps;
  signal(SIGTERM, [](int) { stoppable->stop(); });
  std::vector<std::jthread> pool;
  while (threads--)
    pool.emplace_back([&] {
      try {
        while (StepTx tx{steps.next(), steps}) {
          while (is_on("stall") && !steps.stopped()) usleep(5000);
          if (tx.kind() == Step::Kind::message) on_message(tx, tx.bytes());
          if (tx.kind() == Step::Kind::opened) die_in("opened", tx.connection());
          if (tx.kind() == Step::Kind::due) on_due(tx, tx.bytes());
          if (tx.kind() == Step::Kind::closed) on_close(tx);
          tx.commit();
        }
      } catch (const std::system_error& error) {
        log(error.what());
      }
    });
  return 0;
}

int main(int, char** argv) {
  folder = argv[4];
  bad_release = string(argv[7]) == "bad";
  ServerOptions options{.listen = Address::parse(argv[2]),
                        .directory = folder + "/store",
                        .upstreams = {Address::parse(argv[3])},
                        .framing = Framing::delimiter("\n")};
  if (string(argv[6]) == "standby") options.if_taken = IfTaken::stand_by;
  if (string(argv[6]) == "take-over") options.if_taken = IfTaken::take_over;
  if (is_on("key")) options.store_key = Key::read(folder + "/key");
  if (string(argv[1]) == "steps") return run_steps(options, atoi(argv[5]));
  Handler handler;
  handler.on_message = [](Connection& own, const Frame& frame) {
    HandlerTx tx{own.server(), &own};
    on_message(tx, frame.message);
    if (frame.message.starts_with("PAY")) own.append_record(frame.message);
  };
  handler.on_open = [](Connection& own) { die_in("opened", own.id()); };
  handler.on_resume = [](Connection& own) { die_in("resumed", own.id()); };
  handler.on_due = [](Server& server, const DueRow& row) {
    HandlerTx tx{server, nullptr};
    on_due(tx, row.value);
  };
  handler.on_close = [](Connection& own, std::error_code) {
    HandlerTx tx{own.server(), &own};
    on_close(tx);
  };
  handler.on_records = [](std::span<const Record> records) -> std::size_t {
    if (is_on("away")) return 0;
    string lines;
    for (const Record& each : records) {
      const Message m(each.bytes);
      die_if(m.mark == 'r', "record " + m.name());
      lines += to_string(each.store_id) + " " + to_string(each.number) + " " + m.name() + " " +
               to_string(each.damaged) + "\n";
    }
    append("books", "\n" + lines);
    return records.size();
  };
  handler.on_log = [](std::string_view line) { log(line); };
  return serve(options, handler, atoi(argv[5]));
}
