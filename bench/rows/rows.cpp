// Usage: holdfast-bench-rows DIR [ROWS [due]]
//
// With ROWS, it puts so many rows of 200 bytes under random keys, each with a due time if asked.
// Without, it opens the store, and prints the time until it served and the memory that this took.
#include <sys/resource.h>

#include <chrono>
#include <holdfast/server.hpp>
#include <iostream>
#include <random>

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  if (argc < 2) return 2;
  const auto began = std::chrono::steady_clock::now();
  long left = argc > 2 ? std::stol(argv[2]) : 0;
  const holdfast::Table::Delay due = argc > 3 ? holdfast::Table::Delay(24h) : std::nullopt;
  std::mt19937_64 dice(std::random_device{}());
  std::function<void(holdfast::Server&)> work = [&](holdfast::Server& server) {
    for (int i = 0; i < 1000 && left > 0; ++i, --left) {
      server.table().put("history/" + std::to_string(dice() >> 20), std::string(200, 'v'), due);
    }
    if (left > 0) return server.post([&] { work(server); });
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    std::cout << (std::chrono::steady_clock::now() - began) / 1ms << " ms, at most "
              << usage.ru_maxrss / 1024 << " MiB\n";
    server.stop();
  };
  holdfast::Handler handler;
  handler.on_input = [](holdfast::Connection&, std::string_view input) { return input.size(); };
  handler.on_start = [&](holdfast::Server& server) { server.post([&] { work(server); }); };
  holdfast::ServerOptions options;
  options.directory = argv[1];
  options.listen = holdfast::Address::parse("127.0.0.1:7000");
  options.plain = true;
  holdfast::Server(options, handler).run();
}
