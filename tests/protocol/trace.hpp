// Drives one session, with every number given as a stream offset. Both initial sequence numbers and
// our clock lie just below the wrap.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/from_peer.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/handshake.hpp"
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
};

struct Stored {
  Offset input = 0;
  Offset output_begin = 0;
  Offset output_end = 0;
  u8 flags = 0;
};

// Each step returns what came of it, in words: "peer: seq 0 ack 6 win 994", "socket: ..." or "".
class Trace {
 public:
  static constexpr Millis kHoldMs = 60'000;

  Trace() {
    Opening opening{.ours = syn(kLocalIsn), .theirs = syn(kPeerIsn)};
    opening.ours_at = opening.theirs_at = world_.now;
    opening.ifindex = opening.service = 1;
    opening.protect = true;
    establish(session_, opening, 1, 1, world_.now);
    facts_ = session_.facts;
    detail_.splice.cookie = cookie_;
    call(Op::claim);
  }

  [[nodiscard]] const Session& session() const { return session_; }
  [[nodiscard]] Status status() const { return status_; }
  [[nodiscard]] const Detail& detail() const { return detail_; }
  [[nodiscard]] const Segment& last() const { return last_; }
  void wait(Millis time) { world_.now += time; }

  std::string peer_sends(const Line& line) {
    last_ = build(line, kPeerIsn, kLocalIsn);
    Arrival arrival{};
    from_peer(session_, last_, world_, arrival);
    if (arrival.copy.length != 0) finish_copy(session_, arrival.copy.length);
    if (arrival.verdict == Verdict::pass) return spell(last_, false);
    return arrival.verdict == Verdict::answer ? spell(last_, true) : "";
  }

  std::string socket_sends(const Line& line) {
    last_ = build(line, socket_isn_, kPeerIsn);
    return leave(cookie_);
  }

  std::string old_socket_sends(const Line& line) {
    last_ = build(line, kLocalIsn, kPeerIsn);
    return leave(kFirstCookie);
  }

  std::string call(Op op, Offset offset = 0, u8 flags = 0) {
    Call entry{.flags = flags, .id = facts_.id, .offset = offset};
    Made made{};
    world_.cookie = owner_;
    serve(session_, op, kWho, entry, detail_, world_, made);
    status_ = entry.status;
    std::string words;
    for (u32 i = 0; i < made.count; ++i) words += (i == 0 ? "" : "; ") + spell(made[i], true);
    return words;
  }

  void kill_application() {
    world_.owner_alive = world_.socket_exists = false;
    call(Op::tick);
    ++owner_;
  }

  void lose_table() {
    session_ = {};
    world_.table_born_at = world_.now;
    ++world_.table_id;
  }

  // Arms, and if that works connects a new socket and settles. A `twin` of the first socket happens
  // to start with the very SEQ and TSval that the wire has.
  std::string resume(const Stored& stored, bool twin = false) {
    detail_ = {.facts = facts_,
               .input = stored.input,
               .output_begin = stored.output_begin,
               .output_end = stored.output_end};
    detail_.splice.cookie = ++cookie_;
    if (session_.facts.id == 0) rebuild(session_, kWho, {.flags = stored.flags}, detail_, world_);
    std::string refusal = call(Op::arm, 0, stored.flags);
    if (status_ != Status::ok) return refusal;
    world_.owner_alive = world_.socket_exists = true;
    const Seq isn = twin ? kLocalIsn + session_.splice.output_start : Seq{0x7fff'fffe};
    last_ = syn(isn);
    if (twin) last_.tsval = read_clock(session_.clock, world_.now);
    leave(cookie_);
    syn_ack_ = last_;
    socket_isn_ = isn - session_.splice.output_start;
    const Line ack{.seq = session_.splice.output_start, .ack = session_.splice.input_start};
    after_handshake_ = socket_sends(ack);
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

  [[nodiscard]] Segment syn(Seq isn) const {
    return {.seq = isn,
            .window = 1000,
            .flags = kSyn,
            .tsval = clock(),
            .has_timestamps = true,
            .permits_sack = true,
            .mss = 1460};
  }

  // Each new socket's clock is far behind the last one's.
  [[nodiscard]] Seq clock() const {
    return Seq{0xffff'ff00} + (world_.now - 1000) - static_cast<i64>(cookie_ - kFirstCookie) * 9999;
  }

  [[nodiscard]] Segment build(const Line& line, Seq own, Seq other) const {
    Segment segment{.seq = own + (line.seq + 1),
                    .ack = other + (line.ack + 1),
                    .length = line.length,
                    .window = line.window,
                    .flags = line.flags,
                    .tsval = own == kPeerIsn ? Seq{0xffff'ff00} + (world_.now - 1000) : clock(),
                    .has_timestamps = true};
    if (line.sack) {
      segment.sack_count = 1;
      segment.sacks[0] = {other + (line.sack->first + 1), other + (line.sack->second + 1)};
    }
    return segment;
  }

  std::string leave(u64 cookie) {
    world_.cookie = cookie;
    const Verdict verdict = from_socket(session_, last_, world_);
    if (verdict == Verdict::pass) return spell(last_, true);
    return verdict == Verdict::answer ? spell(last_, false) : "";
  }

  [[nodiscard]] std::string spell(const Segment& segment, bool to_peer) const {
    const Seq own = (to_peer ? kLocalIsn : kPeerIsn) + 1;
    const Seq other = (to_peer ? kPeerIsn : socket_isn_) + 1;
    std::string words = to_peer ? "peer:" : "socket:";
    if (segment.has(kRst))
      return words + (to_peer ? fmt::format(" RST {}", segment.seq - own) : " RST");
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
  Facts facts_{};
  Detail detail_{};
  Segment last_{};
  Segment syn_ack_{};
  Status status_ = Status::untouched;
  std::string after_handshake_;
  u64 owner_ = 1;
  u64 cookie_ = kFirstCookie;
  Seq socket_isn_ = kLocalIsn;
};

}  // namespace holdfast::protocol
