#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "holdfast/address.hpp"
#include "holdfast/error.hpp"
#include "holdfast/health.hpp"
#include "holdfast/session.hpp"
#include "holdfast/ticket.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast {

namespace control {
class CallSocket;
}

// What to do when a live owner already has the store id.
enum class IfTaken {
  refuse,     // Throw Errc::store_taken.
  stand_by,   // Open inactive, and become active when that owner lets go or dies.
  take_over,  // Fence that owner: it can no longer commit or send.
};

struct OwnerOptions {
  // A service of the daemon's configuration. If empty, the service that has `port`.
  std::string service;
  std::uint16_t port = 0;
  // Names the place where this owner keeps tickets and offsets. Draw it at random when that place
  // is created, and keep it there. Not zero. One owner at a time is active for each id.
  std::uint64_t store_id = 0;
  IfTaken if_taken = IfTaken::refuse;
  // The daemon's control socket. If empty, $HOLDFAST_SOCKET or else the default path.
  std::string socket_path;
  // Plain TCP behind the same calls: no daemon, and no session survives.
  bool plain = false;
  // For dry_run() alone: never active, and never in line for the store. store_id may be zero.
  bool observer = false;
  // Opens inactive whatever `if_taken` says, and stays so until take_if_free() or take_over(). For
  // an application whose own lock on the store decides who comes next.
  bool passive = false;
  // If the environment has HOLDFAST_NOTIFY=1, the owner tells systemd that the process is ready,
  // once it listens or its loop turns after a recovery or as a standby, and feeds the watchdog.
  bool notifies_unit = true;
  // Where the owner will listen. Without `service`, it tells apart services that share `port`.
  std::optional<Address> address;
  // Lets bare Sessions commit, write and resume with no confirmed version. An old copy of the store
  // that covers the same offsets is then resumed with the wrong contents, and nothing can tell.
  bool without_versions = false;
  // Addresses and subnets, such as "10.0.0.0/24", whose connections begin with a header of the
  // PROXY protocol. They can pass for any terminal, and no other peer's header is read.
  std::vector<std::string> balancers;
};

struct ResumeRequest {
  Ticket ticket;
  Position position;
  bool input_paused = false;
  // From judge(), or from the Session that broke. The position may then have moved on from the one
  // that was judged, to the last that was confirmed. If it is empty, resume() judges the position.
  VersionRecord record;
};

// The hold on a session's record, or the reason for none. If session_ended(error), the peer is
// being reset: delete the ticket. After any other error nothing has changed, so ask again later.
struct Judged {
  VersionRecord record;
  std::error_code error;
  bool unanswered = false;     // The peer has sent input past the position, or output is unsent.
  bool waiting = false;        // What waiting() would have said of it.
  VersionRecord ended_record;  // For Stream: the record, if it has outlasted its session.
};

// A session, or the reason for none. Delete the ticket only if session_ended(error).
struct Resumed {
  std::optional<Session> session;
  std::error_code error;
};

struct Commit {
  Session* session = nullptr;
  std::uint64_t offset = 0;
  CommitOptions options;
  std::error_code error;  // Set by Owner::commit().
};

struct Events {
  bool activated = false;  // A standby has become the owner: read the store, then resume.
  bool fenced = false;     // A successor took over.
  // Sessions that a predecessor never stored, or that accept() could not claim at the time. Treat
  // them as just accepted.
  std::vector<Session> accepted;
  // The same for connections to upstreams. Treat them as just claimed.
  std::vector<Session> connected;
};

// The right to one store's sessions. Every call is safe from any thread. It starts no thread of
// its own, and a forked child can only destroy it, which leaves the parent's sessions alone. While
// it serves a session, a daemon that has stopped answering delays one call by 0.1 s, and no other.
//
// Start-up order: open, fence the predecessor at the store, read the store, resume(),
// finish_recovery(), listen(). That fence is yours to make, by a lock or an epoch: even a killed
// process's last transaction can commit after you have read the store.
class Owner {
 public:
  class Impl;
  explicit Owner(const OwnerOptions& options);
  Owner(Owner&&) noexcept;
  Owner& operator=(Owner&&) noexcept;
  ~Owner();

  [[nodiscard]] bool active() const;
  // Makes a standby active now, and fences the present owner. After Errc::no_daemon a frozen daemon
  // may yet do that, unless you release() first. Events::activated then says so.
  void take_over();
  // The same, but throws Errc::store_taken if the present owner lives. One that is dying does not.
  void take_if_free();
  // Holds this owner's sessions and activates the standby, without waiting for sockets to close.
  // Call it after the last write to the store. The destructor does too.
  void release() noexcept;

  // Poll this for reading, and then call process_events(), which does not wait for the daemon.
  // That is also where the library rejoins a new daemon and restores a lost table.
  [[nodiscard]] int event_fd() const;
  Events process_events();
  // The same, but it takes at most `room` of the connections that the daemon offers. The rest stay
  // held, and are offered again to the owners that listen.
  Events process_events(std::size_t room);

  // A non-blocking SO_REUSEPORT listener whose connections are protected.
  UniqueFd listen(const Address& address);
  // Accepts up to `limit` waiting connections. Works while the daemon is down. It throws
  // Errc::too_few_files at the limit on open files, and until process_events() has delivered the
  // earlier connections that waited for one. Call it again shortly.
  std::vector<Session> accept(int listener, std::size_t limit = 64);
  // Starts a non-blocking connection to one of the service's upstreams. Claim it once writable.
  // Errc::try_again while a predecessor's connection to it is on its way to Events::connected.
  // `source` is the local address, with port 0, if the route is not to decide it.
  UniqueFd connect(const Address& upstream, const std::optional<Address>& source = {});
  // Makes a Session of a socket from connect(), or one that you accepted yourself from listen().
  // Throws the connection's own error if it failed.
  Session claim(UniqueFd socket);

  // Decides for each session whether the store is current, by the version in its position, and
  // takes its record from the predecessor. Give it the positions exactly as they were loaded, and
  // neither change nor save a session before it has passed. It needs no socket and no daemon.
  std::vector<Judged> judge(std::span<const ResumeRequest> requests);
  // Splices new sockets into held sessions; result i answers request i. Call it with a few
  // hundred at a time, waiting ones first, to serve those before the rest are done.
  // Continue reading at position.input and writing at output_start().
  std::vector<Resumed> resume(std::span<const ResumeRequest> requests);
  // For each session, whether its peer is waiting for an answer or is an upstream, which the
  // others wait for. Only a hint.
  std::vector<bool> waiting(std::span<const ResumeRequest> requests);
  // The indexes of those sessions, in the best order to resume them: upstreams, and then the peers
  // that seem to need another exchange before their request is whole.
  std::vector<std::size_t> waiting_order(std::span<const ResumeRequest> requests);
  // What resume() would say if the present owner stopped now. Changes nothing; works on standby.
  std::vector<std::error_code> dry_run(std::span<const ResumeRequest> requests);
  // Resets a held session instead of resuming it.
  void abandon(const Ticket& ticket);
  // The same by Ticket::id(), for a session whose ticket cannot be read. Does nothing if the id has
  // no version record, or is another store's.
  void abandon(std::uint64_t id);
  // Declares that every ticket in the store has been presented. Sessions that the predecessor
  // accepted but never stored then arrive in Events::accepted. With threads, call it once all
  // have returned from resume(). Repeating it is harmless. Output that a Stream's predecessor had
  // stored and not sent waits for it.
  void finish_recovery();
  // From the first session that passes its judgement until finish_recovery(), the store's other
  // sessions outlast their hold time, for up to 15 minutes in all. This makes them do so from
  // keep_held(true) until keep_held(false) as well. Call it only for a store known to be current.
  void keep_held(bool keep);

  // One number that is kept for the store beside the version records, or zero. A session that has
  // ended has no record to judge a store by. So you can mark the last transaction that deleted a
  // session, and take a store that lacks it to be an old copy. Neither call waits.
  [[nodiscard]] std::uint64_t store_mark() const;
  void set_store_mark(std::uint64_t mark);

  // Session::commit() for many of this owner's sessions, with one system call for each 64.
  void commit(std::span<Commit> commits);

  // Shows the daemon these figures. Neither call makes a system call.
  void publish(const Health& health);
  // While an operator drains the host: how many sessions a second to close. Otherwise zero.
  [[nodiscard]] double drain_rate() const;

  // For the library's own use.
  [[nodiscard]] Impl& impl() const { return *impl_; }
  [[nodiscard]] control::CallSocket* calls() const;  // Null if there is no filter to call.

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace holdfast
