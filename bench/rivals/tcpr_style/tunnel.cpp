#include "tcpr_style/tunnel.hpp"

#include <cstdlib>

#include "drill/tun.hpp"
#include "protocol/from_peer.hpp"
#include "protocol/from_socket.hpp"
#include "protocol/ip_header.hpp"

namespace rival::tcpr_style {
namespace {

using drill::VirtioHeader;

constexpr unsigned kQueues = 8;
constexpr u8 kNeedsChecksum = 1;
constexpr u32 kChecksumAt = offsetof(TcpHeader, checksum);

struct Frame {
  VirtioHeader offload;
  std::array<u8, 1 << 16> packet;
};

struct PacketBytes {
  std::span<const u8> bytes;

  [[nodiscard]] u32 size() const { return static_cast<u32>(bytes.size()); }
  bool read(u32 at, void* into, u32 count) const {
    if (std::size_t{at} + count > bytes.size()) return false;
    std::memcpy(into, &bytes[at], count);
    return true;
  }
};

// Leaves the checksum to the kernel, as a stack does for a network card.
void write_header(Frame& frame, const IpPacket& ip, TcpHeader& header) {
  header.checksum = pseudo_header_sum(ip.source, ip.destination, ip.end - ip.transport_at);
  std::memcpy(&frame.packet[ip.transport_at], &header, header.bytes());
  frame.offload.flags = kNeedsChecksum;
  frame.offload.checksum_start = static_cast<u16>(ip.transport_at);
  frame.offload.checksum_offset = kChecksumAt;
}

void transmit(int queue, const Frame& frame, u32 bytes) {
  [[maybe_unused]] const ssize_t lost_if_negative =
      write(queue, &frame, sizeof(VirtioHeader) + bytes);
}

void divert(std::uint16_t port) {
  const std::string script = fmt::format(R"(set -e
ip link set tcpr addrgenmode none txqueuelen 16384
tc qdisc replace dev tcpr root noqueue
ip link set tcpr up
cd /proc/sys/net
echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding ipv4/conf/all/accept_local >/dev/null
echo 0 >ipv4/ip_early_demux
for family in -4 -6; do
  ip $family route add default dev tcpr table 100
  ip $family rule add pref 10 iif eth0 ipproto tcp dport {0} lookup 100
  ip $family rule add pref 11 iif lo ipproto tcp sport {0} lookup 100
  ip $family rule add pref 20 lookup local
  ip $family rule del pref 0
done)",
                                         port);
  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe)
  if (std::system(script.c_str()) != 0) throw std::runtime_error("cannot divert the traffic");
}

// User space is not told which socket sent a segment, but the SEQ of an old one is far off.
u64 guess_cookie(const Session& s, const Segment& segment) {
  const bool near = std::abs(segment.seq - socket_seq(s, s.splice.sent)) < (1 << 24);
  return segment.has(kSyn) || near ? s.splice.cookie : ~u64{0};
}

}  // namespace

Tunnel::Tunnel(Table& table, std::uint16_t port) : table_(table), port_(port) {
  while (queues_.size() < kQueues) queues_.push_back(drill::open_tun_queue("tcpr", true));
  divert(port);
  for (const auto& queue : queues_) threads_.emplace_back(&Tunnel::forward, this, queue.get());
}

void Tunnel::make(const Flow& flow, const Segment& segment, bool to_peer) const {
  TcpHeader header{.source = swap(to_peer ? flow.local_port : flow.peer_port),
                   .destination = swap(to_peer ? flow.peer_port : flow.local_port)};
  const u32 tcp_bytes = encode(segment, header);
  header.words = static_cast<u8>(tcp_bytes << 2);
  IpPacket ip{to_peer ? flow.local : flow.peer, to_peer ? flow.peer : flow.local};
  u32 words[kIpv6Bytes / 4];
  ip.transport_at = write_ip(ip.source, ip.destination, tcp_bytes, 0, words);
  ip.end = ip.transport_at + tcp_bytes;
  Frame frame;
  frame.offload = {};
  std::memcpy(frame.packet.data(), words, ip.transport_at);
  write_header(frame, ip, header);
  transmit(queues_[FlowBytes{}(flow) % kQueues].get(), frame, ip.end);
}

void Tunnel::send(const Flow& flow, const Made& made) const {
  for (std::uint32_t i = 0; i < made.size(); ++i) make(flow, made[i], true);
}

void Tunnel::forward(int queue) {
  Frame frame;
  for (ssize_t size = 0; (size = read(queue, &frame, sizeof frame)) > 0;) {
    const PacketBytes bytes{std::span(frame.packet).first(size - sizeof(VirtioHeader))};
    IpPacket ip{};
    TcpHeader header{};
    if (!parse_ip(bytes, 0, frame.packet[0] >> 4 == 6, ip) || ip.protocol != kTcp ||
        !bytes.read(ip.transport_at, &header, kMinTcpBytes) || header.bytes() < kMinTcpBytes ||
        !bytes.read(ip.transport_at, &header, header.bytes())) {
      continue;
    }
    Segment segment;
    decode(header, segment);
    segment.length = ip.end - ip.transport_at - header.bytes();
    const bool inbound = swap(header.destination) == port_;
    const Flow flow = inbound ? Flow{ip.destination, ip.source, port_, swap(header.source)}
                              : Flow{ip.source, ip.destination, port_, swap(header.destination)};
    const Verdict verdict = inbound ? from_wire(flow, segment) : from_kernel(flow, segment);
    if (verdict == Verdict::answer) make(flow, segment, inbound);
    if (verdict != Verdict::pass) continue;
    encode(segment, header);
    write_header(frame, ip, header);
    transmit(queue, frame, ip.end);
  }
}

Verdict Tunnel::from_wire(const Flow& flow, Segment& segment) {
  Shard& shard = table_.shard_of(flow);
  const std::scoped_lock lock(shard.mutex);
  auto found = shard.sessions.find(flow);
  if (found == shard.sessions.end() || found->second.phase == Phase::ended) {
    if (segment.has(kSyn)) {
      restrict_syn(segment, true);
      shard.openings[flow] = {.theirs = segment, .theirs_at = Table::now(), .protect = true};
      return table_.listeners != 0 ? Verdict::pass : Verdict::absorb;
    }
    const auto opening = shard.openings.find(flow);
    if (opening != shard.openings.end() && completes(opening->second, segment)) {
      found = shard.sessions.insert_or_assign(flow, Session{}).first;
      const u64 id = absl::HashOf(FlowBytes::of(flow), segment.ack.raw) | 1;
      establish(found->second, opening->second, id, kTableId, Table::now());
      shard.openings.erase(opening);
    }
  }
  if (found == shard.sessions.end()) return Verdict::absorb;
  Session& s = found->second;
  World world = table_.world_for(s, 0);
  world.socket_exists = true;
  world.socket_expects = input_seq(s, s.in.received);
  Arrival arrival;
  from_peer(s, segment, world, arrival);
  if (arrival.copy.length != 0) finish_copy(s, 0);  // TCPR keeps no input.
  if (arrival.verdict != Verdict::pass_and_answer) return arrival.verdict;
  make(flow, arrival.answer, true);
  return Verdict::pass;
}

Verdict Tunnel::from_kernel(const Flow& flow, Segment& segment) {
  Shard& shard = table_.shard_of(flow);
  const std::scoped_lock lock(shard.mutex);
  const auto opening = segment.has(kSyn) ? shard.openings.find(flow) : shard.openings.end();
  if (opening != shard.openings.end() && segment.has(kAck)) {
    opening->second.ours = segment;
    opening->second.ours_at = Table::now();
    opening->second.ifindex = 1;
    return Verdict::pass;
  }
  const auto found = shard.sessions.find(flow);
  if (found == shard.sessions.end()) return Verdict::absorb;
  Session& s = found->second;
  World world = table_.world_for(s, guess_cookie(s, segment));
  world.socket_exists = true;
  // The application's messages and its packets race here, so a FIN is believed.
  s.shut_down = s.shut_down || segment.has(kFin);
  return from_socket(s, segment, world);
}

}  // namespace rival::tcpr_style
