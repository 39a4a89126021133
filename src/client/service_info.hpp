#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/commit_page.hpp"
#include "client/ticket_contents.hpp"
#include "control/channel.hpp"
#include "control/messages.hpp"
#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::client {

// What the daemon said when it last let the owner in.
struct ServiceInfo {
  control::Welcome welcome;
  control::Place place;
  std::vector<std::uint16_t> ports;
  std::vector<control::Upstream> upstreams;
  UniqueFd record_file;
  std::unique_ptr<CommitPage> page;  // Null if it gave none.

  // Nothing if that is not the body of a welcome.
  static std::optional<ServiceInfo> read(control::Bytes body);

  [[nodiscard]] bool has_port(std::uint16_t port) const;
  [[nodiscard]] bool has_address(const protocol::Ip& ip) const;
  [[nodiscard]] bool has_upstream(const Address& address) const;
  // The port by which a session's ticket names the service, or zero if the service has none.
  [[nodiscard]] std::uint16_t port_for(const protocol::Flow& flow) const;
  [[nodiscard]] bool issued(const TicketContents& ticket) const;
};

}  // namespace holdfast::client
