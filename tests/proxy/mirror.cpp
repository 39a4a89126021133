// Tells each terminal its own address: in a greeting, and ahead of each line that it sends back.
// The line "hold" is not handled until the file `release` exists, except by callbacks.
//
// Usage: proxy-mirror steps|callbacks|streams DIRECTORY [plain|tls|impatient] BALANCER...
#include <poll.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <iterator>
#include <map>
#include <thread>

#include "holdfast/steps.hpp"
#include "holdfast/stream.hpp"

namespace {

using namespace holdfast;
using namespace std::chrono_literals;
namespace fs = std::filesystem;

bool is_held(std::string_view body, const ServerOptions& options) {
  return body == "hold" && !exists(options.directory.parent_path() / "release");
}

std::string reply(const Address& peer, std::string_view body) {
  return peer.to_string() + " " + std::string(body) + "\n";
}

void run_steps(const ServerOptions& options) {
  Steps steps(options);
  while (Step next = steps.next()) {
    std::thread([&, step = std::move(next)]() mutable {
      const Address peer = steps.peer(step.connection()).value_or(Address());
      if (step.kind() == Step::Kind::opened) step.send(step.connection(), reply(peer, "hello"));
      if (step.kind() == Step::Kind::message) {
        while (is_held(step.body(), options)) std::this_thread::sleep_for(10ms);
        step.send(step.connection(), reply(peer, step.body()));
      }
      step.commit();
    }).detach();
  }
}

void run_callbacks(const ServerOptions& options) {
  Server(options, {.on_message = [](Connection& c,
                                    const Frame& line) { c.send(reply(c.peer(), line.body)); },
                   .on_open = [](Connection& c) { c.send(reply(c.peer(), "hello")); }})
      .run();
}

void take_turn(Stream& stream, const ServerOptions& options, const fs::path& row) {
  stream.pump();
  const Address peer = stream.ticket().peer();
  const bool greets = !stream.handshaking() && !fs::exists(row.string() + ".greeted");
  if (greets) stream.send(reply(peer, "hello"));
  while (const Frame line = stream.message(*options.framing)) {
    if (is_held(line.body, options)) break;
    stream.send(reply(peer, line.body));
    stream.consume(line.message.size());
  }
  if (stream.input_ended() && stream.input().empty()) stream.end_output();
  if (stream.error() || !stream.changed()) return;
  const Snapshot snapshot = stream.snapshot();
  std::ofstream(row.string() + ".new") << snapshot.encode();
  fs::rename(row.string() + ".new", row);
  if (greets) std::ofstream(row.string() + ".greeted");
  stream.confirm(snapshot.version);
}

void run_streams(const ServerOptions& options) {
  Owner owner({.port = options.listen->port,
               .store_id = 1,
               .if_taken = IfTaken::take_over,
               .plain = options.plain,
               .balancers = options.balancers});
  std::vector<Key> keys;
  if (options.store_key) keys.push_back(*options.store_key);
  std::map<fs::path, Stream> streams;
  std::vector<Stream*> loaded;
  fs::create_directories(options.directory);
  for (const fs::path& row : fs::directory_iterator(options.directory)) {
    if (row.has_extension()) continue;
    std::ifstream file(row);
    const Snapshot saved = Snapshot::decode(std::string(std::istreambuf_iterator<char>(file), {}));
    loaded.push_back(&streams.emplace(row, Stream(saved, {}, keys)).first->second);
  }
  Stream::resume(owner, loaded);
  owner.finish_recovery();
  const UniqueFd listener = owner.listen(*options.listen);
  for (;;) {
    std::vector<Session> sessions = owner.accept(listener.get());
    std::ranges::move(owner.process_events().accepted, std::back_inserter(sessions));
    for (Session& each : sessions) {
      const fs::path row = options.directory / std::to_string(each.ticket().id());
      streams.emplace(row, options.tls ? Stream(std::move(each), {}, *options.tls, keys[0])
                                       : Stream(std::move(each)));
    }
    for (auto& [row, stream] : streams) {
      if (!stream.error()) take_turn(stream, options, row);
      if (session_ended(stream.error())) fs::remove(row);
    }
    std::erase_if(streams, [](const auto& each) { return session_ended(each.second.error()); });
    poll(nullptr, 0, 2);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv, argv + argc);
  ServerOptions options{.listen = Address::parse("[::]:7000"),
                        .directory = arguments.at(2),
                        .framing = Framing::delimiter("\n")};
  const fs::path home = options.directory.parent_path();
  for (const std::string& word : std::span(arguments).subspan(3)) {
    if (word == "plain") {
      options.plain = true;
    } else if (word == "impatient") {
      options.tls_handshake_timeout = 100ms;
    } else if (word == "tls") {
      options.store_key = Key::read(home / "key");
      options.tls =
          Tls::server({.certificate = home / "both.pem", .private_key = home / "both.pem"});
    } else {
      options.balancers.push_back(word);
    }
  }
  if (arguments[1] == "steps") run_steps(options);
  if (arguments[1] == "callbacks") run_callbacks(options);
  if (arguments[1] == "streams") run_streams(options);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
