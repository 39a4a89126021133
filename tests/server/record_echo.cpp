// Makes each line a record, and sends each record back to its session from on_records.
// Usage: holdfast-record-echo ADDR:PORT DIR MODE. With "hold" it takes no record. With "fail" no
// file can be written once it has taken one, so that batch is never durable.
#include <sys/resource.h>

#include <csignal>
#include <string_view>

#include "holdfast/server.hpp"

int main(int /*argc*/, char** argv) {
  const std::string_view mode = argv[3];
  holdfast::Server* server = nullptr;
  const holdfast::Handler handler{
      .on_input =
          [](holdfast::Connection& connection, std::string_view input) {
            const std::size_t size = input.find('\n') + 1;
            if (size > 0) connection.append_record(input.substr(0, size));
            return size;
          },
      .on_records = [&](std::span<const holdfast::Record> records) -> std::size_t {
        if (mode == "hold") return 0;
        for (const auto& record : records) server->find(record.session)->send(record.bytes);
        if (mode == "fail") {
          const rlimit none{};
          std::signal(SIGXFSZ, SIG_IGN);
          setrlimit(RLIMIT_FSIZE, &none);
        }
        return records.size();
      },
  };
  holdfast::Server running({.listen = holdfast::Address::parse(argv[1]), .directory = argv[2]},
                           handler);
  server = &running;
  try {
    running.run();
  } catch (const std::system_error&) {
    return 3;
  }
}
