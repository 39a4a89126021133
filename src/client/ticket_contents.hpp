// What is inside a Ticket. docs/ticket-format.md gives the layout.
#pragma once

#include <cstdint>

#include "holdfast/proxy_header.hpp"
#include "holdfast/ticket.hpp"
#include "protocol/facts.hpp"

namespace holdfast::client {

struct TicketContents {
  protocol::Flow flow{};
  protocol::Facts facts{};
  std::uint64_t records_id = 0;  // Of the file that has its version record.
  std::uint64_t made_at_ms = 0;  // Wall clock, because the other clocks restart with the host.
  protocol::Seq timestamp{};     // Our TSval at that moment.
  std::uint32_t scope = 0;       // The interface of a link-local peer.
  std::uint16_t service_port = 0;
  bool is_protected = false;
};

Ticket encode(const TicketContents& contents);
TicketContents decode(const Ticket& ticket);
// Without a header, the ticket awaits one.
Ticket with_header(const Ticket& ticket, const std::optional<ProxyHeader>& header);

std::uint64_t wall_clock_ms();

}  // namespace holdfast::client
