#include "holdfast/tls.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "base/secrets.hpp"
#include "tls/config.hpp"

namespace holdfast {
namespace {

std::shared_ptr<const tls::Config> configure(tls::Role role, const TlsOptions& options) {
  forbid_core_dumps();
  const tls::ExitGate gate;
  auto config = std::make_shared<const tls::Config>(role, options);
  if (config->doubt().empty()) return config;
  throw std::invalid_argument(
      fmt::format("TLS: cannot use {}: {}", options.authorities.string(), config->doubt()));
}

}  // namespace

Tls Tls::server(const TlsOptions& options) { return Tls(configure(tls::Role::server, options)); }
Tls Tls::client(const TlsOptions& options) { return Tls(configure(tls::Role::client, options)); }

bool Tls::is_server() const { return config_->role() == tls::Role::server; }

}  // namespace holdfast
