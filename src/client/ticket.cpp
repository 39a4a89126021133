#include "holdfast/ticket.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>

#include "client/record.hpp"
#include "client/ticket_contents.hpp"
#include "control/convert.hpp"
#include "holdfast/error.hpp"
#include "holdfast/waiting_input.hpp"
#include "protocol/segment.hpp"

namespace holdfast {
namespace {

using client::Field;
using protocol::u16;
using protocol::u32;
using protocol::u64;
using protocol::u8;

constexpr u32 kMagicValue = 0x4846'544b;  // "HFTK"
constexpr u8 kVersionValue = 1;

constexpr Field<u32> kMagic{0};
constexpr Field<u8> kVersion{4};
constexpr Field<u8> kFlags{5};
constexpr Field<u8> kLocalScale{6};
constexpr Field<u8> kPeerScale{7};
constexpr Field<u64> kId{8};
constexpr Field<u64> kTableId{16};
constexpr Field<u64> kRecordsId{24};
constexpr Field<u64> kMadeAt{32};
constexpr std::size_t kLocalIp = 40;
constexpr std::size_t kPeerIp = 56;
constexpr Field<u16> kLocalPort{72};
constexpr Field<u16> kPeerPort{74};
constexpr Field<u16> kPeerMss{76};
constexpr Field<u16> kServicePort{78};
constexpr Field<u32> kLocalIsn{80};
constexpr Field<u32> kPeerIsn{84};
constexpr Field<u32> kTimestamp{88};
constexpr Field<u32> kScope{92};
// Release 0.6.0 passes over these, and would refuse a new flag.
constexpr std::size_t kTerminalIp = 96;
constexpr Field<u16> kTerminalPort{112};
constexpr Field<u8> kAwaitsHeader{114};
constexpr Field<u32> kHeaderSize{116};

enum Flag : u8 { kProtected = 1, kOutbound = 2, kScaling = 4, kSack = 8, kTimestamps = 16 };
constexpr u8 kKnownFlags = 31;

u8 flags_of(const client::TicketContents& contents) {
  const protocol::Agreed& agreed = contents.facts.agreed;
  const auto bit = [](bool set, Flag flag) { return set ? flag : 0; };
  return static_cast<u8>(bit(contents.is_protected, kProtected) | bit(agreed.outbound, kOutbound) |
                         bit(agreed.scaling, kScaling) | bit(agreed.sack, kSack) |
                         bit(agreed.timestamps, kTimestamps));
}

[[noreturn]] void refuse(const std::string& why) {
  throw std::system_error(Errc::damaged_ticket, why);
}

}  // namespace

Ticket Ticket::parse(std::span<const std::byte> bytes) {
  if (bytes.size() != kSize) refuse(fmt::format("{} bytes instead of {}", bytes.size(), kSize));
  if (kMagic.get(bytes) != kMagicValue) refuse("not a ticket");
  if (!client::is_sealed(bytes)) refuse("wrong checksum");
  if (kVersion.get(bytes) != kVersionValue) {
    refuse(fmt::format("version {} is not known to this library", kVersion.get(bytes)));
  }
  if (kId.get(bytes) == 0 || (kFlags.get(bytes) & ~kKnownFlags) != 0 ||
      std::max(kLocalScale.get(bytes), kPeerScale.get(bytes)) > protocol::kMaxScale) {
    refuse("a field is out of range");
  }
  Ticket ticket;
  std::ranges::copy(bytes, ticket.bytes_.begin());
  return ticket;
}

std::uint64_t Ticket::id() const { return kId.get(bytes_); }
Address Ticket::local() const { return control::local_of(client::decode(*this).flow); }
Address Ticket::wire_peer() const { return control::peer_of(client::decode(*this).flow); }
bool Ticket::outbound() const { return (kFlags.get(bytes_) & kOutbound) != 0; }
bool Ticket::is_protected() const { return (kFlags.get(bytes_) & kProtected) != 0; }
bool Ticket::awaits_header() const { return kAwaitsHeader.get(bytes_) != 0; }
std::size_t Ticket::header_size() const { return kHeaderSize.get(bytes_); }

Address Ticket::peer() const {
  if (header_size() == 0) return wire_peer();
  Address terminal{.port = kTerminalPort.get(bytes_)};
  std::memcpy(terminal.ip.data(), &bytes_[kTerminalIp], terminal.ip.size());
  return terminal;
}

WaitingInput::Name WaitingInput::Name::of(const Ticket& ticket) {
  const bool is_named = ticket.header_size() != 0;
  return {ticket.id(), ticket.local(), ticket.wire_peer(),
          is_named ? tag_of(control::terminal_at(ticket.peer())) : 0};
}

Ticket client::with_header(const Ticket& ticket, const std::optional<ProxyHeader>& header) {
  std::array<std::byte, Ticket::kSize> bytes{};
  std::ranges::copy(ticket.bytes(), bytes.begin());
  kAwaitsHeader.set(bytes, header ? 0 : 1);
  if (header) {
    const Address terminal = header->source.value_or(ticket.wire_peer());
    std::memcpy(&bytes[kTerminalIp], terminal.ip.data(), terminal.ip.size());
    kTerminalPort.set(bytes, terminal.port);
    kHeaderSize.set(bytes, static_cast<u32>(header->size));
  }
  seal(bytes);
  return Ticket::parse(bytes);
}

Ticket client::encode(const TicketContents& contents) {
  const auto& [flow, facts] = std::tie(contents.flow, contents.facts);
  std::array<std::byte, Ticket::kSize> bytes{};
  kMagic.set(bytes, kMagicValue);
  kVersion.set(bytes, kVersionValue);
  kFlags.set(bytes, flags_of(contents));
  kLocalScale.set(bytes, facts.agreed.local_scale);
  kPeerScale.set(bytes, facts.agreed.peer_scale);
  kId.set(bytes, facts.id);
  kTableId.set(bytes, facts.table_id);
  kRecordsId.set(bytes, contents.records_id);
  kMadeAt.set(bytes, contents.made_at_ms);
  std::memcpy(&bytes[kLocalIp], &flow.local, sizeof flow.local);
  std::memcpy(&bytes[kPeerIp], &flow.peer, sizeof flow.peer);
  kLocalPort.set(bytes, flow.local_port);
  kPeerPort.set(bytes, flow.peer_port);
  kPeerMss.set(bytes, facts.agreed.peer_mss);
  kServicePort.set(bytes, contents.service_port);
  kLocalIsn.set(bytes, facts.local_isn.raw);
  kPeerIsn.set(bytes, facts.peer_isn.raw);
  kTimestamp.set(bytes, contents.timestamp.raw);
  kScope.set(bytes, contents.scope);
  seal(bytes);
  return Ticket::parse(bytes);
}

client::TicketContents client::decode(const Ticket& ticket) {
  const std::span<const std::byte> bytes = ticket.bytes();
  const auto has = [flags = kFlags.get(bytes)](Flag flag) { return (flags & flag) != 0; };
  TicketContents contents{
      .flow = {.local_port = kLocalPort.get(bytes), .peer_port = kPeerPort.get(bytes)},
      .facts = {.id = kId.get(bytes),
                .table_id = kTableId.get(bytes),
                .local_isn = {kLocalIsn.get(bytes)},
                .peer_isn = {kPeerIsn.get(bytes)},
                .agreed = {.peer_mss = kPeerMss.get(bytes),
                           .local_scale = kLocalScale.get(bytes),
                           .peer_scale = kPeerScale.get(bytes),
                           .scaling = has(kScaling),
                           .sack = has(kSack),
                           .timestamps = has(kTimestamps),
                           .outbound = has(kOutbound)}},
      .records_id = kRecordsId.get(bytes),
      .made_at_ms = kMadeAt.get(bytes),
      .timestamp = {kTimestamp.get(bytes)},
      .scope = kScope.get(bytes),
      .service_port = kServicePort.get(bytes),
      .is_protected = has(kProtected)};
  std::memcpy(&contents.flow.local, &bytes[kLocalIp], sizeof contents.flow.local);
  std::memcpy(&contents.flow.peer, &bytes[kPeerIp], sizeof contents.flow.peer);
  return contents;
}

std::uint64_t client::wall_clock_ms() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<u64>(std::chrono::duration_cast<std::chrono::milliseconds>(now).count());
}

}  // namespace holdfast
