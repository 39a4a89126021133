// Between the filter's types and the public ones.
#pragma once

#include <cstdint>

#include "holdfast/address.hpp"
#include "holdfast/error.hpp"
#include "holdfast/health.hpp"
#include "protocol/facts.hpp"

namespace holdfast::control {

protocol::Ip ip_of(const Address& address);
Address address_of(const protocol::Ip& ip, std::uint16_t port);

protocol::Flow flow_of(const Address& local, const Address& peer);
Address local_of(const protocol::Flow& flow);
Address peer_of(const protocol::Flow& flow);
protocol::Terminal terminal_at(const Address& address);
// The terminal if it is named, and otherwise the flow's peer.
Address peer_of(const protocol::Flow& flow, const protocol::Terminal& terminal);
bool is_link_local(const protocol::Flow& flow);
// Whether a listener that is bound there takes connections to `local`. [::] takes both families.
bool accepts(const Address& bound, const Address& local);

// Errc::gone for Reason::none and for a reason that this version does not know.
Errc errc_of(protocol::Reason reason);
protocol::Reason reason_of(ResetCause cause);

}  // namespace holdfast::control
