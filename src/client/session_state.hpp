// What the library knows about one session's socket, and what can be worked out from it.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "client/tcp_socket.hpp"
#include "client/version_record_impl.hpp"
#include "control/call_socket.hpp"
#include "holdfast/ticket.hpp"

namespace holdfast::client {

// The thread that uses the session writes the atomic fields *before* it tells the filter, so the
// thread that sends every state again never misses a change whose own call was missed.
struct SessionState {
  int fd = -1;
  protocol::Flow flow{};
  protocol::Facts facts{};
  protocol::Detail::Link splice{};
  VersionRecord record;
  protocol::Offset sent_bound = 0;  // The most that earlier sockets can have sent.
  bool is_protected = false;
  bool sent_syn = false;  // The socket is outbound or spliced, so it counts a SYN as output.

  std::atomic<std::uint64_t> committed = 0;
  std::atomic<std::uint64_t> output_end = 0;  // Where the FIN is, if kShutDown.
  std::atomic<std::uint16_t> flags = 0;       // kInputEnded, kShutDown and kPaused.
  std::atomic<bool> hang_up_named = false;
  // When the peer was last known to be waiting for an ACK or a window. At first it lies before
  // the boot, by more than any hold time.
  std::atomic<std::chrono::steady_clock::time_point> peer_waited_at{
      std::chrono::steady_clock::time_point(-std::chrono::years(1))};
  std::atomic<std::uint16_t> tables_lost = 0;  // At its last adoption.
  std::atomic<bool> commit_untold = false;     // The filter may not have heard of `committed`.
  std::atomic<bool> has_missed_call = false;   // The same, because the table was busy or lost.
  std::atomic<bool> is_cut_off = false;        // By a table loss, as end_reason() last saw it.
  // Input past the first of these takes our SEQ ahead of the output, as far as the second.
  std::atomic<std::uint64_t> adopted_input = 0;
  std::atomic<std::uint64_t> seq_band_end = 0;
  protocol::Terminal terminal{};  // Changed only under the Shim's lock.
  bool fin_waits = false;  // For the filter to hear of kShutDown. Guarded by the Shim's lock.

  void note_waiting_peer() { peer_waited_at = std::chrono::steady_clock::now(); }

  // A call that only names the session, and one that carries its whole state.
  [[nodiscard]] protocol::Call call() const { return {.flow = flow, .id = facts.id}; }
  [[nodiscard]] protocol::Call update(std::uint16_t extra_flags = 0) const;
  [[nodiscard]] bool owns_fd() const { return has_cookie(fd, splice.cookie); }

  // Stream offsets, counting a FIN.
  [[nodiscard]] std::uint64_t acked(const TcpCounts& counts) const;
  [[nodiscard]] std::uint64_t received(const TcpCounts& counts) const;

  [[nodiscard]] bool fin_acked(const TcpCounts& counts) const;
  // It was reset or destroyed, unlike a socket that closed in order.
  [[nodiscard]] bool broke(const TcpCounts& counts) const;
  // Our FIN is acknowledged, and the peer's is committed.
  [[nodiscard]] bool has_closed_in_order() const;
  // The application has called shutdown(2) itself.
  [[nodiscard]] bool has_stray_fin(const TcpCounts& counts) const;

  // Says once, on standard error, if it has done so or has closed the descriptor.
  void name_hang_up();

  struct Output {
    TcpCounts counts;
    std::uint64_t written;  // Counting a FIN. Once closed, only what was acknowledged.
  };
  // These agree with each other, although they take separate system calls.
  [[nodiscard]] std::optional<Output> output() const;

  // The table repeats our ACK for the sake of a NAT, and the next one has to go on with that.
  [[nodiscard]] bool is_seq_ahead(std::uint64_t acked) const {
    return committed > adopted_input && acked < seq_band_end;
  }
  [[nodiscard]] protocol::Calm calm(const TcpCounts& counts) const;
  // The `adopt` call that would restore the entry. Nothing if the socket is gone or was reset.
  [[nodiscard]] std::optional<control::DetailedCall> adoption() const;
  void note_adoption(const control::DetailedCall& done);
};

}  // namespace holdfast::client
