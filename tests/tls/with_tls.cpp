// Stands in for serve(), and turns TLS on as the environment says: STORE_KEY, and for the prefixes
// SERVER_ and CLIENT_, the fields of TlsOptions.
#include <cstdlib>
#include <string>

#include "holdfast/server.hpp"

namespace {

std::string setting(const std::string& name) {
  const char* const value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

holdfast::TlsOptions tls_options(const std::string& prefix) {
  return {.certificate = setting(prefix + "CERTIFICATE"),
          .private_key = setting(prefix + "PRIVATE_KEY"),
          .authorities = setting(prefix + "AUTHORITIES"),
          .server_name = setting(prefix + "SERVER_NAME"),
          .policy = setting(prefix + "POLICY")};
}

}  // namespace

using holdfast::Handler;
using holdfast::ServerOptions;

int real_serve(const ServerOptions&, const Handler&,
               unsigned) asm("__real__ZN8holdfast5serveERKNS_13ServerOptionsERKNS_7HandlerEj");
int serve_with_tls(const ServerOptions&, const Handler&,
                   unsigned) asm("__wrap__ZN8holdfast5serveERKNS_13ServerOptionsERKNS_7HandlerEj");

int serve_with_tls(const ServerOptions& given, const Handler& handler, unsigned workers) {
  ServerOptions options = given;
  options.store_key = holdfast::Key::read(setting("STORE_KEY"));
  options.tls = holdfast::Tls::server(tls_options("SERVER_"));
  for (const holdfast::Address& upstream : options.upstreams) {
    options.upstream_tls.emplace(upstream, holdfast::Tls::client(tls_options("CLIENT_")));
  }
  if (const std::string limit = setting("HANDSHAKE_MS"); !limit.empty()) {
    options.tls_handshake_timeout = std::chrono::milliseconds(std::stoi(limit));
  }
  if (!setting("STANDBY").empty()) options.if_taken = holdfast::IfTaken::stand_by;
  return real_serve(options, handler, workers);
}
