#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "holdfast/address.hpp"
#include "holdfast/tls.hpp"

namespace holdfast {

class Server;

// A session as a Handler sees it. Bytes are passed as std::string_view and may be anything.
//
// Use it only inside a callback of its Server, and keep id() rather than a pointer. All that one
// callback does, to however many sessions, becomes durable together or not at all, and no peer sees
// any of it sooner. abort() alone takes effect without waiting for the disk.
class Connection {
 public:
  static constexpr std::size_t kMaxState = std::size_t{1} << 20;
  static constexpr std::size_t kMaxRecord = std::size_t{64} << 20;
  static constexpr std::size_t kMaxOutput = std::size_t{256} << 20;  // Not yet acknowledged.

  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // The same across crashes. Never zero.
  [[nodiscard]] virtual std::uint64_t id() const = 0;
  [[nodiscard]] virtual Address peer() const = 0;
  // The one that a TLS client presented.
  [[nodiscard]] virtual std::optional<ClientCertificate> client_certificate() const = 0;
  [[nodiscard]] virtual bool outbound() const = 0;
  [[nodiscard]] virtual Server& server() const = 0;

  // Input that has arrived and is not consumed. Valid until the callback returns.
  [[nodiscard]] virtual std::string_view input() const = 0;
  // While paused, on_input is not called and the peer's window closes. Unpausing offers the
  // unconsumed input again. A restart unpauses.
  virtual void pause_input(bool paused) = 0;

  // Queues output. Throws std::length_error past kMaxOutput, and std::logic_error if !can_send().
  // A callback is not blamed for another session that was accepted, though: what that cannot send
  // is dropped, as if its peer had left a moment later, and past kMaxOutput it is reset. An answer
  // to input that is offered after its session's reset is dropped too. unacknowledged() has both,
  // up to 256 KiB.
  virtual void send(std::string_view bytes) = 0;
  [[nodiscard]] virtual bool can_send() const = 0;
  // How much more is worth sending now. send() takes more than this, but once it is zero an
  // accepted session's input waits, and on_drain is called when there is room again.
  [[nodiscard]] virtual std::size_t room() const = 0;

  // The handler's own durable bytes for this session; empty at first. The view is valid until
  // set_state(), which throws std::length_error past kMaxState.
  [[nodiscard]] virtual std::string_view state() const = 0;
  virtual void set_state(std::string_view state) = 0;

  // Adds a record for Handler::on_records. Throws std::length_error past kMaxRecord, and
  // std::logic_error if the handler has no on_records.
  virtual void append_record(std::string_view bytes) = 0;

  // The session's one timer, which survives restarts. Setting it replaces the last. It runs late if
  // input from before its deadline is yet to be handled. docs/server.md has the rule.
  virtual void set_timer(std::chrono::milliseconds delay) = 0;
  // Sets the same timer, but it then waits only for this session's input. Use it for heartbeats and
  // for a limit on the peer's silence, and never to time out another session's answer.
  virtual void set_own_timer(std::chrono::milliseconds delay) = 0;
  virtual void cancel_timer() = 0;

  // Half-close: a FIN follows the queued output, and input goes on.
  virtual void end_output() = 0;
  // end_output(), and no more input is offered. Input that waits becomes an undelivered row. What
  // comes later, with any message that it completes, is in input() during on_close, and max_input
  // of it resets the session. With no on_close it joins that row, and 16 KiB reset the session once
  // its output stands still. While such rows take over 8 MiB, the input may instead be left
  // unacknowledged, and the session is then reset once its peer has all the output.
  virtual void close() = 0;
  // Resets the connection when the callback returns. Queued output is dropped.
  virtual void abort() = 0;

  // How long ago on_message's message reached this host, or else the oldest input that on_input has
  // yet to see. Outages count. It can be too high if the peer sent more while earlier input waited.
  [[nodiscard]] virtual std::chrono::milliseconds input_age() const = 0;
  // The peer has sent a FIN or the session is over, although input may still wait ahead of that.
  // A FIN from an outage may show only with the service's `abandoned` option.
  [[nodiscard]] virtual bool peer_closed() const = 0;
  // It ended with a reboot, which a rollback of all disks also looks like. So its input and its end
  // have been handled already if all of the host's disks were rolled back.
  [[nodiscard]] virtual bool may_repeat() const = 0;
  // In the session's own on_input, on_message or on_timer: a wait for earlier input has ended
  // unfinished. So the payment that this reverses, or the answer that it times out, may still come.
  [[nodiscard]] virtual bool may_overtake() const = 0;
  // In its own on_input or on_message: such an event may have gone ahead of this input. An
  // upstream's on_open and on_close have these two if a new link has gone ahead of the old one's
  // end.
  [[nodiscard]] virtual bool overtaken() const = 0;
  // In on_close: the end of the output, which the peer is not known to have. It may have arrived
  // after all. Otherwise it is empty. Valid until the callback returns.
  [[nodiscard]] virtual std::string_view unacknowledged() const = 0;

 protected:
  Connection() = default;
  ~Connection() = default;
};

}  // namespace holdfast
