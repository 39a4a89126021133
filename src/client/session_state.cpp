#include "client/session_state.hpp"

#include <fmt/format.h>

#include "base/standard_error.hpp"
#include "control/convert.hpp"
#include "protocol/window.hpp"

namespace holdfast::client {

using protocol::Offset;

protocol::Call SessionState::update(std::uint16_t extra_flags) const {
  // The flags are read first, since the end of the input is set after its offset.
  const auto all_flags = static_cast<std::uint16_t>(flags | extra_flags);
  const auto input = static_cast<Offset>(committed.load());
  return {.flow = flow, .flags = all_flags, .id = facts.id, .input = input};
}

std::uint64_t SessionState::acked(const TcpCounts& counts) const {
  const std::uint64_t syn = sent_syn && counts.acked > 0 ? 1 : 0;
  return static_cast<std::uint64_t>(splice.output_start) + counts.acked - syn;
}

std::uint64_t SessionState::received(const TcpCounts& counts) const {
  return static_cast<std::uint64_t>(splice.input_start) + counts.received;
}

bool SessionState::fin_acked(const TcpCounts& counts) const {
  return (flags & protocol::kShutDown) != 0 && acked(counts) > output_end;
}

bool SessionState::broke(const TcpCounts& counts) const {
  return counts.closed && !fin_acked(counts);
}

bool SessionState::has_closed_in_order() const {
  const auto counts = owns_fd() ? tcp_counts(fd) : std::nullopt;
  return counts && fin_acked(*counts) && (flags & protocol::kInputEnded) != 0;
}

// The filter answers such a FIN by resetting the socket. All that then shows it is one sequence
// number that was sent and is no data.
bool SessionState::has_stray_fin(const TcpCounts& counts) const {
  if ((flags & protocol::kShutDown) != 0) return false;
  if (!counts.closed) return counts.shut_down;
  const std::uint64_t end = acked(counts) + unacknowledged_bytes(fd);
  return counts.unsent == 0 && end == splice.output_start + counts.data_sent + 1;
}

void SessionState::name_hang_up() {
  const auto counts = owns_fd() ? tcp_counts(fd) : std::nullopt;
  if ((counts && !has_stray_fin(*counts)) || hang_up_named.exchange(true)) return;
  write_to_standard_error(fmt::format(
      "holdfast: the socket of the session with {} was closed or shut down outside the library, "
      "so its peer gets no FIN; use end_output() and close(), or abort()",
      control::peer_of(flow).to_string()));
}

std::optional<SessionState::Output> SessionState::output() const {
  for (auto before = tcp_counts(fd); before;) {
    // Disconnecting moves the socket's sequence number on by a window, with nothing written.
    const std::uint32_t queued = before->closed ? 0 : unacknowledged_bytes(fd);
    const auto after = tcp_counts(fd);
    if (after && after->acked == before->acked && after->closed == before->closed &&
        after->fin_received == before->fin_received) {
      return Output{*before, acked(*before) + queued};
    }
    before = after;
  }
  return std::nullopt;
}

protocol::Calm SessionState::calm(const TcpCounts& counts) const {
  if (commit_untold || is_seq_ahead(acked(counts))) return {.tables = tables_lost};
  auto time = std::chrono::steady_clock::now() - peer_waited_at.load();
  // A rebuilt entry may shut the window at an ACK for output, with no commit to say so.
  if (tables_lost != 0) {
    time = std::min<decltype(time)>(time, std::chrono::milliseconds(counts.output_age_ms));
  }
  const auto seconds = std::min<std::int64_t>(time / std::chrono::seconds(1), UINT16_MAX);
  return {static_cast<std::uint16_t>(seconds), tables_lost};
}

std::optional<control::DetailedCall> SessionState::adoption() const {
  if (!owns_fd()) return std::nullopt;
  // Read before the socket's counts, which must not seem to be behind them.
  protocol::Call adopt = update();
  const auto now = output();
  if (!now) return std::nullopt;
  const TcpCounts& counts = now->counts;
  if (broke(counts)) return std::nullopt;
  // A socket that closed without breaking has had the peer's FIN.
  if (counts.fin_received || counts.closed) adopt.flags |= protocol::kFinReceived;
  if (!is_protected) adopt.flags = protocol::kUnprotected;
  return control::DetailedCall{adopt,
                               {.facts = facts,
                                .output_end = static_cast<Offset>(output_end.load()),
                                .sent_bound = sent_bound,
                                .received = static_cast<Offset>(received(counts)),
                                .acked = static_cast<Offset>(acked(counts)),
                                .sent = static_cast<Offset>(now->written - counts.unsent),
                                .window = counts.window,
                                .peer_window = counts.peer_window,
                                .calm = calm(counts),
                                .ts_now = {tcp_timestamp(fd) + splice.ts_shift},
                                .splice = splice}};
}

void SessionState::note_adoption(const control::DetailedCall& done) {
  tables_lost = done.detail.calm.tables;
  if (has_flag(done.call, protocol::kPeerWaits)) note_waiting_peer();
  if (!is_seq_ahead(done.detail.acked)) adopted_input = done.call.input;
  seq_band_end = done.detail.sent + protocol::kSeqsPerTable * tables_lost;
}

}  // namespace holdfast::client
