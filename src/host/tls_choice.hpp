#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "holdfast/server.hpp"
#include "server/log.hpp"
#include "tls/renewal.hpp"

namespace holdfast::host {

// The Tls for each new session, from the files as they are when a store begins to serve. A standby
// or a supervisor may have read them long before.
class TlsChoice {
 public:
  TlsChoice(const ServerOptions& options, const server::Log& log) {
    const auto complain = [&](std::string_view line) { log("{}", line); };
    if (options.tls) by_address_.emplace(std::nullopt, tls::Renewal::of(*options.tls, complain));
    for (const auto& [address, each] : options.upstream_tls) {
      by_address_.emplace(address, tls::Renewal::of(each, complain));
    }
  }

  // Null for clear text. An accepted session was dialled at no address.
  [[nodiscard]] const Tls* for_session(const std::optional<Address>& dialled) const {
    const auto found = by_address_.find(dialled);
    return found != by_address_.end() ? &found->second : nullptr;
  }

 private:
  std::map<std::optional<Address>, Tls> by_address_;
};

}  // namespace holdfast::host
