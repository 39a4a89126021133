// Calls: how the client library and the daemon ask the filter to do something.
//
// A call is a UDP datagram that a socket sends to its own address on 127.0.0.1 (any
// port), with SO_NO_CHECK and IP_RECVERR set. The filter takes it on the loopback device, inside
// the sender's system call, so it needs neither privileges nor a running daemon. The socket's
// cookie says who is calling. The datagram is a CallHeader and `count` entries of stride(op) bytes,
// in host byte order. The filter writes the results into it and lets it through as the reply.
#pragma once

#include "protocol/facts.hpp"

namespace holdfast::protocol {

constexpr u32 kCallMagic = 0x4846'4331;
constexpr u16 kCallVersion = 1;
constexpr u32 kMaxEntries = 64;
constexpr u32 kMaxFetches = 32;
constexpr u32 kFetchBytes = 1024;

// An offset that passes the saved mark by kMarkStep needs a new mark first, in either direction.
constexpr Offset kMarkStep = Offset{1} << 30;

enum class Op : u8 {
  // Entries are a Call. `flow` and `id` name the session.
  commit = 1,  // `offset` is the input that is durable. Flags: kInputEnded, kReplyFollows.
  pause,       // Flags: kPaused, or none to go on.
  end_output,  // Lets the FIN through. Made before shutdown(2).
  mark,        // `offset` is acknowledged output that has been saved as a mark.
  close,       // Status::unfinished until the FIN is acknowledged. Made before close(2).
  abort,       // Resets the peer. Also takes an ownerless session of the caller's service.
  inspect,     // Reports status and reason. Takes any session of the caller's service. `offset` is
               // the end of the stored output, or 0. It becomes 0 unless the peer is waiting for
               // us, and else 1 more than the input that is unacknowledged.
  // For the daemon alone. `offset` of a tick, if not zero, is the interface that leads to the peer.
  tick,    // Runs the session's timers, notices a dead owner or socket, and forgets a tombstone.
           // With an id of zero, repeats the SYN-ACK of a handshake on the flow instead.
  reset,   // `reason` says why. Takes an unprotected session too, and only forgets it.
  extend,  // Moves a held session's deadline to `offset` ms from now, never earlier.

  // Entries are a Call and a Detail.
  claim = 32,  // In: flow, splice.cookie. Out: id, facts, ts_now, splice. May be `unprotected`.
               // If the entry was lost: `not_found`, with the table id and both initial numbers in
               // facts, and kUnprotected if it is to be left alone. Adopt it, and claim again.
  arm,         // In: id, facts, ts_now, position, output_mark, splice.cookie. Flags: kInputEnded,
               // kOutputEnded, kPaused, kFresh, kDryRun, kNoRebuild, kWitnessed.
               // Out: facts, ts_now.
  settle,      // After connect(2). Out: splice, vouched. Status::pending until the SYN is seen.
  adopt,       // Restores a live socket's entry after the table was lost. In: everything.
               // Flags: kInputEnded, kPaused, kUnprotected, kOutputEnded (`offset` is the FIN's).

  // Entries are a Call and kFetchBytes of room.
  fetch = 64,  // Copies min(kFetchBytes, splice.input_start - offset) bytes of input from `offset`.
};

enum CallFlag : u8 {
  kInputEnded = 1,
  kReplyFollows = 2,
  kOutputEnded = 2,
  kPaused = 4,
  kFresh = 8,  // Takes a blank session that has no ticket. Only flow, id and the cookie are read.
  kDryRun = 16,
  kNoRebuild = 32,  // The marks cannot vouch for this store: if the entry is lost, reset.
  kUnprotected = 64,
  kWitnessed = 128,    // Arm: the witness knows the session, and the store is not behind it.
  kFinReceived = 128,  // Adopt: Detail::received counts the peer's FIN.
};

enum class Status : u8 {
  untouched,  // No filter saw the call.
  ok,
  ended,        // `reason` says why.
  not_found,    // No such session, or another one has the flow now.
  unprotected,  // The session is plain TCP.
  not_yours,    // Another owner or service has it.
  held,         // Its socket is gone.
  out_of_range,
  unfinished,
  pending,   // Settle: no SYN yet. Tick: tick again in `offset` ms.
  no_route,  // Tick: say which interface leads to the peer.
  table_full,
  // These are set in the header, and no entry has been touched.
  unknown_caller,  // The caller is fenced, or the table was lost.
  busy,            // The table is being moved. Repeat in a millisecond.
  malformed,
};

struct CallHeader {
  u32 magic;
  u16 version;
  Op op;
  Status status;
  u32 serial;  // The caller's own, to match replies.
  u16 count;
  // No reply is wanted. The send succeeds if every entry was ok, and fails with ENOBUFS otherwise;
  // calls can be repeated, so repeat it with a reply to learn more.
  bool quiet;
  u8 unused;
  u8 room[112];  // The filter's, for the segments that it makes.
};

struct Call {
  Flow flow;
  u8 flags;
  Status status;
  Reason reason;
  u8 unused;
  u64 id;
  Offset offset;
};

// In Offsets, a FIN is not counted unless a comment says so.
struct Detail {
  Facts facts;
  // Arm: the application's Position. Adopt: `input` is the commit point; the socket has had
  // `output_begin` acknowledged and has sent up to `output_end`, both counting the FIN.
  Offset input;
  Offset output_begin;
  Offset output_end;
  Offset output_mark;
  Offset vouched;   // The most that earlier sockets can have sent. Keep it for adopt.
  Offset received;  // Adopt: what the socket has received, counting the FIN.
  u32 window;       // Adopt: the socket's receive window, in bytes.
  Seq ts_now;       // Our TSval on the wire at this moment. It runs at 1 kHz.
  // Keep what claim or settle returns, for adopt.
  struct Link {
    u64 cookie;
    Offset input_start;   // Fetch the input from the commit point to here.
    Offset output_start;  // Write the output again from here.
    u32 seq_shift;
    u32 ts_shift;  // The wire's TSval minus the socket's (TCP_TIMESTAMP).
    u32 ifindex;
    u8 scale;
    u8 peer_room;    // Filled in for adopt: room_of() the socket's send window.
    u8 provisional;  // The session was not yet proved.
    u8 witnessed;
  } splice;
};

// A window in one byte, rounded down. kAmpleRoom stands for all that are larger.
constexpr Offset kRoomUnit = 64;
constexpr u8 kAmpleRoom = 255;
HOLDFAST_INLINE constexpr u8 room_of(Offset window) {
  return static_cast<u8>(min<Offset>(window / kRoomUnit, kAmpleRoom));
}

HOLDFAST_INLINE constexpr u32 stride(Op op) {
  if (op >= Op::fetch) return sizeof(Call) + kFetchBytes;
  return op >= Op::claim ? sizeof(Call) + sizeof(Detail) : sizeof(Call);
}

static_assert(sizeof(CallHeader) == 128 && sizeof(Call) == 56 && sizeof(Detail) == 128,
              "a changed layout needs a new kCallVersion");

}  // namespace holdfast::protocol
