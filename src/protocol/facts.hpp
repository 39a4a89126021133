// What identifies a session and never changes. A ticket is a Flow and its Facts.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

struct Ip {
  u32 words[4];  // Network order. IPv4 is kept as ::ffff:a.b.c.d.
};

struct Flow {
  Ip local;
  Ip peer;
  u16 local_port;  // Host order.
  u16 peer_port;
};

// Whom a balancer's connection is for, by its PROXY header. All zero until an owner has said so.
struct Terminal {
  Ip ip;
  u16 port;
  bool is_named;
};

// Zero for one that is not named. Addresses that share a tag only wait for each other.
HOLDFAST_INLINE constexpr u32 tag_of(const Terminal& terminal) {
  u32 hash = 0;
  for (const u32 word : terminal.ip.words) hash = (hash ^ word ^ word >> 16) * 0x9e37'79b1;
  return terminal.is_named ? hash | 1 : 0;
}

// The options agreed on the wire.
struct Agreed {
  u16 peer_mss;    // Zero if the peer named none.
  u8 local_scale;  // Both zero unless `scaling`.
  u8 peer_scale;
  bool scaling;
  bool sack;
  bool timestamps;
  bool outbound;  // We sent the SYN.
};

struct Facts {
  u64 id;
  u64 table_id;  // The table that saw the handshake, and perhaps kIsnInDoubt.
  Seq local_isn;
  Seq peer_isn;
  Agreed agreed;
};

// A bit that no table's id has. The table was lost before anyone had claimed the session, so its
// Facts::peer_isn is the socket's, which may be shifted (shift.hpp). Only the peer can tell. It is
// kept there because every release carries that field into tickets and version records.
constexpr u64 kIsnInDoubt = 1 << 8;

HOLDFAST_INLINE constexpr bool is_isn_in_doubt(const Facts& facts) {
  return (facts.table_id & kIsnInDoubt) != 0;
}

HOLDFAST_INLINE constexpr u64 first_table(const Facts& facts) {
  return facts.table_id & ~kIsnInDoubt;
}

// A table's id holds a count of the host's tables: its low byte in bits 0 to 7, and its high byte
// in bits 16 to 23.
HOLDFAST_INLINE constexpr u16 count_in(u64 table_id) {
  return static_cast<u16>((table_id >> 8 & 0xff00) | (table_id & 0xff));
}

HOLDFAST_INLINE constexpr u64 table_id_of(u16 count, u64 random) {
  return (random | 1) << 24 | (u64{count} & 0xff00) << 8 | (count & 0xff);
}

// Never zero for two different tables, even if the count was not kept. A count that has gone back
// was lost, and only its low byte is used.
HOLDFAST_INLINE constexpr u16 tables_between(u64 earlier_id, u64 later_id) {
  u16 tables = static_cast<u16>(count_in(later_id) - count_in(earlier_id));
  if (tables >= 0x8000) tables &= 0xff;
  return tables == 0 && earlier_id != later_id ? 1 : tables;
}

// What a service does about peers that hang up on their uncommitted input. See abandoned.hpp.
enum class Abandoned : u8 { serve, detect, drop };

// Why a session ended.
enum class Reason : u8 {
  none,
  finished,
  reset_by_peer,
  aborted,
  reset_by_operator,
  hold_expired,
  input_behind,
  input_ahead,
  output_missing,
  unproven,  // The table was lost while the session had no version.
  filter_bypassed,
  stale_store,  // The store does not have the recorded version, and does not continue it.
  no_record,    // The version record is missing or damaged.
  rebooted,     // The ticket is from an earlier boot of the host.
  abandoned,    // Its peer closed behind input that no store had, and the service drops such.
  // The rest are `aborted` with a holdfast::ResetCause, in that order. They are for the operator.
  message_too_long,
  bad_message,
  handler_failed,
  crashes_application,
  over_limit,
  timed_out,
  tls_failed,
  socket_misused,
};

// What owners and version records are told, since a library of any release may read it.
HOLDFAST_INLINE constexpr Reason without_cause(Reason reason) {
  const bool is_cause = reason >= Reason::message_too_long && reason <= Reason::socket_misused;
  return is_cause ? Reason::aborted : reason;
}

static_assert(sizeof(Flow) == 36 && sizeof(Facts) == 32, "padding would reach keys and tickets");

}  // namespace holdfast::protocol
