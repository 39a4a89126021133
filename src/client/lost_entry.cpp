#include "client/lost_entry.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/random.hpp"
#include "client/session_state.hpp"
#include "protocol/handshake.hpp"
#include "protocol/ip_header.hpp"
#include "protocol/tcp_header.hpp"

namespace holdfast::client {
namespace {

struct Headers {
  std::string bytes;

  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(bytes.size()); }
  bool read(std::uint32_t at, void* into, std::uint32_t count) const {
    return at <= size() && bytes.copy(static_cast<char*>(into), count, at) == count;
  }
};

// What the filter wrote on the SYN that opened a socket.
struct Opened {
  bool is_protected;
  bool is_shifted;
  protocol::Seq peer_isn;  // As on the wire.
};

// Nothing if the socket cannot say.
std::optional<Opened> how_opened(int socket) {
  const Headers syn{take_syn(socket)};
  protocol::IpPacket ip{};
  protocol::TcpHeader tcp{};
  if (syn.bytes.empty() || !protocol::parse_ip(syn, 0, syn.bytes[0] >> 4 == 6, ip) ||
      !syn.read(ip.transport_at, &tcp, protocol::kMinTcpBytes)) {
    return std::nullopt;
  }
  const bool is_protected = protocol::swap(tcp.ack) == protocol::kProtectedSyn;
  const bool is_shifted = is_protected && protocol::swap(tcp.urgent) == protocol::kShiftedSyn;
  return Opened{is_protected, is_shifted,
                protocol::Seq{protocol::swap(tcp.seq)} + protocol::peer_shift(is_shifted)};
}

// In milliseconds. REQUIRES: the socket has sent no data.
std::uint32_t age_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_last_data_sent;
}

// The filter reads the socket without its lock, so an answer counts only if no input arrived
// meanwhile. Little can: the filter lets none through to a socket that has no entry.
std::optional<control::DetailedCall> ask_again(control::CallSocket& calls, int socket,
                                               const control::DetailedCall& claim) {
  for (auto before = tcp_counts(socket); before;) {
    control::DetailedCall answer{{.flow = claim.call.flow}, {.splice = claim.detail.splice}};
    calls.call(protocol::Op::claim, std::span(&answer, 1));
    if (answer.detail.facts.table_id == 0) break;
    const auto after = tcp_counts(socket);
    if (after && after->received == before->received) return answer;
    before = after;
  }
  return std::nullopt;
}

}  // namespace

bool has_lost_shift(const control::DetailedCall& adoption) {
  return adoption.call.status == protocol::Status::ok && adoption.detail.splice.shifted != 0 &&
         !has_flag(adoption.call, protocol::kShiftKept);
}

void adopt_unclaimed(control::CallSocket& calls, int socket, const control::DetailedCall& claim) {
  const auto answer = ask_again(calls, socket, claim);
  const auto agreed = agreed_options(socket);
  if (!answer || !agreed) return;
  const bool chosen = (answer->call.flags & protocol::kUnprotected) == 0;
  const std::optional<Opened> opened = how_opened(socket);
  SessionState state{.fd = socket,
                     .flow = claim.call.flow,
                     .facts = answer->detail.facts,
                     .splice = {.cookie = claim.detail.splice.cookie, .scale = agreed->local_scale},
                     .is_protected = chosen,
                     .sent_syn = agreed->outbound};
  state.facts.id = random_id();
  state.facts.agreed = *agreed;
  if (opened) {
    // A shifted socket cannot do without the filter.
    state.is_protected = opened->is_shifted || (chosen && opened->is_protected);
    state.splice.shifted = opened->is_shifted ? 1 : 0;
    state.facts.table_id = first_table(state.facts);
    state.facts.peer_isn = opened->peer_isn;
  }
  auto adoption = state.adoption();
  if (!adoption || adoption->detail.sent != 0) return;
  // Input that was acknowledged at once would never come again after a crash.
  const bool in_doubt = chosen && !opened && adoption->detail.received != 0;
  adoption->call.age_ms = age_of(socket);
  calls.call(protocol::Op::adopt, std::span(&*adoption, 1));
  protocol::Call abort = state.call();
  abort.reason = protocol::Reason::aborted;
  if (in_doubt || has_lost_shift(*adoption)) calls.call_one(protocol::Op::abort, abort);
}

}  // namespace holdfast::client
