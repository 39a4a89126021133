// Feeds bytes to the header parsers, and any series of segments and calls to one session.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdio>
#include <cstdlib>
#include <source_location>

#include "bytes.hpp"
#include "protocol/from_peer.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/handshake.hpp"
#include "protocol/invariants.hpp"
#include "protocol/ip_header.hpp"
#include "protocol/serve.hpp"

namespace holdfast::protocol {
namespace {

void require(bool holds, std::source_location where = std::source_location::current()) {
  if (holds) return;
  std::fprintf(stderr, "%s:%u does not hold\n", where.file_name(), where.line());
  std::abort();
}

// The filter rewrites a header in place, so it must fit, and say the same when read again.
void check_rewrite(const Segment& segment, TcpHeader header) {
  require(encode(segment, header) <= header.bytes());
  Segment again{};
  decode(header, again);
  require(again.seq == segment.seq && again.ack == segment.ack && again.flags == segment.flags);
  require(again.has_timestamps == segment.has_timestamps);
  require(!again.has_timestamps || (again.tsval == segment.tsval && again.tsecr == segment.tsecr));
  if (segment.has(kSyn)) {
    require(again.mss == segment.mss && again.has_scale == segment.has_scale &&
            again.permits_sack == segment.permits_sack);
    return;
  }
  require(again.sack_count == segment.sack_count);
  require(std::memcmp(again.sacks, segment.sacks, again.sack_count * sizeof(SackBlock)) == 0);
}

void parse_packet(const Bytes& bytes, bool v6) {
  IpPacket packet{};
  TcpHeader header{};
  if (!parse_ip(bytes, 0, v6, packet) || !bytes.read(packet.transport_at, &header, kMinTcpBytes) ||
      header.bytes() < kMinTcpBytes || !bytes.read(packet.transport_at, &header, header.bytes())) {
    return;
  }
  require(packet.transport_at >= (v6 ? kIpv6Bytes : kIpv4Bytes));
  Segment segment{};
  decode(header, segment);
  require(segment.sack_count <= kMaxSackBlocks && segment.scale <= kMaxScale);
  check_rewrite(segment, header);
}

class Driver {
 public:
  explicit Driver(FuzzedDataProvider& input) : input_(input) {
    Opening opening{.ours_at = 1, .theirs_at = 1, .ifindex = 1, .service = 1, .protect = true};
    opening.ours = segment({any<u32>()}, {});
    opening.theirs = segment({any<u32>()}, {});
    opening.shifted = !any<bool>();
    establish(s_, opening, 1, 1, world_.now);
  }

  void step() {
    world_.now += any<bool>() ? any<u16>() : 0;
    world_.cookie = any<u8>() % 3;
    if (world_.cookie != 0) world_.called_at = world_.now;
    world_.owner_alive = any<u8>() % 8 != 1;
    world_.socket_exists = any<bool>();
    acknowledged_ = s_.in.last_ack_sent;
    switch (any<u8>() % 3) {
      case 0:
        arrive();
        break;
      case 1:
        leave();
        break;
      default:
        call();
    }
    require(acknowledged_ <= s_.in.last_ack_sent);
    if (const char* broken = check_invariants(s_)) {
      std::fprintf(stderr, "broken: %s\n", broken);
      std::abort();
    }
    require(s_.copy.end - s_.copy.begin <= kMaxCopyBytes);
  }

 private:
  template <typename T>
  T any() {
    return input_.ConsumeIntegral<T>();
  }

  // Mostly close to `base`, since nearly every other number is out of the window.
  Offset near(Offset base) { return base + (any<u8>() % 8 == 7 ? any<i32>() : any<int8_t>()); }

  Segment segment(Seq seq, Seq ack) {
    header_ = {.words = static_cast<u8>(input_.ConsumeIntegralInRange(5, 15) << 4)};
    input_.ConsumeData(header_.options, header_.bytes() - kMinTcpBytes);
    Segment made{};
    decode(header_, made);
    made.seq = seq;
    made.ack = ack;
    made.flags = any<u8>() ^ kAck;
    made.window = any<u16>();
    made.length = any<bool>() ? any<u16>() : any<u8>() % 3;
    return made;
  }

  // Promise 1, where only the FIN may be acknowledged without a commit.
  void to_peer(const Segment& sent) {
    if (!sent.has(kAck) || sent.has(kSyn) || s_.phase == Phase::unprotected) return;
    require(sent.sack_count == 0);
    // A reopening acknowledges one byte, and the next segment the rest.
    if (sent.ack == input_seq(s_, s_.in.last_ack_sent)) {
      raise(acknowledged_, s_.in.last_ack_sent);
    } else if (sent.ack == input_seq(s_, acknowledged_ + 1)) {
      ++acknowledged_;
    }
    require(sent.ack == input_seq(s_, acknowledged_) && acknowledged_ <= s_.in.last_ack_sent);
    require(s_.in.last_ack_sent - (s_.in.last_ack_sent > s_.in.fin ? 1 : 0) <= committed_);
  }

  void arrive() {
    const Seq seq = input_seq(s_, near(s_.in.received));
    Segment arriving = segment(seq, output_seq(s_, near(s_.out.sent)));
    arriving.partial = any<u8>() == 1;
    const u32 length = arriving.length;
    const bool has_data = length != 0 && !arriving.has(kRst | kSyn);
    Arrival arrival{};
    from_peer(s_, arriving, world_, arrival);
    require(u64{arrival.copy.skip} + arrival.copy.length <= length);
    if (arrival.copy.length != 0) finish_copy(s_, min<u32>(arrival.copy.length, ~any<u16>()));
    const bool does_both = arrival.verdict == Verdict::pass_and_answer;
    if (arrival.verdict == Verdict::pass || does_both) {
      check_rewrite(arriving, header_);
      require(!has_data || seq - arriving.seq == (s_.shifted ? kPeerShift : 0));
    }
    if (does_both) to_peer(arrival.answer);
    if (arrival.verdict == Verdict::answer) to_peer(arriving);
  }

  void leave() {
    const Seq seq = socket_seq(s_, near(s_.splice.sent));
    Segment leaving = segment(seq, input_seq(s_, near(s_.in.received)) - peer_shift(s_));
    if (from_socket(s_, leaving, world_) == Verdict::pass) to_peer(leaving);
  }

  void call() {
    const auto op = static_cast<Op>(any<u8>());
    Call entry{.flags = any<u16>(), .reason = static_cast<Reason>(any<u8>()), .id = s_.facts.id};
    entry.input = any<bool>() ? any<i64>() : near(s_.in.committed);
    // As the filter does.
    if (op != Op::reset && op != Op::refuse && op != Op::abort) entry.reason = Reason::none;
    Detail detail{.facts = s_.facts};
    detail.output_begin = detail.acked = near(s_.out.acked);
    detail.output_end = detail.sent = near(s_.out.sent_bound);
    detail.sent_bound = near(s_.out.sent_bound);
    detail.received = near(s_.in.received);
    detail.window = detail.peer_window = any<u16>();
    detail.splice.cookie = any<u8>() % 3;
    detail.splice.shifted = any<u8>() % 3;
    const bool lacks_entry = makes_entry(op) && any<bool>();
    if (lacks_entry) world_.table_id = table_id_of(count_in(world_.table_id) + 1, 0);
    if (lacks_entry && any<bool>()) detail.facts.table_id = world_.table_id | kIsnInDoubt;
    if (lacks_entry && may_refill(op, entry, detail, world_.table_id) == Status::ok) {
      s_ = {};
      refill(s_, 1, entry, detail, world_);
      acknowledged_ = s_.in.last_ack_sent;
      committed_ = s_.in.committed;
    }
    Made made{};
    world_.credit = static_cast<Credit>(any<u8>() % 3);
    serve(s_, op, {.service = 1}, entry, detail, world_, made);
    release_chunks(s_);
    if (entry.status == Status::ok && (op == Op::update || op == Op::arm || op == Op::adopt)) {
      raise(committed_, entry.input);
    }
    require(made.count <= 3 && made.size() <= Made::kMaxSent);
    for (u32 i = 0; i < made.count; ++i) to_peer(made[i]);
  }

  FuzzedDataProvider& input_;
  Session s_{};
  World world_{.now = 1, .hold_ms = 60'000, .table_id = 1};
  TcpHeader header_{};
  Offset committed_ = 0;
  Offset acknowledged_ = 0;  // The last ACK that the peer was sent.
};

}  // namespace
}  // namespace holdfast::protocol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace holdfast::protocol;  // NOLINT(google-build-using-namespace)
  for (const bool v6 : {false, true}) parse_packet(Bytes{{data, size}}, v6);
  FuzzedDataProvider input(data, size);
  Driver driver(input);
  while (input.remaining_bytes() > 0) driver.step();
  return 0;
}
