#include "client/service_info.hpp"

#include <algorithm>

#include "control/convert.hpp"

namespace holdfast::client {

std::optional<ServiceInfo> ServiceInfo::read(control::Bytes body) {
  const auto welcome = control::read_first<control::Welcome>(body);
  if (!welcome) return std::nullopt;
  body = body.subspan(sizeof *welcome);
  const auto place =
      welcome->has_place != 0 ? control::read_first<control::Place>(body) : control::Place{};
  if (!place) return std::nullopt;
  if (welcome->has_place != 0) body = body.subspan(sizeof *place);
  const std::size_t port_bytes = welcome->ports * sizeof(std::uint16_t);
  if (body.size() < port_bytes) return std::nullopt;
  auto ports = control::read_array<std::uint16_t>(body.first(port_bytes));
  auto upstreams = control::read_array<control::Upstream>(body.subspan(port_bytes));
  if (!ports || !upstreams) return std::nullopt;
  return ServiceInfo{*welcome, *place, std::move(*ports), std::move(*upstreams), {}};
}

bool ServiceInfo::has_port(std::uint16_t port) const { return std::ranges::count(ports, port) > 0; }

bool ServiceInfo::has_address(const protocol::Ip& ip) const {
  const Address own = control::address_of(place.address, 0);
  return own == Address{} || own == control::address_of(ip, 0);
}

bool ServiceInfo::has_upstream(const Address& address) const {
  return std::ranges::any_of(upstreams, [&](const control::Upstream& upstream) {
    return control::address_of(upstream.ip, static_cast<std::uint16_t>(upstream.port)) == address;
  });
}

std::uint16_t ServiceInfo::port_for(const protocol::Flow& flow) const {
  if (has_port(flow.local_port)) return flow.local_port;
  return ports.empty() ? 0 : ports.front();
}

// The port in an outbound session's ticket may have left the service since. No two services have
// the same upstream.
bool ServiceInfo::issued(const TicketContents& ticket) const {
  const bool is_neighbours =
      place.shares_port != 0 && (ticket.facts.agreed.outbound || !has_address(ticket.flow.local));
  return (has_port(ticket.service_port) && !is_neighbours) ||
         (ports.empty() && ticket.service_port == 0) ||
         (ticket.facts.agreed.outbound && has_upstream(control::peer_of(ticket.flow)));
}

}  // namespace holdfast::client
