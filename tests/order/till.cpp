// Writes each line that it handles to a book, which several of these processes can share.
// Usage: order-till handler|steps|streams ADDR:PORT DIR BOOK [UPSTREAM]
//
// A line is answered, and booked, as "LINE AGE_MS PEER_CLOSED". If ORDER_LIMIT_MS sets that
// option, even to 0, marks follow the first word as "+ahead" and "+late". Some lines do more:
//   download    has a handler send a line of 32 MiB ahead of its answer
//   hold FILE   takes as long as that file exists, and prints "holding" first
//   pause       pauses a handler's or a Stream's input, until `unpause`
//   poison      has its step rolled back every time
//   row MS      puts a row that books "timed-out" after that time, unless `answer` takes it first
//   timer MS    sets a handler's timer, which books "tick"
//   work        takes 2 ms
//   retry FILE  has a Stream's transaction rolled back for as long as that file exists
//
// If PLAIN is set, the server layer's sessions are unprotected.
// While the file DIR.stalled exists, a save is written and does not return, and prints "stalled".
#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <fstream>
#include <iostream>
#include <list>
#include <sstream>
#include <thread>

#include "holdfast/steps.hpp"
#include "holdfast/stream.hpp"

namespace {

using holdfast::Connection;
using holdfast::Step;
using std::chrono::milliseconds;

int book_file = -1;
bool shows_marks = false;
std::array<char, PATH_MAX> stall_file{};

void wait_for_disk() {
  if (access(stall_file.data(), F_OK) == 0) std::cerr << "stalled\n";
  while (access(stall_file.data(), F_OK) == 0) usleep(1000);
}

std::string book(std::string line) {
  line += '\n';
  if (write(book_file, line.data(), line.size()) < 0) std::abort();
  return line;
}

struct Line {
  explicit Line(std::string_view text, std::string given = {}) : marks(std::move(given)) {
    std::istringstream{std::string(text)} >> verb >> argument;
  }
  [[nodiscard]] milliseconds delay() const { return milliseconds(std::stoi(argument)); }

  std::string verb;
  std::string argument;
  std::string marks;
};

std::string marks_of(const auto& event) {
  if (!shows_marks) return {};
  return std::string(event.may_overtake() ? "+ahead" : "") + (event.overtaken() ? "+late" : "");
}

std::string handle(const Line& line, milliseconds age, bool peer_closed) {
  if (line.verb == "work") usleep(2000);
  if (line.verb == "hold") {
    std::cerr << "holding\n";
    while (std::filesystem::exists(line.argument)) usleep(1000);
  }
  return book(fmt::format("{}{} {} {:d}", line.verb, line.marks, age.count(), peer_closed));
}

template <typename Table>
std::string handle(const Line& line, Table& table, milliseconds age, bool peer_closed) {
  if (line.verb == "row") table.put("payment", "", line.delay());
  if (line.verb == "answer") table.take("payment");
  return handle(line, age, peer_closed);
}

void serve_with_handler(const holdfast::ServerOptions& options) {
  std::uint64_t paused = 0;
  const auto on_message = [&](Connection& connection, const holdfast::Frame& frame) {
    const Line line(frame.body, marks_of(connection));
    if (line.verb == "download") connection.send(std::string(std::size_t{32} << 20, 'x') + '\n');
    holdfast::Server& server = connection.server();
    if (line.verb == "pause") server.find(paused = connection.id())->pause_input(true);
    if (line.verb == "unpause") server.find(paused)->pause_input(false);
    if (line.verb == "timer") connection.set_timer(line.delay());
    connection.send(handle(line, server.table(), connection.input_age(), connection.peer_closed()));
  };
  holdfast::Server(options,
                   {.on_message = on_message,
                    .on_timer = [](Connection& connection) { book("tick" + marks_of(connection)); },
                    .on_due =
                        [](holdfast::Server&, const holdfast::DueRow& row) {
                          book(shows_marks && row.may_overtake ? "timed-out+ahead" : "timed-out");
                        },
                    .on_start = [](holdfast::Server&) { std::cerr << "ready\n"; }})
      .run();
}

void serve_with_steps(const holdfast::ServerOptions& options) {
  holdfast::Steps steps(options);
  std::cerr << "ready\n";
  const auto work = [&] {
    while (Step step = steps.next()) {
      if (step.body() == "poison") continue;
      if (step.kind() == Step::Kind::due) book("timed-out" + marks_of(step));
      if (step.kind() == Step::Kind::message) {
        step.send(step.connection(),
                  handle(Line(step.body(), marks_of(step)), step, step.age(), step.peer_closed()));
      }
      step.commit();
    }
  };
  const std::jthread second(work);
  work();
}

// Each Stream's row is a file. As with steps, input is acknowledged before it is handled.
class Streams {
 public:
  explicit Streams(const holdfast::ServerOptions& options, const holdfast::Address& address)
      : directory_(options.directory),
        limit_(options.order_limit),
        owner_({.port = address.port, .store_id = address.port}) {
    create_directories(directory_);
    std::vector<Stream*> loaded;
    for (const auto& row : std::filesystem::directory_iterator(directory_)) {
      if (row.path().has_extension()) continue;
      std::ostringstream blob;
      blob << std::ifstream(row.path()).rdbuf();
      loaded.push_back(&streams_.emplace_back(holdfast::Snapshot::decode(blob.str())));
    }
    for (const Stream* each : loaded) static_cast<void>(each->input());  // As C programs judge.
    Stream::resume(owner_, loaded);
    serve_all();
    owner_.finish_recovery();
    listener_ = owner_.listen(address);
  }

  void run() {
    for (;;) {
      std::vector<pollfd> polled{{owner_.event_fd(), POLLIN}, {listener_.get(), POLLIN}};
      for (Stream& stream : streams_) polled.push_back({stream.event_fd(), POLLIN});
      poll(polled.data(), polled.size(), -1);
      for (auto& each : owner_.process_events().accepted) streams_.emplace_back(std::move(each));
      for (auto& each : owner_.accept(listener_.get())) streams_.emplace_back(std::move(each));
      serve_all();
    }
  }

 private:
  using Stream = holdfast::Stream;

  // The newest goes first, so that nothing but the library puts them in order.
  void serve_all() {
    std::for_each(streams_.rbegin(), streams_.rend(), [&](Stream& each) { serve(each); });
    streams_.remove_if([&](Stream& each) {
      const bool is_done = each.error() && &each != paused_ && !each.message(framing_);
      if (is_done) remove(row_of(each));
      return is_done;
    });
  }

  void serve(Stream& stream) {
    stream.set_order_limit(limit_);
    stream.pump();
    save(stream);
    if (&stream == paused_) return;
    if (stream.input().starts_with("retry ")) retry(stream);
    while (const holdfast::Frame frame = stream.message(framing_)) {
      const Line line(frame.body, marks_of(stream));
      stream.send(handle(line, stream.input_age(), stream.peer_closed()));
      stream.consume(frame.message.size());
      if (line.verb == "unpause") std::exchange(paused_, nullptr)->pause_input(false);
      if (line.verb != "pause") continue;
      (paused_ = &stream)->pause_input(true);
      break;
    }
    save(stream);
  }

  // It does without the framing.
  static void retry(Stream& stream) {
    const Line line(stream.input());
    while (std::filesystem::exists(line.argument)) {
      stream.consume(stream.input().find('\n') + 1);
      static_cast<void>(stream.snapshot());
      stream.roll_back();
      stream.pump();
      std::cerr << "rolled back\n";
      usleep(50'000);
    }
  }

  void save(Stream& stream) {
    if (!stream.changed()) return;
    const holdfast::Snapshot snapshot = stream.snapshot();
    std::ofstream(directory_ / "row.new") << snapshot.encode();
    rename(directory_ / "row.new", row_of(stream));
    wait_for_disk();
    stream.confirm(snapshot.version);
  }

  [[nodiscard]] std::filesystem::path row_of(const Stream& stream) const {
    return directory_ / std::to_string(stream.ticket().id());
  }

  holdfast::Framing framing_ = holdfast::Framing::delimiter("\n");
  std::filesystem::path directory_;
  milliseconds limit_;
  Stream* paused_ = nullptr;
  holdfast::Owner owner_;
  holdfast::UniqueFd listener_;
  std::list<Stream> streams_;
};

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int fd) {
  wait_for_disk();
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}

int main(int argc, char** argv) {
  fmt::format_to_n(stall_file.data(), stall_file.size() - 1, "{}.stalled", argv[3]);
  holdfast::ServerOptions options{.listen = holdfast::Address::parse(argv[2]),
                                  .directory = argv[3],
                                  .framing = holdfast::Framing::delimiter("\n")};
  book_file = open(argv[4], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): it has one thread so far.
  if (const char* const limit = getenv("ORDER_LIMIT_MS")) {
    options.order_limit = milliseconds(std::stoi(limit));
    shows_marks = true;
  }
  options.plain = getenv("PLAIN") != nullptr;  // NOLINT(concurrency-mt-unsafe): as above.
  if (getenv("KEEP_ALIVE") != nullptr) {       // NOLINT(concurrency-mt-unsafe): as above.
    for (const int name : {TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_KEEPCNT}) {
      options.socket_options.push_back({IPPROTO_TCP, name, name == TCP_KEEPCNT ? 2 : 1});
    }
  }
  if (argc > 5) options.upstreams = {holdfast::Address::parse(argv[5])};
  if (std::string_view(argv[1]) == "streams") {
    std::cerr << "ready\n";
    Streams(options, holdfast::Address::parse(argv[2])).run();
  }
  std::string_view(argv[1]) == "steps" ? serve_with_steps(options) : serve_with_handler(options);
}
