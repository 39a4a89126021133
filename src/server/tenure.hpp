#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/phases.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/server.hpp"
#include "server/dying.hpp"
#include "server/log.hpp"
#include "server/mailbox.hpp"
#include "server/spare_heap.hpp"
#include "server/worker.hpp"
#include "store/follower.hpp"
#include "store/lease.hpp"

namespace holdfast::server {

// A process that was just killed still holds its locks for a moment, so even a server that refuses
// to wait for a rival waits this long.
constexpr std::chrono::seconds kDyingRival{2};
constexpr std::chrono::milliseconds kLockPoll{1};
constexpr const char* kOldCopyTakesNothing =
    "this is an old copy, and takes over from no running server";
constexpr const char* kServedElsewhere = "another copy of this directory is being served";

OwnerOptions owner_options(const ServerOptions& options, std::uint64_t store_id, IfTaken if_taken);
// An owner that only looks. Throws if the daemon does not admit this process.
Owner observe(const ServerOptions& options, std::uint64_t store_id);

// Throws what would stop a server with these options from serving, and disturbs no running one.
void rehearse_start(const ServerOptions& options);
// The same for a successor that would be refused the store in options.directory, or could not
// resume its sessions.
void rehearse_store(ServerOptions options, bool takes_steps);

std::string socket_of(const ServerOptions& options);
// Whether a daemon has left its files beside the socket, as it has not beside a mistyped one.
bool has_had_daemon(const ServerOptions& options);

// Repeats `attempt` while a rival may be dying, and while the daemon is away if there
// `may_be_sessions` waiting. False if it is `stopped` first.
bool outwait_daemon_and_rival(const Log& log, const std::function<bool()>& may_be_sessions,
                              const std::function<bool()>& stopped,
                              const std::function<void()>& attempt);

// Tells systemd, if that has started the process, that it serves or stands by.
void report_ready();

// From now on, a disk that refuses a page of a lease fails that copy, and not the whole process.
void watch_mapped_files();

// Erases what is dead in the store, unless a successor wants it. The paths may lead to other files
// by now, so it touches only a store that has `reached` as far. REQUIRES: its Tenure has ended.
void erase_after_stop(const ServerOptions& options, const Log& log, HighWater reached);

// The two rights that a server needs: to write a store, and to own that store's sessions.
struct Tenure {
  // Gives nothing if the mailbox is stopped first. Once a standby has caught up with the store, it
  // calls the role's `on_standing_by`, or else rehearses its start and says that it stands by.
  static std::optional<Tenure> acquire(const ServerOptions& options, const Log& log,
                                       const Mailbox& mailbox, const Role& role);

  std::unique_ptr<store::Lease> lease;
  Owner owner;
  std::unique_ptr<store::Follower> follower;
  SpareHeap spare_heap;
  std::unique_ptr<Confinement> predecessor;
  bool handed_over = false;  // The last holder was serving until a moment ago.
  bool accepts_loss = false;
  std::unique_ptr<phases::Timetable> timetable;  // Until every session has been tried.
};

}  // namespace holdfast::server
