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
constexpr u16 kCallVersion = 2;
constexpr u32 kMaxEntries = 64;
constexpr u32 kMaxFetches = 32;
// Each segment that a call makes costs a copy of its datagram.
constexpr u32 kMaxReplies = 8;
constexpr u32 kFetchBytes = 1024;
// A process that waits for the daemon makes an empty call this often. See is_abandoned().
constexpr Millis kHeartbeatGapMs = 200;

// Every call may be repeated. Call::flow and Call::id name the session, and each operation lists
// the other fields that it reads (In) and writes (Out).
enum class Op : u8 {
  // Entries are a Call.
  update = 1,  // The whole state of a live session, so any doubt is settled by sending it again.
               // In: input, kInputEnded, kPaused, kShutDown, kReplyFollows. Out: kSeqAhead.
  close,       // Made before close(2). Status::unfinished until the FIN is acknowledged.
  abort,       // Resets the peer. Also takes a held session of the caller's service.
  inspect,     // Reports status and reason. Takes any session of the caller's service.
  // For the daemon alone.
  tick,  // Runs the session's timer, notices a dead owner or socket, ends a hold that is over, and
         // forgets a tombstone. With an id of zero, repeats a kept SYN or a SYN-ACK instead.
         // Out, with Status::pending: delay_ms. Status::unfinished if it has to wait for the meter.
  reset,   // Resets the peer. An unprotected session is only forgotten. In: reason. With `finished`
           // or `reset_by_peer`, a refilled session becomes a tombstone that sends no RST.
  extend,  // Moves a held session's deadline, never to an earlier time. In: delay_ms.
  // These three pace a recovery (queue.hpp). Status::out_of_range if there was nothing to send.
  release,  // Lets a queued session send its output, or ask for the rest of its request.
  reopen,   // Takes it out of the queue.
  probe,    // Asks the peer for an ACK, whose round trip a notice reports.
  // For the owner again, after a resume. If the daemon has gone, it reopens a queued session and
  // runs its timer. Out, with Status::pending: delay_ms, and kTended for the next such call.
  tend,
  // For the daemon alone: repeats our last ACK, for a peer whose segment the filter had to drop.
  // One that has aborted answers with its RST again. In: missed, window, and kIfHeld if the segment
  // had input, or kPeerWaits to answer only a keep-alive or a window probe.
  answer,
  guard,    // For the daemon alone: names a live session's socket to filter/exit_guard.hpp.
  owe,      // For the owner: sets Wait::owed_since, even of a session that has ended. In: input,
            // a flag for its Term, and kInputEnded once it will read no more. An id of zero says
            // that the owner has named all that its store owes, and a nonzero input with it that
            // some of what it named at its recovery is still unpaid.
  forgive,  // For the daemon alone: clears that, if `input` is still the Wait::debtor. With
            // kLeftToStore, it only changes the Term.
  ask,     // Has the peer show whether it has a backlog. Takes any session of the caller's service.
  let_go,  // For the owner: holds a live session, if `input` is still its socket's cookie.
  vouch,   // For the owner: sends a held session's witnesses through the host's input rules.

  // Entries are a Call and a Detail. A position is input, output_begin, output_end, kInputEnded
  // and kOutputEnded. A description is id, facts, sent_bound, received, acked, promised_window,
  // ts_now, mark, seq_bands, splice and kPeerWaits.
  claim = 32,  // Takes a new connection, whose id is not yet known. It may be `unprotected`.
               // In: splice.cookie. Out: a description. If the entry was lost: `not_found`, with
               // the table id and both initial numbers in facts, and kUnprotected if it is to be
               // left alone. Adopt it, and claim again.
  describe,    // As inspect. In: output_end. Out: a description.
  arm,         // Lets one new socket take a held session. A position that cannot be right ends it.
               // In: a position, splice.cookie, kPaused, kVersioned, kFresh, kDryRun.
               // Out: a description.
  settle,      // After connect(2). Status::pending until the handshake is done. In: kMayRedo.
               // Out: a description.
  refuse,      // Resets a session that is held and is not to be resumed. If the entry went with an
               // earlier table, as in a reboot, it makes a tombstone that repeats the RST.
               // In: reason, facts, a position, ts_now, ifindex.
  adopt,       // Gives a socket that outlived the table its entry again, refilled or not.
               // In: input, facts, sent_bound, received, acked, sent, window, peer_window, ts_now,
               // splice, kInputEnded, kFinReceived, kPaused, kUnprotected, kShutDown, and with that
               // output_end. Also calm. Out: calm.tables, kShiftKept, kPeerWaits.
  refill,      // For the daemon alone: makes a held entry from a version record, unless the flow
               // has one. In: facts, input, output_end, kInputEnded, kOutputEnded, ts_now,
               // store_id, ifindex, mark, seq_bands, hop_limit, kFresh, kVersioned, past, and
               // a reason if the peer has reset it.
  name,        // Says which terminal a balancer's session is for. In: terminal. Filters up to 0.6.0
               // refuse it. Takes any session of the caller's service.

  // Entries are a Call and a Waiting. These take any session of the caller's service.
  look = 48,  // Describes the session that has the flow, whatever its id.
  survey,     // Describes the next inbound session from that peer's address that has input waiting.
              // In and out: input, which is its place, and table. Both start at zero, and it starts
              // again in another table. Out: flow and kShortlisted. Status::unfinished if it has
              // found none yet, and `not_found` at the end.

  // Entries are a Call and kFetchBytes of room.
  fetch = 64,  // Copies what follows `input` in the input copy, as far as splice.input_start.
  deposit,     // For the daemon alone: gives a refilled session input that a lost table had copied.
               // In: input, length, and that many bytes of the room, which it erases.

  // Entries are a Call, an Errand and kFetchBytes of room. These and `vouch` are for early replies
  // (early.hpp). Status::held says that the session needs a socket.
  peek = 80,  // Copies what follows `input` into the room. Status::unfinished if there is more.
              // With kFresh it first takes the session. In: input, and then the stored output.
              // Status::pending while the input's witness may still be on its way.
  reply,      // Commits `input`, and sends the room's bytes as that output. In: kFresh, at first.
  speakers,   // Names no session. Fills the room with the ids of the store's sessions whose peers
              // have spoken to no socket since `input`, and moves that on. Status::unfinished if
              // there are more. With kFresh it only sets `input`, unless early replies are off.
};

enum CallFlag : u16 {
  kInputEnded = 1 << 0,   // The peer's FIN follows Call::input, and is committed too.
  kOutputEnded = 1 << 1,  // Our FIN follows the stored output.
  kShutDown = 1 << 2,  // This socket has all its output, so its FIN may pass. Before shutdown(2).
  kPaused = 1 << 3,    // The window is not to grow.
  kReplyFollows = 1 << 4,  // Output is about to be written, and can carry the ACK.
  kVersioned = 1 << 5,     // The version record admitted this store. A refilled session needs it.
  kFresh = 1 << 6,         // No store has confirmed the session, so it has no position.
  kDryRun = 1 << 7,        // Changes nothing.
  kUnprotected = 1 << 8,   // The session is plain TCP.
  kFinReceived = 1 << 9,   // Detail::received counts the peer's FIN.
  kPeerWaits = 1 << 10,    // For an ACK, for output or for a window.
  kShiftKept = 1 << 11,    // The filter has read Link::shifted, which none before 0.5.0 does.
  kIfHeld = 1 << 12,       // Reset it only if it is held. Otherwise: Status::out_of_range.
  kIfLive = 1 << 13,       // The same, only if it is live.
  kTended = 1 << 15,       // The owner has taken the session's timer over from the daemon.
  kSeqAhead = 1 << 14,     // Keep Call::seq_bands in the session's record.
  // These three are for Op::owe and Op::forgive alone, and so share their bits with others.
  kWhileServed = 1 << 1,
  kLeftToStore = 1 << 2,
  kPeerIsDeaf = 1 << 3,
  // From Op::inspect alone: no socket has reached the peer since the table was lost.
  kRefilled = 1 << 4,
  // For Op::settle alone: if the socket has missed input, hold the session again and answer
  // Status::unfinished. Filters up to 0.6.0 ignore it.
  kMayRedo = 1 << 4,
  // From Op::survey alone: each entry of a datagram goes on from the last. Up to 0.6.0 none does.
  kShortlisted = 1 << 4,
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
  pending,  // Settle: the handshake is not done. Tick: tick again.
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
  // No reply is wanted. The send succeeds if every entry was ok and had nothing to add. It fails
  // with ENOBUFS otherwise; calls can be repeated, so repeat it with a reply to learn more.
  bool quiet;
  u8 unused;
  u8 room[112];  // The filter's, for the segments that it makes.
};

// What an owner knows of the time before a table loss. All zero if it knows nothing.
struct Calm {
  u16 seconds;  // Since the splice, or since an update or adoption was missed or had kPeerWaits.
  u16 tables;   // How many the session had lost at its last adoption.
};

// Of a segment that the filter had to drop.
struct Missed {
  Seq seq;
  Seq ack;
};

struct Call {
  Flow flow;
  u16 flags;
  Status status;
  Reason reason;  // Why the session has ended, or is to end.
  u64 id;
  union {
    Offset input;  // The end of the input that the caller has, without a FIN.
    Missed missed;
  };
  union {
    u32 ifindex;  // The interface of a link-local peer, whom no route can find. Otherwise zero.
    u32 terminal_tag;  // From look and survey: tag_of() the session that is described.
  };
  union {
    u32 delay_ms;   // From now until the next tick, or the deadline.
    u32 age_ms;     // Of a connection that is adopted before it was claimed.
    u32 length;     // Of a deposit.
    u32 table;      // The generation in which a survey has its place.
    u16 seq_bands;  // As in Detail.
    u32 window;     // One more than a missed segment's field, or zero if that had no ACK.
  };
};

struct Detail {
  Facts facts;
  u64 store_id;  // Of the store that has claimed the session.
  // The stored output, without a FIN.
  Offset output_begin;
  Offset output_end;
  // These four count a FIN.
  Offset sent_bound;  // The most that earlier sockets can have sent. Keep it for adopt.
  Offset received;    // The end of the input that has arrived.
  Offset acked;       // SND.UNA.
  Offset sent;        // The socket's SND.NXT.
  u32 window;         // The socket's RCV.WND, in bytes.
  u32 peer_window;    // The socket's SND.WND, in bytes.
  union {
    u32 promised_window;  // How far past the commit point the peer may send. A socket needs room.
    Calm calm;            // For adopt.
  };
  Seq ts_now;  // Our TSval on the wire at this moment. It runs at 1 kHz.
  // The version record keeps these two, for refill.
  u32 mark;       // Of the socket's segments, after the host's rules. It may choose their uplink.
  u16 seq_bands;  // How many bands of SEQs past the output a later table has to skip.
  u16 hop_limit;  // For refill alone. Zero if it is unknown.
  // Keep what claim or settle returns, for adopt.
  struct Link {
    u64 cookie;
    Offset input_start;   // Fetch the input from the commit point to here.
    Offset output_start;  // Write the output again from here.
    u32 seq_shift;
    u32 ts_shift;  // The wire's TSval minus the socket's (TCP_TIMESTAMP).
    u32 ifindex;
    u16 scale;
    u16 shifted;  // As Session::shifted. Earlier releases carry it as a part of `scale`.
  };
  // What the order of connections needs of the lost table.
  struct Past {
    u64 opened_at_us;
    Millis handled_before;  // No older input was waiting.
    // The session that had the flow before, if this one may still have to wait for it.
    u64 forerunner_id;
    u64 forerunner_store_id;
    u64 forerunner_opened_at_us;
  };
  union {
    Link splice;
    Past past;
    Terminal terminal;
  };
};

struct Errand {
  Offset output_begin;
  Offset output_end;
  // The rest are results.
  Offset acked;       // SND.UNA.
  u16 length;         // Of what the filter has put in the room.
  u16 segment_bytes;  // The most that one reply may carry.
  u16 seq_bands;      // As in Detail. Keep it in the record before the next reply.
  u16 unused;
};

HOLDFAST_INLINE constexpr bool has_errand(Op op) { return op >= Op::peek; }

HOLDFAST_INLINE constexpr bool has_flag(const Call& call, u16 flags) {
  return (call.flags & flags) != 0;
}

HOLDFAST_INLINE constexpr u32 stride(Op op) {
  if (has_errand(op)) return sizeof(Call) + sizeof(Errand) + kFetchBytes;
  if (op >= Op::fetch) return sizeof(Call) + kFetchBytes;
  return op >= Op::claim ? sizeof(Call) + sizeof(Detail) : sizeof(Call);
}

static_assert(sizeof(CallHeader) == 128 && sizeof(Call) == 64 && sizeof(Detail) == 152 &&
                  sizeof(Errand) == 32,
              "a changed layout needs a new kCallVersion");

}  // namespace holdfast::protocol
