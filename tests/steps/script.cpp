// Usage: steps-script-cpp ADDRESS DIRECTORY UPSTREAM [OPTION=VALUE]...
//
// Runs each line that it gets as one step, on one of four threads. A line has commands with ";"
// between them, and its answer has their results in the same way. script.c and script.py do the
// same, without the options and the last group of commands. CONN is a number, "me" or "up".
//
//   about              sequence, deliveries, upstream, and the sizes of the bytes and the body
//   id, number, age    those of the step                 peer, connections  those of the server
//   state, setstate X  the connection's                  echo X             gives X
//   put KEY VALUE MS   never due if MS is -1             get KEY, take KEY  the value, or "none"
//   rows PREFIX        KEY=VALUE,...                     send CONN X        a line; gives 1 or 0
//   end CONN, close CONN, abort CONN                     begin X            sends X by a begun step
//   rollback N         in the first N deliveries         reply X STATE      ends the step by
//   reply()
//
//   begin X ID         sends that connection's state here instead, and replaces it with X
//   await FILE         prints "awaiting FILE", and waits until it exists
//   die N              raises SIGKILL in the first N deliveries
//   next N             the state must be N, or empty for 0, and becomes N + 1; or else "wrong"
//   throw FILE         unless it exists, ends the process in order, by an exception
//   add KEY            adds one to a row                 fill N             sends N bytes more
//
// An opened step sends "hello" and the upstream's index. An ended step sends "ended". A due step
// sends "due KEY STALE" to the connection that its value names, or puts a row "again". A closed
// step puts the row "closed-CONN", with its status and state and the size and start of each
// unacknowledged message.
#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>
#include <filesystem>
#include <holdfast/steps.hpp>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>

namespace {

using holdfast::Step;
using holdfast::Steps;
using std::chrono::milliseconds;

Steps* running = nullptr;

int upstream_of(const Step& step) {
  return step.upstream() ? static_cast<int>(step.upstream().value_or(0)) : -1;
}

std::string run_own(Step& step, const std::string& name, const std::string& first) {
  if (name == "await") {
    std::cerr << "awaiting " + first + "\n";
    while (!std::filesystem::exists(first)) std::this_thread::sleep_for(milliseconds(2));
  }
  if (name == "die" && step.deliveries() <= std::stoul(first)) static_cast<void>(raise(SIGKILL));
  if (name == "crash" && !std::filesystem::exists(first)) {
    prctl(PR_SET_DUMPABLE, 0);
    std::abort();
  }
  if (name == "throw" && !std::filesystem::exists(first)) throw std::domain_error("as asked");
  if (name == "uncaught" && !std::filesystem::exists(first)) {
    prctl(PR_SET_DUMPABLE, 0);
    throw std::runtime_error("as asked");
  }
  if (name == "add") step.put(first, std::to_string(std::stoi(step.get(first).value_or("0")) + 1));
  if (name == "next") {
    const bool in_turn = step.state() == (first == "0" ? "" : first);
    step.set_state(in_turn ? std::to_string(std::stoi(first) + 1) : "wrong");
  }
  if (name == "fill") step.send(step.connection(), std::string(std::stoul(first) - 1, 'x') + '\n');
  return "ok";
}

std::string run(Steps& steps, Step& step, const std::string& command) {
  std::string name;
  std::string first;
  std::string second;
  int delay = -1;
  std::istringstream(command) >> name >> first >> second >> delay;
  const auto connection = [&]() -> std::uint64_t {
    if (first == "me") return step.connection();
    return first == "up" ? steps.upstream() : std::stoull(first);
  };
  if (name == "about") {
    return fmt::format("{} {} {} {} {}", step.sequence(), step.deliveries(), upstream_of(step),
                       step.bytes().size(), step.body().size());
  }
  if (name == "id") return std::to_string(step.connection());
  if (name == "number") return std::to_string(step.number());
  if (name == "age") return std::to_string(step.age().count());
  if (name == "peer")
    return steps.peer(step.connection()).value_or(holdfast::Address{}).to_string();
  if (name == "connections") return std::to_string(steps.connections().size());
  if (name == "state") return std::string(step.state());
  if (name == "echo") return first;
  if (name == "get") return step.get(first).value_or("none");
  if (name == "take") return step.take(first).value_or("none");
  if (name == "send") return step.send_body(connection(), second) ? "1" : "0";
  if (name == "rows") {
    std::string rows;
    for (const auto& [key, value] : step.rows(first)) rows += fmt::format("{}={},", key, value);
    return rows;
  }
  if (name == "setstate") step.set_state(first);
  if (name == "put") {
    step.put(first, second, delay < 0 ? holdfast::Table::Delay() : milliseconds(delay));
  }
  if (name == "end") step.end_output(connection());
  if (name == "close") step.close(connection());
  if (name == "abort") step.abort(connection());
  if (name == "begin") {
    Step begun = steps.begin(second.empty() ? 0 : std::stoull(second));
    begun.send_body(step.connection(), second.empty() ? first : begun.state());
    if (!second.empty()) begun.set_state(first);
    begun.commit();
  }
  if (name == "rollback" && step.deliveries() <= std::stoul(first)) step.roll_back();
  if (name == "reply") step.reply(first + "\n", second);
  return run_own(step, name, first);
}

void handle(Steps& steps, Step& step) {
  std::string answer;
  if (step.kind() == Step::Kind::opened) {
    step.send_body(step.connection(), fmt::format("hello {}", upstream_of(step)));
  } else if (step.kind() == Step::Kind::ended) {
    step.send_body(step.connection(), "ended");
  } else if (step.kind() == Step::Kind::due && step.bytes() == "again") {
    if (step.stale()) std::cerr << "a stale row is due\n";
    step.put(step.key(), step.bytes(), milliseconds(50));
  } else if (step.kind() == Step::Kind::due) {
    std::cerr << fmt::format("due {} is {}\n", step.key(), step.sequence());
    step.send_body(std::stoull(std::string(step.bytes())),
                   fmt::format("due {} {:d}", step.key(), step.stale()));
  } else if (step.kind() == Step::Kind::closed) {
    answer = fmt::format("{}|{}", step.reason().value(), step.state());
    for (const std::string& message : step.unacknowledged()) {
      answer += fmt::format("|{}:{}", message.size(), message.front());
    }
    step.put(fmt::format("closed-{}", step.connection()), answer);
    if (!step.bytes().empty()) step.put(fmt::format("rest-{}", step.connection()), step.bytes());
  } else {
    std::istringstream commands{std::string(step.body())};
    for (std::string command; step && std::getline(commands, command, ';');) {
      answer += ";" + run(steps, step, command);
    }
    if (step) step.send(step.connection(), answer.erase(0, 1) + '\n');
  }
  if (step) step.commit();
}

}  // namespace

int main(int count, char** arguments) try {
  const std::vector<std::string> words(arguments, arguments + count);
  std::map<std::string, std::string> given{
      {"per_connection", "1"}, {"first_retry", "250"}, {"threads", "4"}, {"step_limit", "0"}};
  for (const std::string& word : std::span(words).subspan(4)) {
    given[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  holdfast::ServerOptions options{.listen = holdfast::Address::parse(words.at(1)),
                                  .directory = words.at(2),
                                  .upstreams = {holdfast::Address::parse(words.at(3))},
                                  .framing = holdfast::Framing::delimiter("\n", 1000),
                                  .first_retry = milliseconds(std::stoi(given["first_retry"]))};
  if (given.contains("key")) options.store_key = holdfast::Key::read(given["key"]);
  if (given.contains("certificate")) {
    options.tls = holdfast::Tls::server(
        {.certificate = given["certificate"], .private_key = given["private_key"]});
  }
  if (given.contains("source")) options.upstream_source = holdfast::Address::parse(given["source"]);
  if (given.contains("standby")) options.if_taken = holdfast::IfTaken::stand_by;
  Steps steps(options, {.per_connection = std::stoul(given["per_connection"]),
                        .half_close = given.contains("half_close"),
                        .step_limit = milliseconds(std::stoi(given["step_limit"]))});
  running = &steps;
  static_cast<void>(signal(SIGTERM, [](int) { running->stop(); }));
  std::cerr << "ready\n";
  std::vector<std::jthread> pool(std::stoul(given["threads"]));
  for (std::jthread& thread : pool) {
    thread = std::jthread([&] {
      try {
        while (Step step = steps.next()) handle(steps, step);
      } catch (const std::system_error& error) {
        if (error.code().value() == ESHUTDOWN) return;
        std::cerr << std::string(error.what()) + '\n';
        std::_Exit(1);
      } catch (const std::domain_error&) {
        steps.stop();
      }
    });
  }
  pool.clear();
  static_cast<void>(signal(SIGTERM, SIG_DFL));
  running = nullptr;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
