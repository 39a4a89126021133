// The kernel's side of a session.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <system_error>

#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"
#include "protocol/facts.hpp"

namespace holdfast::client {

// A non-blocking socket that can share its port, and keeps urgent data in the stream. If
// `resets_on_close`, closing it discards it at once, so it never keeps its address pair from a
// successor. Sockets accepted from it inherit all of that.
std::error_code open_tcp_socket(int family, bool resets_on_close, UniqueFd& out);
void set_resets_on_close(int socket, bool resets_on_close);

// These return zero or an errno. A connection in progress counts as success.
int bind_to(int socket, const Address& address, std::uint32_t scope = 0);
int connect_to(int socket, const Address& address, std::uint32_t scope = 0);

// Resets the connection now, even if a forked child has the socket open too.
void disconnect(int socket);

// False once the descriptor is closed or names something else.
bool has_cookie(int socket, std::uint64_t cookie);

// Counted from this socket's start. A FIN counts as a byte, and so does a SYN that it sent.
struct TcpCounts {
  std::uint64_t acked;
  std::uint64_t received;
  std::uint64_t data_sent;  // Without retransmissions, a SYN or a FIN.
  std::uint32_t unsent;
  std::uint32_t window;
  std::uint32_t peer_window;
  std::uint32_t output_age_ms;  // Since it last sent data.
  bool closed;                  // Reset, or both FINs have passed.
  bool fin_received;            // Not known once closed.
  bool shut_down;               // A FIN is queued or sent. Not known once closed.
  bool is_heard;                // The peer has answered every probe.
};

// One system call. Nothing if the descriptor is no TCP socket. The kernel reads the state before
// it locks the socket, so `received` may count a FIN that only the next call's `fin_received`
// shows.
std::optional<TcpCounts> tcp_counts(int socket);

// SO_ERROR cannot tell: it also gives a soft error, such as an ICMP message or a missing route,
// which must not end a connection (RFC 1122, section 4.2.3.9).
bool has_hard_error(int socket);

// These two need a socket that has written nothing yet.
bool is_outbound(int socket);
// The MSS may be lower than the peer's. Nothing if ECN was agreed, which no splice can carry.
std::optional<protocol::Agreed> agreed_options(int socket);

// Makes each socket that is accepted from the listener keep the IP and TCP headers of its SYN.
void keep_syns(int listener);
// Takes them, so it works once. Empty for an outbound socket, or one made from a SYN cookie.
std::string take_syn(int socket);

// The lengths of the queues. Zero on failure.
std::uint32_t unread_bytes(int socket);
std::uint32_t unacknowledged_bytes(int socket);

// The TSval that the socket would send now.
std::uint32_t tcp_timestamp(int socket);

// Lets the socket offer a window that large, within net.ipv4.tcp_rmem. It does nothing to a buffer
// that the application has sized, and the kernel goes on tuning any other.
constexpr std::uint64_t kFirstReceiveWindow = 65536;
void grow_receive_buffer(int socket, std::uint64_t window);

// Makes an edge-triggered epoll report the socket again if it has input.
void signal_input(int socket);
// The same as soon as it has room for output. It changes nothing, so the descriptor may be a stale
// one.
void signal_output(int socket);
// Whether a poll for writing would report it.
bool has_room(int socket);

}  // namespace holdfast::client
