#include "control/convert.hpp"

#include <bit>

namespace holdfast::control {

protocol::Ip ip_of(const Address& address) { return std::bit_cast<protocol::Ip>(address.ip); }

Address address_of(const protocol::Ip& ip, std::uint16_t port) {
  return {.ip = std::bit_cast<decltype(Address::ip)>(ip), .port = port};
}

protocol::Flow flow_of(const Address& local, const Address& peer) {
  return {ip_of(local), ip_of(peer), local.port, peer.port};
}

Address local_of(const protocol::Flow& flow) { return address_of(flow.local, flow.local_port); }
Address peer_of(const protocol::Flow& flow) { return address_of(flow.peer, flow.peer_port); }

protocol::Terminal terminal_at(const Address& address) {
  return {ip_of(address), address.port, true};
}

Address peer_of(const protocol::Flow& flow, const protocol::Terminal& terminal) {
  return terminal.is_named ? address_of(terminal.ip, terminal.port) : peer_of(flow);
}

bool is_link_local(const protocol::Flow& flow) {
  const auto has_prefix = [](const Address& end) {
    return end.ip[0] == 0xfe && end.ip[1] >> 6 == 2;
  };
  return has_prefix(local_of(flow)) || has_prefix(peer_of(flow));
}

bool accepts(const Address& bound, const Address& local) {
  static const Address any_ipv4 = Address::parse("0.0.0.0:1");
  return bound.port == local.port && (bound.ip == local.ip || bound.ip == Address{}.ip ||
                                      (bound.ip == any_ipv4.ip && local.family() == AF_INET));
}

protocol::Reason reason_of(ResetCause cause) {
  using protocol::Reason;
  constexpr int kShift = static_cast<int>(Reason::abandoned);
  static_assert(static_cast<int>(ResetCause::socket_misused) + kShift ==
                static_cast<int>(Reason::socket_misused));
  return cause == ResetCause::aborted ? Reason::aborted
                                      : static_cast<Reason>(static_cast<int>(cause) + kShift);
}

Errc errc_of(protocol::Reason reason) {
  using protocol::Reason;
  switch (protocol::without_cause(reason)) {
    case Reason::finished:
      return Errc::finished;
    case Reason::reset_by_peer:
    case Reason::abandoned:
      return Errc::reset_by_peer;
    case Reason::aborted:
      return Errc::aborted;
    case Reason::reset_by_operator:
      return Errc::reset_by_operator;
    case Reason::hold_expired:
      return Errc::hold_expired;
    case Reason::input_behind:
      return Errc::input_behind;
    case Reason::input_ahead:
      return Errc::input_ahead;
    case Reason::output_missing:
      return Errc::output_missing;
    case Reason::unproven:
      return Errc::unproven;
    case Reason::filter_bypassed:
      return Errc::filter_bypassed;
    case Reason::stale_store:
      return Errc::stale_store;
    case Reason::no_record:
      return Errc::no_record;
    case Reason::rebooted:
      return Errc::rebooted;
    default:
      return Errc::gone;
  }
}

}  // namespace holdfast::control
