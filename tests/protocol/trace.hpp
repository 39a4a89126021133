// Drives one session, with every number given as a stream offset. Both initial sequence numbers and
// our clock lie just below the wrap. The invariants are checked after every step.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/commit_with_reply.hpp"
#include "protocol/from_peer.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/handshake.hpp"
#include "protocol/invariants.hpp"
#include "protocol/serve.hpp"

namespace holdfast::protocol {

// A segment, spelled as its differences from a plain ACK.
struct Line {
  Offset seq = 0;
  u32 length = 0;
  Offset ack = 0;
  u16 window = 1000;
  u8 flags = kAck;
  std::optional<std::pair<Offset, Offset>> sack;
  Seq echo{};
  bool partial = false;
  Millis age = 0;  // Of a peer's TSval.
};

// A store's position, or a version record's.
struct Stored {
  Offset input = 0;
  Offset output_begin = 0;
  Offset output_end = 0;
  u16 flags = 0;
  u16 seq_bands = 0;
};

// What the peer's SYN says, once the filter has restricted it.
struct Stack {
  bool sack = false;
  bool timestamps = true;
  Kin kin = Kin::unknown;
  std::optional<u8> scale;
};

// Each step returns what came of it, in words: "peer: seq 0 ack 6 win 994", "socket: ..." or "".
class Trace {
 public:
  static constexpr Millis kHoldMs = 60'000;

  // The first socket is not `shifted` if a release before 0.5.0 has opened it.
  explicit Trace(bool claimed = true, bool shifted = true, const Stack& stack = {.sack = true})
      : first_peer_isn_(kPeerIsn - peer_shift(shifted)) {
    Opening opening{.ours = syn(kLocalIsn), .theirs = syn(kPeerIsn)};
    opening.theirs.permits_sack = stack.sack;
    opening.theirs.has_timestamps = stack.timestamps;
    opening.theirs.kin = stack.kin;
    opening.ours.has_scale = opening.theirs.has_scale = stack.scale.has_value();
    opening.theirs.scale = stack.scale.value_or(0);
    opening.ours_at = opening.theirs_at = world_.now;
    opening.ifindex = opening.service = 1;
    opening.protect = true;
    opening.shifted = shifted;
    establish(session_, opening, 1, 1, world_.now);
    facts_ = session_.facts;
    detail_.splice.cookie = cookie_;
    if (claimed) call(Op::claim);
  }
  explicit Trace(const Stack& stack) : Trace(true, true, stack) {}

  [[nodiscard]] const Session& session() const { return session_; }
  [[nodiscard]] Status status() const { return status_; }
  [[nodiscard]] u16 flags() const { return flags_; }
  [[nodiscard]] u16 seq_bands() const { return seq_bands_; }
  [[nodiscard]] const Detail& detail() const { return detail_; }
  [[nodiscard]] const Segment& last() const { return last_; }
  [[nodiscard]] Millis now() const { return world_.now; }
  [[nodiscard]] Millis next_tick_in() const { return delay_; }
  void wait(Millis time) { world_.now += time; }
  void knock() { world_.called_at = world_.now; }
  void set_credit(Credit credit) { credit_ = credit; }
  void set_socket_exists(bool exists) { world_.socket_exists = exists; }

  std::string peer_sends(const Line& line) {
    last_ = build(line, kPeerIsn, kLocalIsn);
    Arrival arrival{};
    from_peer(session_, last_, metered(), arrival);
    if (arrival.copy.length != 0) finish_copy(session_, arrival.copy.length);
    check();
    if (arrival.verdict == Verdict::pass) return spell(last_, false);
    if (arrival.verdict == Verdict::pass_and_answer) {
      return spell(last_, false) + "; " + spell(arrival.answer, true);
    }
    return arrival.verdict == Verdict::answer ? spell(last_, true) : "";
  }

  std::string socket_sends(const Line& line) {
    last_ = build(line, socket_isn_, sockets_peer_isn_);
    return leave(cookie_);
  }

  std::string new_socket_sends_syn() {
    last_ = syn(Seq{0x7fff'fffe});
    socket_isn_ = last_.seq - session_.splice.output_start;
    return leave(cookie_);
  }

  // A new socket whose SYN the host has dropped answers the one that it was given.
  std::string new_socket_sends_syn_ack(Offset ack) {
    socket_isn_ = Seq{0x7fff'fffe} - session_.splice.output_start;
    const Offset seq = session_.splice.output_start - 1;
    return socket_sends({.seq = seq, .ack = ack, .flags = kSyn | kAck});
  }

  // A rule of the host's answers the peer's SYN with a RST.
  void host_rejects_syn() {
    last_ = {.ack = sockets_peer_isn_ + 1, .flags = kRst | kAck};
    leave(0);
  }

  std::string old_socket_sends(const Line& line) {
    last_ = build(line, kLocalIsn, first_peer_isn_);
    return leave(kFirstCookie);
  }

  // As the filter does it, a lost entry first.
  std::string call(Op op, Offset input = 0, u16 flags = 0, Reason reason = Reason::none) {
    return call(op, Call{.flags = flags, .reason = reason, .id = facts_.id, .input = input});
  }

  // The daemon reports a segment that found no entry.
  std::string answer_late(const Line& line, u16 flags = kPeerWaits) {
    const Segment segment = build(line, kPeerIsn, kLocalIsn);
    return call(Op::answer, Call{.flags = flags,
                                 .id = facts_.id,
                                 .missed = {segment.seq, segment.ack},
                                 .window = segment.window + 1U});
  }

  std::string call(Op op, Call entry) {
    Made made{};
    world_.cookie = owner_;
    knock();
    if (session_.facts.id == 0) {
      status_ =
          makes_entry(op) ? may_refill(op, entry, detail_, world_.table_id) : Status::not_found;
      if (status_ != Status::ok) return "";
      refill(session_, kWho.service, entry, detail_, world_);
    }
    serve(session_, op, kWho, entry, detail_, metered(), made);
    check();
    status_ = entry.status;
    flags_ = entry.flags;
    delay_ = entry.delay_ms;
    seq_bands_ = entry.seq_bands;
    std::string words;
    for (u32 i = 0; i < made.count; ++i) {
      last_ = made[i];
      words += (i == 0 ? "" : "; ") + spell(last_, true);
    }
    if (made.prompts) words += (words.empty() ? "" : "; ") + spell(made.prompt, false);
    return words;
  }

  std::string commit(Offset input, u16 flags = 0) { return call(Op::update, input, flags); }

  // Whether that segment of the socket's would take the commit from the owner's page.
  bool commits_with(const Line& reply, Offset input, bool owner_alive = true) {
    World world = world_;
    world.cookie = cookie_;
    world.owner_alive = owner_alive;
    const bool taken =
        commit_with_reply(session_, build(reply, socket_isn_, sockets_peer_isn_), input, world);
    check();
    return taken;
  }

  // Waits as long as the last tick asked for.
  std::string tick() {
    wait(wants_first_tick(session_) ? kFirstGapMs : delay_);
    return call(Op::tick);
  }

  void kill_application() {
    world_.owner_alive = world_.socket_exists = false;
    call(Op::tick);
    ++owner_;
  }

  void lose_table() {
    session_ = {};
    ++world_.table_id;
  }

  // As if the table had been lost before the claim, so that the facts are the socket's own.
  void take_facts_from_socket() {
    lose_table();
    facts_.table_id = world_.table_id | kIsnInDoubt;
    facts_.peer_isn = first_peer_isn_;
    detail_.splice.shifted = 0;
  }

  // The daemon's answer to a table loss.
  void lose_table_and_refill(const Stored& record) {
    const Detail::Link link = detail_.splice;
    lose_table();
    present(record);
    detail_.splice = link;
    call(Op::refill, record.input, record.flags);
  }

  // The daemon brings input from the lost table's copy.
  Status deposit(Offset input, u32 length) {
    CopyJob job{};
    ChunkRange freed{};
    const Call entry{.id = facts_.id, .input = input, .length = length};
    const Status status = protocol::deposit(session_, entry, job, freed, world_.now);
    if (job.length != 0) finish_copy(session_, job.length);
    check();
    return status;
  }

  std::string refuse(const Stored& stored, Reason reason) {
    present(stored);
    return call(Op::refuse, stored.input, stored.flags, reason);
  }

  // The living owner's answer to it. `socket` needs only the socket's counters.
  std::string adopt(Offset input, Detail socket, u16 flags = 0) {
    socket.facts = facts_;
    socket.ts_now = wire_clock();
    socket.splice = detail_.splice;
    detail_ = socket;
    return call(Op::adopt, input, flags);
  }

  std::string arm(const Stored& stored) {
    present(stored);
    detail_.splice.cookie = ++cookie_;
    std::string refusal = call(Op::arm, stored.input, stored.flags);
    if (status_ == Status::ok) {
      world_.owner_alive = true;
      if (!is_isn_in_doubt(session_.facts)) sockets_peer_isn_ = kPeerIsn - kPeerShift;
    }
    return refusal;
  }

  // Arms, and if that works connects a new socket and settles. A `twin` of the first socket happens
  // to start with the very SEQ and TSval that the wire has.
  std::string resume(const Stored& stored, bool twin = false) {
    std::string refusal = arm(stored);
    if (status_ != Status::ok) return refusal;
    world_.socket_exists = true;
    const Seq isn = twin ? kLocalIsn + session_.splice.output_start : Seq{0x7fff'fffe};
    last_ = syn(isn);
    if (twin) last_.tsval = read_clock(session_.clock, world_.now);
    leave(cookie_);
    syn_ack_ = last_;
    socket_isn_ = isn - session_.splice.output_start;
    const Splice& splice = session_.splice;
    after_handshake_ = socket_sends(
        syn_ack_.has(kAck)
            ? Line{.seq = splice.output_start, .ack = splice.input_start}
            : Line{
                  .seq = splice.output_start - 1, .ack = splice.input_start, .flags = kSyn | kAck});
    return call(Op::settle);
  }
  [[nodiscard]] const Segment& syn_ack() const { return syn_ack_; }
  // What the new socket's first ACK drew.
  [[nodiscard]] const std::string& after_handshake() const { return after_handshake_; }

 private:
  static constexpr Seq kLocalIsn{0xffff'fffd};
  static constexpr Seq kPeerIsn{0xffff'fffc};
  static constexpr u64 kFirstCookie = 10;
  static constexpr Claimant kWho{.store_id = 1, .service = 1};

  void check() const { EXPECT_STREQ(check_invariants(session_), nullptr); }

  const World& metered() {
    world_.credit = is_metered(session_, world_.now) ? credit_ : Credit::unlimited;
    return world_;
  }

  void present(const Stored& stored) {
    detail_ = {.facts = facts_,
               .output_begin = stored.output_begin,
               .output_end = stored.output_end,
               .ts_now = wire_clock(),
               .seq_bands = stored.seq_bands};
  }

  [[nodiscard]] Segment syn(Seq isn) const {
    return {.seq = isn,
            .window = 1000,
            .flags = kSyn,
            .tsval = clock(),
            .has_timestamps = true,
            .has_scale = facts_.agreed.scaling,
            .permits_sack = true,
            .mss = 1460};
  }

  [[nodiscard]] Seq wire_clock() const { return Seq{0xffff'ff00} + (world_.now - 1000); }

  // Each new socket's clock is far behind the last one's.
  [[nodiscard]] Seq clock() const {
    return wire_clock() - static_cast<i64>(cookie_ - kFirstCookie) * 9999;
  }

  [[nodiscard]] Segment build(const Line& line, Seq own, Seq other) const {
    Segment segment{.seq = own + (line.seq + 1),
                    .ack = other + (line.ack + 1),
                    .length = line.length,
                    .window = line.window,
                    .flags = line.flags,
                    .partial = line.partial,
                    .tsval = own == kPeerIsn ? wire_clock() - line.age : clock(),
                    .tsecr = line.echo,
                    .has_timestamps = true,
                    .has_scale = facts_.agreed.scaling};
    if (line.sack) {
      segment.sack_count = 1;
      segment.sacks[0] = {other + (line.sack->first + 1), other + (line.sack->second + 1)};
    }
    return segment;
  }

  std::string leave(u64 cookie) {
    world_.cookie = cookie;
    const Verdict verdict = from_socket(session_, last_, metered());
    check();
    if (verdict == Verdict::pass) return spell(last_, true);
    return verdict == Verdict::answer ? spell(last_, false) : "";
  }

  [[nodiscard]] std::string spell(const Segment& segment, bool to_peer) const {
    const Seq own = (to_peer ? kLocalIsn : sockets_peer_isn_) + 1;
    const Seq other = (to_peer ? kPeerIsn : socket_isn_) + 1;
    std::string words = to_peer ? "peer:" : "socket:";
    if (segment.has(kRst)) {
      return words + (to_peer ? fmt::format(" RST {}", segment.seq - own) : " RST");
    }
    if (!to_peer && segment.flags == kSyn) return words + fmt::format(" SYN {}", segment.seq - own);
    if (to_peer && segment.has(kSyn)) return words + (segment.has(kAck) ? " SYN-ACK" : " SYN");
    words += fmt::format("{} seq {}", segment.has(kFin) ? " FIN" : "", segment.seq - own);
    if (segment.length != 0) words += fmt::format("+{}", segment.length);
    words += fmt::format(" ack {} win {}", segment.ack - other, segment.window);
    for (u32 i = 0; i < segment.sack_count; ++i) {
      words +=
          fmt::format(" sack {}-{}", segment.sacks[i].left - other, segment.sacks[i].right - other);
    }
    return words;
  }

  Session session_{};
  World world_{
      .now = 1000, .hold_ms = kHoldMs, .table_id = 1, .owner_alive = true, .socket_exists = true};
  Credit credit_ = Credit::unlimited;
  Facts facts_{};
  Detail detail_{};
  Segment last_{};
  Segment syn_ack_{};
  Status status_ = Status::untouched;
  u16 flags_ = 0;
  u16 seq_bands_ = 0;
  Millis delay_ = 0;
  std::string after_handshake_;
  u64 owner_ = 1;
  u64 cookie_ = kFirstCookie;
  Seq socket_isn_ = kLocalIsn;
  Seq first_peer_isn_;  // As the first socket sees it.
  Seq sockets_peer_isn_ = first_peer_isn_;
};

}  // namespace holdfast::protocol
