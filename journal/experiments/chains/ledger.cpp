// A gateway whose every effect is visible outside: a reply, a record, a forward and a due row.
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>

#include <fstream>
#include <holdfast/server.hpp>
#include <iostream>
#include <map>

using namespace holdfast;
using namespace std::chrono_literals;
using std::string;

int main(int argc, char** argv) try {
  std::map<string, string> given;
  for (int i = 1; i < argc; ++i) {
    const string word = argv[i];
    given[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  ServerOptions options{.directory = given["dir"]};
  options.listen = Address::parse(given["host"] + ":" + given["port"]);
  if (given["port"] == "7000") options.upstreams = {Address::parse(given["upstream"])};
  options.plain = given.contains("plain");
  if (given.contains("key")) options.store_key = Key::read(given["key"]);
  if (given.contains("old_key") && !(options.encrypt_clear_store = given["old_key"].empty())) {
    options.old_store_keys = {Key::read(given["old_key"])};
  }
  if (given.contains("standby")) options.if_taken = IfTaken::stand_by;
  if (given.contains("take_over")) options.if_taken = IfTaken::take_over;
#ifndef OLD
  options.accept_loss = given.contains("accept");
  options.mirror = given["mirror"];
  options.no_mirror = given.contains("no_mirror");
  std::ifstream marks(given["books"] + ".marks");
  for (HighWater mark; given.contains("high_water") && marks >> mark.store >> mark.position;) {
    options.high_water.push_back(mark);
  }
#endif
  if (given.contains("dry")) return dry_run(options).stores == 0;

  const int books = open(given["books"].c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  Handler handler;
  static Server* serving;
  handler.on_start = [](Server& server) { serving = &server; };
  handler.on_input = [](Connection& peer, std::string_view input) -> std::size_t {
    const std::size_t end = input.find('\n');
    if (peer.outbound() || end == input.npos) return peer.outbound() ? input.size() : 0;
    const string line(input.substr(0, end)), name = line.substr(0, line.find(' '));
    const string count = std::to_string(atoi(string(peer.state()).c_str()) + 1);
    peer.set_state(count + line.substr(name.size()));
    peer.append_record(line);
    peer.server().table().put("row/" + name, name, 1500ms);
    peer.send(name + " " + count + "\n");
    return end + 1;
  };
  const int dues = open((given["books"] + ".due").c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  handler.on_due = [&](Server& server, const DueRow& row) {
    write(dues, (row.value + "\n").data(), row.value.size() + 1);
    if (Connection* const upstream = server.upstream()) {
      upstream->send(row.value + (row.stale ? " stale\n" : "\n"));
    } else {
      server.table().put(row.key, row.value + (row.stale ? " stale" : ""), 200ms);
    }
  };
  handler.on_records = [&](std::span<const Record> records) -> std::size_t {
    if (access((given["books"] + ".down").c_str(), F_OK) == 0) return 0;
#ifndef OLD
    static std::ofstream marks(given["books"] + ".marks", std::ios::app);
    if (serving != nullptr) {
      marks << serving->high_water().store << " " << serving->high_water().position << std::endl;
    }
#endif
    string lines;
    for (const Record& each : records) {
      const string name(each.bytes.substr(0, each.bytes.find(' ')));
      lines += std::to_string(each.store_id) + "/" + std::to_string(each.number) + " " +
               std::to_string(each.damaged) + " " + (name.empty() ? "-" : name) + "\n";
    }
    return write(books, lines.data(), lines.size()) > 0 ? records.size() : 0;
  };
  if (given.contains("single")) {
    static Server server(options, handler);
    signal(SIGTERM, [](int) { server.stop(); });
    server.run();
    return 0;
  }
  return serve(options, handler, std::stoi(given["workers"]));
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
