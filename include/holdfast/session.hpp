#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <system_error>

#include "holdfast/health.hpp"
#include "holdfast/proxy_header.hpp"
#include "holdfast/ticket.hpp"
#include "holdfast/version_record.hpp"

namespace holdfast {

struct CommitOptions {
  // The end of the input has been read, and that is durable too.
  bool input_ended = false;
  // Output is written at once and can carry the acknowledgment, which saves a packet.
  bool reply_follows = false;
};

struct Acknowledged {
  std::uint64_t offset = 0;  // The peer has the output below this. It may be dropped.
  bool ended = false;        // The peer has the end of the output too.
};

// One TCP connection, on an ordinary non-blocking descriptor. Use a Session from one thread at a
// time; different Sessions are independent. It may outlive its Owner.
//
// Destroying a Session without close() or abort() is a crash of that one session: it is held.
class Session {
 public:
  class Impl;
  explicit Session(std::unique_ptr<Impl> impl);
  Session(Session&&) noexcept;
  Session& operator=(Session&&) noexcept;
  ~Session();

  // For polling and, if you prefer, your own reads and writes. Never close it or shut it down
  // yourself: calls then fail with Errc::socket_closed or EBADF, and no FIN reaches the peer.
  // From this call on, each read and write first checks that the number is still the session's.
  [[nodiscard]] int fd() const;
  // The same number without that check's system calls, for code that only ever polls it.
  [[nodiscard]] int fd_for_polling() const;
  [[nodiscard]] const Ticket& ticket() const;
  // While ticket().awaits_header(), the input begins with a balancer's header. Give it here once it
  // is whole, and store the new ticket(), whose peer is the terminal. Offsets count its bytes too.
  void take_header(const ProxyHeader& header);
  // Confirm a version before each commit and write. Otherwise they fail, with Errc::unconfirmed and
  // -EPERM, unless the Owner was opened `without_versions`.
  [[nodiscard]] VersionRecord record() const;

  // As setsockopt(2), and a resumed socket has the option too, as it has those that the listener
  // passed on. docs/api.md lists the options; any other throws ENOPROTOOPT.
  void set_option(int level, int name, int value);

  // Input that arrived during the outage. It comes before anything that fd() yields, and does not
  // make fd() readable, so read once from every Session that you are given. read() drains it; a
  // caller that reads fd() itself must use these bytes and call drop_carried_input() first.
  [[nodiscard]] std::span<const std::byte> carried_input() const;
  void drop_carried_input();

  // As read(2) and send(2) without SIGPIPE, but a failure is returned as -errno.
  // Write only what is durable or reproducible, and only once the ticket is durable. A write
  // beyond the confirmed position gives -EPERM.
  ssize_t read(std::span<std::byte> buffer);
  ssize_t write(std::span<const std::byte> bytes);

  // The offset of the first byte to write to this Session: zero unless it was resumed.
  [[nodiscard]] std::uint64_t output_start() const;

  // Lets the peer be acknowledged for the input below `offset`, which must be durable, and
  // confirmed if the session has versions. Repeating an earlier offset is harmless. Owner::commit()
  // does many at once for the price of one.
  void commit(std::uint64_t offset, CommitOptions options = {});
  // A commit that costs no system call, because it goes with the reply. `write_reply` is to write
  // that to this session at once. If this returns false, `write_reply` may or may not have run, and
  // the commit is still to be made in the usual way, which also reports any error.
  [[nodiscard]] bool commit_with_reply(std::uint64_t offset,
                                       const std::function<void()>& write_reply);

  // One cheap system call.
  Acknowledged acknowledged();

  // Back-pressure. While paused the window grows no further, so keep reading and committing what
  // it already let in: bytes left unread stay unacknowledged, and impatient peers give up.
  void pause_input(bool paused);

  // Sends the FIN after what has been written. That decision must be durable first.
  void end_output();

  // Ends a session once acknowledged().ended; before that it throws Errc::unfinished. An
  // edge-triggered epoll reports fd() when that changes. The ticket may then be deleted.
  void close();

  // Resets the connection. The ticket may then be deleted. Also the way to let go of a session
  // whose read or write has failed. Does nothing to a session that a successor has taken.
  void abort(ResetCause cause = ResetCause::aborted) noexcept;

  // Why the session ended, after a read or write has failed. No error while it lives.
  [[nodiscard]] std::error_code end_reason() const;

 private:
  friend class Owner;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdfast
