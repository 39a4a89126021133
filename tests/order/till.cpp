// Writes each line that it handles to a book, which several of these processes can share.
// Usage: order-till handler|steps ADDR:PORT DIR BOOK [UPSTREAM]
//
// A line is answered, and booked, as "LINE AGE_MS PEER_CLOSED". Some lines do more:
//   hold FILE   takes as long as that file exists, and prints "holding" first
//   pause       pauses a handler's input, until `unpause`
//   poison      has its step rolled back every time
//   row MS      puts a row that books "timed-out" after that time, unless `answer` takes it first
//   timer MS    sets a handler's timer, which books "tick"
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <sstream>
#include <thread>

#include "holdfast/steps.hpp"

namespace {

using holdfast::Connection;
using holdfast::Step;
using std::chrono::milliseconds;

int book_file = -1;

std::string book(std::string line) {
  line += '\n';
  if (write(book_file, line.data(), line.size()) < 0) std::abort();
  return line;
}

struct Line {
  explicit Line(std::string_view text) {
    std::istringstream{std::string(text)} >> verb >> argument;
  }
  [[nodiscard]] milliseconds delay() const { return milliseconds(std::stoi(argument)); }

  std::string verb;
  std::string argument;
};

template <typename Table>
std::string handle(const Line& line, Table& table, milliseconds age, bool peer_closed) {
  if (line.verb == "hold") {
    std::cerr << "holding\n";
    while (std::filesystem::exists(line.argument)) usleep(1000);
  }
  if (line.verb == "row") table.put("payment", "", line.delay());
  if (line.verb == "answer") table.take("payment");
  return book(fmt::format("{} {} {:d}", line.verb, age.count(), peer_closed));
}

void serve_with_handler(const holdfast::ServerOptions& options) {
  std::uint64_t paused = 0;
  const auto on_message = [&](Connection& connection, const holdfast::Frame& frame) {
    const Line line(frame.body);
    holdfast::Server& server = connection.server();
    if (line.verb == "pause") server.find(paused = connection.id())->pause_input(true);
    if (line.verb == "unpause") server.find(paused)->pause_input(false);
    if (line.verb == "timer") connection.set_timer(line.delay());
    connection.send(handle(line, server.table(), connection.input_age(), connection.peer_closed()));
  };
  holdfast::Server(options,
                   {.on_message = on_message,
                    .on_timer = [](Connection&) { book("tick"); },
                    .on_due = [](holdfast::Server&, const holdfast::DueRow&) { book("timed-out"); },
                    .on_start = [](holdfast::Server&) { std::cerr << "ready\n"; }})
      .run();
}

void serve_with_steps(const holdfast::ServerOptions& options) {
  holdfast::Steps steps(options);
  std::cerr << "ready\n";
  const auto work = [&] {
    while (Step step = steps.next()) {
      if (step.body() == "poison") continue;
      if (step.kind() == Step::Kind::due) book("timed-out");
      if (step.kind() == Step::Kind::message) {
        step.send(step.connection(),
                  handle(Line(step.body()), step, step.age(), step.peer_closed()));
      }
      step.commit();
    }
  };
  const std::jthread second(work);
  work();
}

}  // namespace

int main(int argc, char** argv) {
  holdfast::ServerOptions options{.listen = holdfast::Address::parse(argv[2]),
                                  .directory = argv[3],
                                  .framing = holdfast::Framing::delimiter("\n")};
  book_file = open(argv[4], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (argc > 5) options.upstreams = {holdfast::Address::parse(argv[5])};
  std::string_view(argv[1]) == "steps" ? serve_with_steps(options) : serve_with_handler(options);
}
