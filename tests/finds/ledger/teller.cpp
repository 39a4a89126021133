// teller DIRECTORY WORKERS TIMEOUT_MS: a small switch on handlers for the short scripts. Each
// message is a line.
//   terminal: pay ID, reverse ID, ping ID     switch: approved ID, declined ID, reversed ID, pong
//   ID terminal: offer ID, and then yes ID       switch: confirm ID, and then done ID or expired ID
//   switch: debit ID, reverse ID              issuer: debited ID
// Its back end is standard output, which gets a record of each committed event: WHAT ID TIME AGE
// PEER_CLOSED.
#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>
#include <holdfast/server.hpp>
using namespace holdfast;
using namespace std::chrono;
int main(int, char** argv) {
  const milliseconds timeout(atoi(argv[3]));
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  signal(SIGPIPE, SIG_IGN);
  auto tell = [](Connection* c, const std::string& line) {
    if (c && c->can_send()) c->send(line + "\n");
  };
  Handler h;
  h.on_message = [&](Connection& c, const Frame& frame) {
    const std::string line(frame.body), what = line.substr(0, line.find(' ')),
                                        id = line.substr(what.size() + 1);
    Server& server = c.server();
    c.append_record(
        line + " " +
        std::to_string(duration<double>(steady_clock::now().time_since_epoch()).count()) + " " +
        std::to_string(c.input_age().count() / 1e3) + (c.peer_closed() ? " 1\n" : " 0\n"));
    if (what == "pay" && getenv("WORK_US"))
      usleep(atoi(getenv("WORK_US")));  // As for checking a PIN.
    if (what == "offer") tell(&c, "confirm " + id), c.set_state(id), c.set_timer(timeout);
    if (what == "yes" && !c.state().empty())
      tell(&c, "done " + id), c.set_state(""), c.cancel_timer();
    if (what == "ping") tell(&c, "pong " + id);
    if (what == "pay")
      tell(server.upstream(), "debit " + id),
          server.table().put(id, std::to_string(c.id()), timeout);
    if (what == "reverse") tell(server.upstream(), line), tell(&c, "reversed " + id);
    if (what == "debited")
      if (auto terminal = server.table().take(id))
        tell(server.find(std::stoull(*terminal)), "approved " + id);
  };
  h.on_timer = [&](Connection& c) {
    tell(&c, "expired " + std::string(c.state())), c.set_state("");
  };
  h.on_due = [&](Server& server, const DueRow& row) {
    tell(server.find(std::stoull(row.value)), "declined " + row.key),
        tell(server.upstream(), "reverse " + row.key);
  };
  h.on_records = [](std::span<const Record> all) {
    std::string out;
    for (auto& r : all) out += r.bytes;
    return write(1, out.data(), out.size()) < 0 ? 0 : all.size();
  };
  return serve({.listen = Address::parse("198.18.0.1:7000"),
                .directory = argv[1],
                .upstreams = {Address::parse("198.18.0.2:5000")},
                .framing = Framing::delimiter("\n")},
               h, atoi(argv[2]));
}
