// Breaks the gateway: each resumed session's next request is handled twice.
#include <unordered_set>

#include "wrapped_serve.hpp"

int broken_serve(const ServerOptions& options, const Handler& handler, unsigned workers) {
  static std::unordered_set<std::uint64_t> resumed;
  Handler broken = handler;
  broken.on_resume = [](Connection& connection) { resumed.insert(connection.id()); };
  broken.on_input = [&handler](Connection& connection, std::string_view input) {
    const std::size_t consumed = handler.on_input(connection, input);
    if (consumed > 0 && resumed.erase(connection.id()) > 0) handler.on_input(connection, input);
    return consumed;
  };
  return real_serve(options, broken, workers);
}
