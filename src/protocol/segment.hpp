// A TCP segment as the protocol sees it, and what the protocol may decide about one.
#pragma once

#include "protocol/facts.hpp"
#include "protocol/kin.hpp"
#include "protocol/meter.hpp"

namespace holdfast::protocol {

enum Flag : u8 { kFin = 1, kSyn = 2, kRst = 4, kPsh = 8, kAck = 16, kUrg = 32, kEcn = 64 | 128 };

constexpr u32 kMaxSackBlocks = 4;
constexpr u8 kMaxScale = 14;
constexpr Offset kMaxWindowField = 0xffff;

struct SackBlock {
  Seq left;
  Seq right;
};

struct Segment {
  Seq seq;
  Seq ack;
  u32 length;  // Of the payload.
  u16 window;
  u8 flags;
  bool partial;  // A first fragment: its length is unknown and its checksum cannot be verified.
  Seq tsval;
  Seq tsecr;
  bool has_timestamps;
  u8 sack_count;
  // Only on a SYN.
  bool has_scale;
  bool permits_sack;
  u16 mss;
  u8 scale;
  Kin kin;
  SackBlock sacks[kMaxSackBlocks];

  [[nodiscard]] HOLDFAST_INLINE bool has(u8 flag) const { return (flags & flag) != 0; }
  // The sequence space that it takes, other than for a SYN.
  [[nodiscard]] HOLDFAST_INLINE Offset span() const { return Offset{length} + (flags & kFin); }
};

enum class Verdict : u8 {
  pass,         // On its way, as rewritten.
  answer,       // The segment has been replaced by one that goes back to where it came from.
  acknowledge,  // Inside from_peer() only: it is yet to be replaced by our ACK.
  absorb,       // Dealt with; it goes no further.
  defer,  // The socket is told that it could not be sent, and tries again without backing off.
  // Drops, by cause.
  withhold,  // An ACK that must wait for a commit.
  out_of_window,
  stale_socket,
  pass_and_answer,  // From the peer: on its way, and Arrival::answer goes back.
  witness,          // From the peer: it has been replaced by one that goes on (witness.hpp).
};

// What the protocol needs to know about the world for one event.
struct World {
  Millis now;
  Millis hold_ms;
  Millis called_at;  // When any process last made a call. Needed only for a held session's segment.
  u64 table_id;      // Needed only by refill().
  u64 cookie;        // The socket that sent the segment, or the call.
  Abandoned abandoned;  // The service's option. Needed only by arm().
  bool owner_alive;     // Session::owner is still registered.
  // The kernel's socket on this flow. Needed only for a tick, a RST, the settling of an armed
  // session, and if depends_on_socket().
  bool socket_exists;
  Seq socket_expects;  // Its RCV.NXT, in its own numbers.
  Credit credit;       // Unlimited, unless is_metered().
  u16 piece_bytes;     // Of each segment on the wire, if the peer's packet stands for several.
  u16 micro;           // Which microsecond of `now` it is, from 1, or zero if unknown.
  // For Op::peek, the session's number if all its witnesses have passed. For Op::vouch and an early
  // session's input, a new number. Otherwise zero.
  u32 witness;
};

// Segments for the peer that a call has made. The last one goes out `1 + repeats` times.
struct Made {
  static constexpr u32 kMaxSent = 6;

  Segment first;
  Segment second;
  Segment third;
  Segment prompt;  // If `prompts`: for the socket, to draw its SYN-ACK or its deferred output.
  // From Op::reply, if it has a length: for the peer, after the others. From Op::vouch, if
  // `prompts` and it has flags: the witness that goes ahead of `prompt`.
  Segment output;
  u8 count;
  u8 repeats;
  bool prompts;

  HOLDFAST_INLINE Segment& add() { return ++count == 1 ? first : count == 2 ? second : third; }

  // What goes out, repeats included.
  [[nodiscard]] HOLDFAST_INLINE u32 size() const { return count == 0 ? 0 : count + repeats; }
  HOLDFAST_INLINE const Segment& operator[](u32 i) const {
    return i == 0 || count == 1 ? first : i == 1 || count == 2 ? second : third;
  }
};

}  // namespace holdfast::protocol
