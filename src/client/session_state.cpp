#include "client/session_state.hpp"

namespace holdfast::client {

using protocol::Offset;

protocol::Call SessionState::call(std::uint8_t call_flags, std::uint64_t offset) const {
  return {.flow = flow, .flags = call_flags, .id = facts.id, .offset = static_cast<Offset>(offset)};
}

std::uint64_t SessionState::acked(const TcpCounts& counts) const {
  const std::uint64_t syn = sent_syn && counts.acked > 0 ? 1 : 0;
  return static_cast<std::uint64_t>(splice.output_start) + counts.acked - syn;
}

std::uint64_t SessionState::received(const TcpCounts& counts) const {
  return static_cast<std::uint64_t>(splice.input_start) + counts.received;
}

bool SessionState::fin_acked(const TcpCounts& counts) const {
  return (flags & protocol::kOutputEnded) != 0 && acked(counts) > output_end;
}

bool SessionState::broke(const TcpCounts& counts) const {
  return counts.closed && !fin_acked(counts);
}

std::optional<SessionState::Output> SessionState::output() const {
  for (auto before = tcp_counts(fd); before;) {
    // Disconnecting moves the socket's sequence number on by a window, with nothing written.
    const std::uint32_t queued = before->closed ? 0 : unacknowledged_bytes(fd);
    const auto after = tcp_counts(fd);
    if (after && after->acked == before->acked && after->closed == before->closed) {
      return Output{*before, acked(*before) + queued};
    }
    before = after;
  }
  return std::nullopt;
}

std::optional<control::DetailedCall> SessionState::adoption() const {
  if (!owns_fd()) return std::nullopt;
  // Read before the socket's counts, which must not seem to be behind them.
  const std::uint8_t now_flags = flags;
  const std::uint64_t input = committed;
  const std::uint64_t mark = output_mark;
  const auto now = output();
  if (!now) return std::nullopt;
  const TcpCounts& counts = now->counts;
  if (broke(counts)) return std::nullopt;
  // A socket that closed without breaking has had the peer's FIN.
  const int fin = counts.fin_received || counts.closed ? protocol::kFinReceived : 0;
  const auto all_flags =
      static_cast<std::uint8_t>(is_protected ? now_flags | fin : protocol::kUnprotected);
  protocol::Detail::Link link = splice;
  link.peer_room = protocol::room_of(counts.peer_window);
  return control::DetailedCall{call(all_flags, output_end),
                               {.facts = facts,
                                .input = static_cast<Offset>(input),
                                .output_begin = static_cast<Offset>(acked(counts)),
                                .output_end = static_cast<Offset>(now->written - counts.unsent),
                                .output_mark = static_cast<Offset>(mark),
                                .vouched = vouched,
                                .received = static_cast<Offset>(received(counts)),
                                .window = counts.window,
                                .ts_now = {tcp_timestamp(fd) + splice.ts_shift},
                                .splice = link}};
}

}  // namespace holdfast::client
