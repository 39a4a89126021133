#include "server/tenure.hpp"

#include <sys/socket.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/random.hpp"
#include "client/crash_watch.hpp"
#include "control/channel.hpp"
#include "host/clock.hpp"
#include "host/opening.hpp"
#include "server/dying.hpp"
#include "server/examiner.hpp"
#include "server/preflight.hpp"
#include "server/store_layout.hpp"
#include "store/directory.hpp"
#include "store/store.hpp"
#include "watch/watchdog.hpp"

namespace holdfast::server {
namespace {

using host::Clock;
using host::kNever;

constexpr std::chrono::milliseconds kDaemonPoll{20};
// What a standby has yet to read when the holder dies is at most this old.
constexpr std::chrono::milliseconds kFollowingGap{10};
// A holder that is asked to leave has this long to finish its batches. One that does not hear is
// idle, and has none, or else frozen.
constexpr std::chrono::milliseconds kTimeToLeave{50};
// Time for a standby to take the store, which it then erases without holding up the sessions.
constexpr std::chrono::milliseconds kStandbyGrace{100};
// A worker's own supervisor gets this long to replace it first.
constexpr std::chrono::milliseconds kSupervisorsTurn{200};

// Any port will do to show that the address is this host's, and takes nobody's connections.
void try_address(const Address& listen) {
  sockaddr_storage address{};
  const socklen_t length = Address{listen.ip}.to_sockaddr(address);
  const UniqueFd probe(
      check(socket(address.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  check(bind(probe.get(), reinterpret_cast<sockaddr*>(&address), length), "listen on {}",
        listen.to_string());
}

// It chooses between the copies as the next start would, which for a plain server has no marks.
store::Gate gate_at(HighWater reached, bool plain) {
  recovery::Witness witness;
  if (!plain) witness.high_water = reached.position;
  return {host::assessor_for({witness, plain}), [reached](const store::Recovered& found) {
            if ((found.last && found.last->header.store_id != reached.store) ||
                host::copy_of(found).position() < reached.position) {
              throw store::Unusable("its paths no longer lead to the store that was served");
            }
          }};
}

// The one way in which a store changes hands. A first start, a crash, an upgrade and a rollback
// differ only in whether the store has a holder, and in how that one comes to lose it.
class Acquisition {
 public:
  Acquisition(const ServerOptions& options, const Log& log, const Mailbox& mailbox,
              const Role& role)
      : options_(options), log_(log), mailbox_(mailbox), role_(role) {}

  std::optional<Tenure> run() {
    phases::reach(phases::Phase::fork);
    // A worker that the daemon refuses must leave no files that the right user cannot open.
    if (role_.on_standing_by && !is_store(options_.directory))
      observe(options_, role_.new_store_id);
    const bool was_free = !is_held(options_.directory);
    if (was_free && !pass_preflight()) return std::nullopt;
    lease_ = store::Lease::try_acquire(options_.directory);
    const bool waited = !lease_;
    if (waited && !await_lease()) return std::nullopt;
    // The holder was only dying, or this is a worker. Any other successor has rehearsed instead.
    const bool rehearsed = options_.if_taken != IfTaken::refuse && !role_.on_standing_by;
    const auto known = store::read_store_id(places_of(options_), keys_of(options_));
    if (!was_free && (!rehearsed || !known) && !pass_preflight()) return std::nullopt;
    // An older store keeps its format until we have the sessions, so that its release can return.
    prepare_for(known ? *known
                      : store::prepare_directory(*lease_, keys_of(options_), role_.new_store_id));
    if (!await_sessions(waited)) return std::nullopt;
    role_.siblings.set_behind(true);
    spare_heap_.release();
    phases::reach(phases::Phase::lease);
    return Tenure{std::move(lease_),      std::move(*owner_),      std::move(follower_),
                  std::move(spare_heap_), std::move(predecessor_), waited,
                  accepts_loss_,          std::move(timetable_)};
  }

 private:
  bool await_lease() {
    if (options_.if_taken == IfTaken::take_over) rehearse();
    const Clock::time_point patience = Clock::now() + kDyingRival;
    Clock::time_point fence_at = kNever;
    for (bool told = false; !mailbox_.stopped();) {
      follow();
      if (options_.if_taken == IfTaken::take_over) {
        watch_->ask_holder_to_leave();
        fence_at = std::min(fence_at, Clock::now() + kTimeToLeave);
      } else if (options_.if_taken == IfTaken::refuse && Clock::now() > patience) {
        throw std::system_error(Errc::store_taken, options_.directory.string());
      } else if (options_.if_taken == IfTaken::stand_by && !told) {
        told = stand_by();
      }
      const pid_t holder = watch_->process();
      if (const pid_t thread = watch::Pulse::in(watch_->pulse()).thread) holders_loop_ = thread;
      watch_->wait(kFollowingGap);
      if (mailbox_.stopped()) break;
      timetable_->restart();
      if (!watch_->is_held()) {
        confine(holder);
        lease_ = store::Lease::try_acquire(options_.directory);
        if (!lease_) {
          predecessor_.reset();
          std::this_thread::sleep_for(kLockPoll);
        }
      } else if (Clock::now() > fence_at || is_dumping_core(watch_->process()) ||
                 (told && holder_is_stuck())) {
        fence_holder();
      }
      if (lease_) return true;
    }
    return false;
  }

  // A worker ends when it gives its store up. Another program may have more to do.
  void confine(pid_t holder) {
    if (const pid_t dead = watch_->dying_process(); dead != 0) {
      predecessor_ = std::make_unique<Confinement>(dead, std::nullopt);
    } else if (role_.on_standing_by && holder != 0) {
      predecessor_ = std::make_unique<Confinement>(holder, holders_loop_);
    }
  }

  // One that hangs would never learn that it is fenced, so it is ended. A frozen one may be thawed.
  bool holder_is_stuck() {
    watch::Pulse& pulse = watch::Pulse::in(watch_->pulse());
    const pid_t process = watch_->process();
    if (pulse.holder != watch_->holder()) return false;  // It is starting, or an earlier release.
    const watch::Verdict verdict = watchdog_.judge(pulse, process);
    if (verdict == watch::Verdict::turning) return false;
    log_("the active server {}, and is replaced", describe(verdict));
    if (verdict == watch::Verdict::hung) {
      pulse.crash.faulted = true;
      if (process > 0 && process != getpid()) kill(process, SIGKILL);
    }
    return true;
  }

  // A worker that replaces a crashed one has no time to read its store twice.
  void rehearse() const {
    rehearse_start(options_);
    if (role_.on_standing_by) return;
    rehearse_store(options_, role_.takes_steps);
    note_start_beside_server(options_, false, log_);
  }

  // A worker leaves the checks and the announcement to its supervisor. Without the daemon, both
  // wait: the holder may be a predecessor that is just dying.
  bool stand_by() {
    if (role_.on_standing_by) {
      role_.on_standing_by();
      return true;
    }
    try {
      rehearse();
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
      return false;
    }
    log_("standing by");
    report_ready();
    return true;
  }

  // Does beforehand all that can be done while the holder serves.
  void follow() {
    if (!watch_ || !watch_->current()) {
      watch_.emplace(options_.directory);
      follower_.reset();
    }
    if (!follower_) {
      const auto store_id = read_followed_id();
      if (!store_id) return;
      prepare_for(*store_id);
    }
    try {
      if (owner().process_events().fenced) owner_.reset();
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
    }
    follower_->catch_up(watch_->directory());
    spare_heap_.provide_for(follower_->sessions());
  }

  [[nodiscard]] std::optional<std::uint64_t> read_followed_id() const try {
    return store::read_store_id(watch_->directory(), keys_of(options_));
  } catch (const std::system_error&) {
    const auto in_mirror = store::read_store_id(places_of(options_), keys_of(options_));
    if (!in_mirror) throw;
    return in_mirror;
  }

  void prepare_for(std::uint64_t store_id) {
    if (follower_ && follower_->store_id() == store_id) return;
    follower_ = std::make_unique<store::Follower>(store_id, keys_of(options_));
    owner_.reset();
  }

  // It is passive, so that the sessions never go to a process that has not got the lease.
  Owner& owner() {
    if (owner_) return *owner_;
    OwnerOptions options = owner_options(options_, follower_->store_id(), IfTaken::stand_by);
    options.passive = true;
    return owner_.emplace(options);
  }

  // The sessions are taken as a part of the takeover, so that two at once cannot get one right
  // each.
  void fence_holder() {
    if (!follower_) return;
    lease_ = store::Lease::take_over(options_.directory, [&] { owner().take_over(); });
  }

  // If the store had no holder, an owner that lives is serving from another copy.
  void take_sessions(bool had_holder) {
    if (had_holder && options_.if_taken == IfTaken::take_over) return owner().take_over();
    try {
      owner().take_if_free();
    } catch (const std::system_error& error) {
      if (error.code() != Errc::store_taken || options_.if_taken != IfTaken::take_over) throw;
      // Its batches still reach our mirror, which would make any directory look current.
      if (!options_.mirror.empty() && is_held(options_.mirror)) {
        throw std::system_error(Errc::store_taken,
                                "the mirror is in use by the server of another directory");
      }
      if (Survey(options_, owner(), follower_->store_id()).verdict != recovery::Verdict::admitted) {
        throw std::system_error(Errc::store_taken, kOldCopyTakesNothing);
      }
      owner().take_over();
    }
  }

  // The lease shows that the store's last writer has gone, but the daemon may not know yet. An
  // owner that stays is serving from a copy of this store, and is left alone unless we take over.
  bool await_sessions(bool had_holder) {
    return outwait_daemon_and_rival(
        log_, [this] { return has_history(options_.directory); },
        [this] { return mailbox_.stopped(); }, [&] { take_sessions(had_holder); });
  }

  // A worker's supervisor has done this for all stores. False if the mailbox is stopped first.
  bool pass_preflight() {
    const auto stopped = [this] { return mailbox_.stopped(); };
    accepts_loss_ = role_.on_standing_by
                        ? options_.accept_loss
                        : preflight(options_, false, log_, stopped, role_.seat).accepts_loss;
    return !mailbox_.stopped();
  }

  const ServerOptions& options_;
  const Log& log_;
  const Mailbox& mailbox_;
  const Role& role_;
  std::unique_ptr<phases::Timetable> timetable_ =
      std::make_unique<phases::Timetable>(role_.asked_at.value_or(Clock::now()));
  std::optional<store::Lease::Watch> watch_;
  watch::Watchdog watchdog_{kSupervisorsTurn};
  std::unique_ptr<store::Follower> follower_;
  std::unique_ptr<store::Lease> lease_;
  SpareHeap spare_heap_;
  pid_t holders_loop_ = 0;
  std::unique_ptr<Confinement> predecessor_;
  std::optional<Owner> owner_;
  bool accepts_loss_ = false;
};

}  // namespace

OwnerOptions owner_options(const ServerOptions& options, std::uint64_t store_id, IfTaken if_taken) {
  return {.service = options.service,
          .port = options.port == 0 && options.listen ? options.listen->port : options.port,
          .store_id = store_id,
          .if_taken = if_taken,
          .socket_path = options.socket_path,
          .plain = options.plain,
          .notifies_unit = false,
          .address = options.listen,
          .balancers = options.balancers};
}

Owner observe(const ServerOptions& options, std::uint64_t store_id) {
  OwnerOptions looking = owner_options(options, store_id, IfTaken::stand_by);
  looking.observer = true;
  return Owner(looking);
}

void rehearse_start(const ServerOptions& options) {
  const Owner owner(owner_options(options, random_id(), IfTaken::refuse));
  if (options.listen) try_address(*options.listen);
  std::ranges::for_each(options.also_listen, try_address);
}

std::string socket_of(const ServerOptions& options) {
  return options.socket_path.empty() ? control::default_socket_path()
                                     : std::string(options.socket_path);
}

bool has_had_daemon(const ServerOptions& options) {
  return access((socket_of(options) + ".owners").c_str(), F_OK) == 0;
}

bool outwait_daemon_and_rival(const Log& log, const std::function<bool()>& may_be_sessions,
                              const std::function<bool()>& stopped,
                              const std::function<void()>& attempt) {
  Clock::time_point patience = Clock::now() + kDyingRival;
  for (bool told = false; !stopped();) {
    try {
      attempt();
      return true;
    } catch (const std::system_error& error) {
      if (error.code() == Errc::store_taken && Clock::now() < patience) {
        std::this_thread::sleep_for(kLockPoll);
        continue;
      }
      if (error.code() != Errc::no_daemon || (!told && !may_be_sessions())) throw;
      if (!std::exchange(told, true)) log("waiting for the daemon: {}", error.what());
      std::this_thread::sleep_for(kDaemonPoll);
      patience = Clock::now() + kDyingRival;
    }
  }
  return false;
}

void watch_mapped_files() { client::watch_bus_errors(store::Mapping::absorb_fault); }

void report_ready() { sd_notify(0, "READY=1"); }

void erase_after_stop(const ServerOptions& options, const Log& log, HighWater reached) {
  try {
    if (is_store(options.directory) && store::Lease::Watch(options.directory).is_watched()) {
      std::this_thread::sleep_for(kStandbyGrace);
    }
    store::erase_dead_data(options.directory, gate_at(reached, options.plain), keys_of(options),
                           places_of(options).mirror);
  } catch (const store::Fenced&) {  // Whoever took the store will erase it.
  } catch (const std::exception& error) {
    log("data that is no longer needed stays on the disk until the next start: {}", error.what());
  }
}

std::optional<Tenure> Tenure::acquire(const ServerOptions& options, const Log& log,
                                      const Mailbox& mailbox, const Role& role) {
  return Acquisition(options, log, mailbox, role).run();
}

}  // namespace holdfast::server
