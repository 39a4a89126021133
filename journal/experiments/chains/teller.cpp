// A switch, by handler or by steps, that logs when it handles each request and each time-out.
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>

#include <holdfast/steps.hpp>
#include <iostream>
#include <map>
#include <thread>

using namespace holdfast;
using namespace std::chrono_literals;
using std::string, std::to_string;

std::map<string, string> given;
Steps* running;

void note(const string& text) {
  static const int books = open(given["books"].c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
  const string line = to_string(now.count()) + " " + to_string(getpid()) + " " + text + "\n";
  write(books, line.data(), line.size());
}

void wait_while_stalled() {
  while (access((given["books"] + "." + to_string(getpid())).c_str(), F_OK) == 0) usleep(5000);
}

#ifdef OLD
#define FACTS(age, closed) string(" -1 0")
#else
#define FACTS(age, closed) " " + to_string((age).count()) + " " + to_string(closed)
#endif

void take_steps(Steps& steps) {
  while (Step step = steps.next()) {
    const auto given_at = std::chrono::steady_clock::now();
    wait_while_stalled();
    string after;
    if (step.kind() == Step::Kind::due) {
      after = "timeout " + string(step.key());
    } else if (step.kind() == Step::Kind::message && step.upstream()) {
      if (step.take(step.body())) after = "answer " + string(step.body());
    } else if (step.kind() == Step::Kind::message && step.body() != "beat") {
      if (rand() % 300 == 0) usleep(500'000);
      const bool fresh = std::chrono::steady_clock::now() - given_at < 100ms;
      note("pay " + string(step.body()) +
           (fresh ? FACTS(step.age(), step.peer_closed()) : " -1 0"));
      step.put(step.body(), "", 1s);
      step.send(steps.upstream(), step.bytes());
      step.send(step.connection(), step.bytes());
    }
    if (step.commit() && !after.empty()) note(after);
  }
}

int main(int argc, char** argv) try {
  for (int i = 1; i < argc; ++i) {
    const string word = argv[i];
    given[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  ServerOptions options{.listen = Address::parse("198.18.1.2:7000"), .directory = given["dir"]};
  options.upstreams = {Address::parse("198.18.0.2:9000")};
  options.framing = Framing::delimiter("\n");
  if (given.contains("standby")) options.if_taken = IfTaken::stand_by;
  if (given.contains("steps")) {
    Steps steps(options);
    running = &steps;
    signal(SIGTERM, [](int) { running->stop(); });
    std::vector<std::jthread> threads;
    for (int i = 0; i < 8; ++i) threads.emplace_back(take_steps, std::ref(steps));
    return 0;
  }
  Handler handler;
  handler.on_message = [](Connection& peer, const Frame& frame) {
    wait_while_stalled();
    const string name(frame.body);
    if (name == "beat") return peer.set_timer(1s);
    if (peer.outbound()) return peer.server().table().take(name) ? note("answer " + name) : void();
    note("pay " + name + FACTS(peer.input_age(), peer.peer_closed()));
    peer.append_record(name);
    peer.server().table().put(name, "", 1s);
    if (Connection* const upstream = peer.server().upstream()) upstream->send(frame.message);
    peer.send(frame.message);
  };
  handler.on_timer = [](Connection& peer) { note("idle " + peer.peer().to_string()); };
  handler.on_due = [](Server&, const DueRow& row) { note("timeout " + row.key); };
  handler.on_records = [](std::span<const Record> records) {
    for (const Record& each : records) note("book " + string(each.bytes));
    return records.size();
  };
  return serve(options, handler, 3);
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
