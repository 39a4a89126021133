// Breaks the gateway: each request also leaves a record that is no request.
#include "wrapped_serve.hpp"

int broken_serve(const ServerOptions& options, const Handler& handler, unsigned workers) {
  Handler broken = handler;
  broken.on_input = [&handler](Connection& connection, std::string_view input) {
    connection.append_record("stray");
    return handler.on_input(connection, input);
  };
  return real_serve(options, broken, workers);
}
