// A line protocol that reaches every feature of the server layer.
// Usage: holdfast-testbed ADDR:PORT DIR [UPSTREAM]. Records go to DIR.records, unless DIR.hold
// exists. FLAW in the environment makes it an unfit release, and TWO_WORKERS gives it two.
// MIRROR names a directory for the second copy.
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <map>
#include <set>
#include <stdexcept>
#include <string>
#include <thread>

#include "holdfast/server.hpp"

namespace {

using holdfast::Connection;
using Command = void (*)(Connection&, const std::string& argument);

constexpr std::string_view kTickOwed = "tick owed";
constexpr std::string_view kTickOnResume = "tick on resume";

std::set<std::uint64_t> resumed;

std::pair<std::string, std::string> split(std::string_view line) {
  const std::size_t space = std::min(line.find(' '), line.size());
  return {std::string(line.substr(0, space)),
          std::string(line.substr(std::min(space + 1, line.size())))};
}

void say(Connection& connection, std::string_view text) {
  connection.send(fmt::format("{}\n", text));
}

void tell(Connection& from, const std::string& argument) {
  const auto [id, text] = split(argument);
  if (Connection* to = from.server().find(std::stoull(id))) say(*to, text);
}

void count(Connection& connection, const std::string& /*argument*/) {
  connection.set_state(std::to_string(std::stoi(std::string(connection.state())) + 1));
  say(connection, connection.state());
}

void post(Connection& connection, const std::string& text) {
  std::jthread([&server = connection.server(), id = connection.id(), text] {
    server.post([&server, id, text] { say(*server.find(id), text); });
  });
}

// Does all that a callback can do to another session, and then throws.
void spoil(Connection& from, const std::string& id) {
  Connection& other = *from.server().find(std::stoull(id));
  say(other, "spoiled");
  other.set_state("100");
  other.set_timer({});
  other.append_record("spoiled");
  other.pause_input(true);
  other.close();
  other.abort();
  throw std::runtime_error("as asked");
}

// Aborts another session, says so, and has the server stop in the same turn.
void evict(Connection& from, const std::string& id) {
  from.server().find(std::stoull(id))->abort();
  say(from, "evicted");
  raise(SIGTERM);
}

void crash_process() {
  prctl(PR_SET_DUMPABLE, 0);
  std::abort();
}

void crash(Connection& /*connection*/, const std::string& /*argument*/) { crash_process(); }

// Takes as long as that file exists, and makes another to show that it has begun.
void linger(Connection& connection, const std::string& path) {
  std::ofstream(path + ".begun").close();
  while (std::filesystem::exists(path)) usleep(1000);
  say(connection, "done");
}

void fork_child(Connection& connection, const std::string& /*argument*/) {
  if (fork() == 0) {
    sleep(100);
    _exit(0);
  }
  say(connection, std::to_string(getpid()));
}

bool has_flaw(std::string_view name) {
  const char* const flaw = std::getenv("FLAW");
  return flaw != nullptr && flaw == name;
}

void throw_if_flawed(std::string_view callback) {
  if (has_flaw(callback)) throw std::runtime_error("a flaw of this release");
}

const std::map<std::string, Command> kCommands{
    {"echo", [](Connection& c, const std::string& text) { say(c, text); }},
    {"id", [](Connection& c, const std::string&) { say(c, std::to_string(c.id())); }},
    {"count", count},
    {"processor-time", [](Connection& c, const std::string&) { say(c, std::to_string(clock())); }},
    {"certificate",
     [](Connection& c, const std::string&) {
       const auto certificate = c.client_certificate();
       say(c, certificate ? certificate->subject + " " + certificate->fingerprint : "none");
     }},
    {"tell", tell},
    {"post", post},
    {"forward",
     [](Connection& c, const std::string& text) {
       say(*c.server().upstream(), fmt::format("tell {} {}", c.id(), text));
     }},
    {"timer", [](Connection& c,
                 const std::string& ms) { c.set_timer(std::chrono::milliseconds(std::stoi(ms))); }},
    {"cancel", [](Connection& c, const std::string&) { c.cancel_timer(); }},
    {"record", [](Connection& c, const std::string& text) { c.append_record(text); }},
    {"fill",
     [](Connection& c, const std::string& size) { say(c, std::string(std::stoul(size), 'x')); }},
    {"release",
     [](Connection& c, const std::string& path) {
       std::filesystem::remove(path);
       say(c, "released");
     }},
    {"stop",
     [](Connection& c, const std::string&) {
       c.server().stop();
       say(c, "stopping");
     }},
    {"row",
     [](Connection& c, const std::string& argument) {
       const auto [ms, action] = split(argument);
       c.server().table().put(std::to_string(c.id()), action,
                              std::chrono::milliseconds(std::stoi(ms)));
     }},
    {"undelivered",
     [](Connection& c, const std::string& prefix) {
       say(c, std::to_string(c.server().table().rows("holdfast/undelivered/" + prefix).size()));
     }},
    {"keep",
     [](Connection& c, const std::string& id) {
       c.server().table().put("holdfast/undelivered/" + id, "");
     }},
    {"settle",
     [](Connection& c, const std::string& id) {
       say(c, c.server().table().take("holdfast/undelivered/" + id) ? "taken" : "none");
     }},
    {"pause", [](Connection& c, const std::string&) { c.pause_input(true); }},
    {"unpause",
     [](Connection& c, const std::string& id) {
       c.server().find(std::stoull(id))->pause_input(false);
     }},
    {"half-close", [](Connection& c, const std::string&) { c.end_output(); }},
    {"close", [](Connection& c, const std::string&) { c.close(); }},
    {"abort", [](Connection& c, const std::string&) { c.abort(); }},
    {"throw", [](Connection&, const std::string&) { throw std::runtime_error("as asked"); }},
    {"spoil", spoil},
    {"evict", evict},
    {"crash", crash},
    {"die", [](Connection&, const std::string&) { raise(SIGKILL); }},
    {"linger", linger},
    {"work", [](Connection&, const std::string&) { usleep(2000); }},
    {"fork", fork_child},
    {"tick-on-resume", [](Connection& c, const std::string&) { c.set_state(kTickOnResume); }},
    {"pair", [](Connection& c, const std::string& id) { c.set_state("partner " + id); }},
};

std::size_t on_input(Connection& connection, std::string_view input) {
  throw_if_flawed("on_input");
  if (!connection.outbound()) throw_if_flawed("terminals");
  const std::size_t end = input.find('\n');
  if (end == std::string_view::npos) return 0;
  const auto [name, argument] = split(input.substr(0, end));
  if (name == "forward" && connection.server().upstream() == nullptr) {
    connection.pause_input(true);
    connection.set_timer(std::chrono::milliseconds(10));
    return 0;
  }
  kCommands.at(has_flaw("is mended") ? "count" : name)(connection, argument);
  return end + 1;
}

void on_open(Connection& connection) {
  throw_if_flawed("on_open");
  if (connection.outbound() && has_flaw("dies on connecting")) {
    kill(getppid(), SIGSTOP);  // So that no second worker starts.
    raise(SIGKILL);
  }
  if (has_flaw("is impatient")) connection.set_timer(std::chrono::milliseconds(100));
  connection.set_state("0");
}

void tick(Connection& connection) {
  if (connection.room() == 0) {
    connection.set_state(kTickOwed);
  } else {
    say(connection, "tick");
  }
}

void on_resume(Connection& connection) {
  throw_if_flawed("on_resume");
  resumed.insert(connection.id());
  if (connection.state() == kTickOnResume && connection.can_send()) return tick(connection);
  const auto [word, id] = split(connection.state());
  if (word != "partner") return;
  const bool found = connection.server().find(std::stoull(id)) != nullptr;
  say(connection, found && connection.server().upstream() != nullptr ? "all here" : "missing");
}

void on_timer(Connection& connection) {
  if (has_flaw("records its timers")) connection.append_record("timer");
  if (has_flaw("crashes on timers")) crash(connection, "");
  if (connection.input().starts_with("forward")) {
    connection.pause_input(false);
  } else {
    tick(connection);
  }
}

void on_drain(Connection& connection) {
  if (connection.state() != kTickOwed) return;
  connection.set_state("0");
  say(connection, "tick");
}

void on_end(Connection& connection) {
  if (connection.can_send()) say(connection, fmt::format("bye {}", connection.input()));
  connection.close();
}

// The row's key is a session's id.
void on_due(holdfast::Server& server, const holdfast::DueRow& row) {
  Connection* const connection = server.find(std::stoull(row.key));
  if (connection == nullptr) return;
  if (row.value == "crash") crash(*connection, "");
  if (row.value == "throw") throw 1;  // NOLINT(hicpp-exception-baseclass): that is the test.
  say(*connection, "due");
}

void on_close(Connection& connection, std::error_code reason) {
  if (connection.input().starts_with("forward")) {
    connection.append_record(fmt::format("unsent: {}", connection.input().size()));
  }
  if (connection.state() == kTickOnResume && resumed.contains(connection.id())) {
    connection.append_record("it was resumed");
  }
  connection.append_record("closed: " + reason.message());
}

}  // namespace

int main(int argc, char** argv) {
  const std::string directory = argv[2];
  holdfast::ServerOptions options{.listen = holdfast::Address::parse(argv[1]),
                                  .directory = directory,
                                  .max_input = 1 << 20,
                                  .max_record_backlog = 1 << 20};
  if (argc > 3) options.upstreams = {holdfast::Address::parse(argv[3])};
  if (has_flaw("has little memory")) options.max_memory = 1 << 20;
  if (const char* mirror = std::getenv("MIRROR")) options.mirror = mirror;
  options.plain = has_flaw("plain");
  options.socket_options = {{IPPROTO_IP, IP_TOS, 0xb8}};
  holdfast::Server* the_server = nullptr;
  if (has_flaw("notes its records")) options.max_record_backlog = 1 << 30;
  holdfast::Handler handler{
      .on_input = on_input,
      .on_open = on_open,
      .on_resume = on_resume,
      .on_drain = on_drain,
      .on_timer = on_timer,
      .on_end = on_end,
      .on_close = has_flaw("has no on_close") ? nullptr : on_close,
      .on_due = on_due,
      .on_records = [&](std::span<const holdfast::Record> records) -> std::size_t {
        throw_if_flawed("on_records");
        if (std::filesystem::exists(directory + ".hold")) return 0;
        if (has_flaw("crashes on records")) crash_process();
        if (has_flaw("notes its records"))
          the_server->table().put("last", std::to_string(records.back().number));
        std::ofstream out(directory + ".records", std::ios::app);
        for (const auto& record : records)
          out << record.number << ' ' << (record.damaged && !record.bytes.empty() ? "doubted " : "")
              << record.bytes << '\n'
              << std::flush;
        return records.size();
      },
      .on_start = [&](holdfast::Server& server) { the_server = &server; },
  };
  if (has_flaw("on_message")) {
    options.framing = holdfast::Framing::delimiter("\n");
    handler.on_input = nullptr;
    handler.on_message = [](Connection&, const holdfast::Frame&) { throw_if_flawed("on_message"); };
  }
  return holdfast::serve(options, handler, std::getenv("TWO_WORKERS") != nullptr ? 2 : 1);
}
