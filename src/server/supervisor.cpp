// serve(): one process that holds the directory, and starts and restarts the workers. A standby
// is the same without the directory, and its workers follow their stores.
#include <algorithm>
#include <set>
#include <stdexcept>
#include <thread>

#include "api/server_impl.hpp"
#include "host/poller.hpp"
#include "server/crew.hpp"
#include "server/preflight.hpp"
#include "server/signals.hpp"
#include "server/store_family.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "watch/systemd_feeder.hpp"
#include "watch/vitals.hpp"
#include "watch/watchdog.hpp"

namespace holdfast {
namespace server {
namespace {

using namespace std::chrono_literals;
using host::Clock;
using Slot = Crew::Slot;
using Stage = Crew::Stage;

constexpr auto kLockCheck = 100ms;
constexpr auto kStandbyCheck = 50ms;
constexpr const char* kDirectoryTaken =
    "another process is serving from this directory; stop it, stand by, or take over";

class Supervisor {
 public:
  Supervisor(const ServerOptions& options, const Handler& handler, const Log& log, unsigned workers)
      : options_(options), log_(log), crew_(options, handler, log, workers) {
    poller_.add(signals_.fd(), EPOLLIN, woken_);
    poller_.add(crew_.fd(), EPOLLIN, woken_);
  }

  ~Supervisor() { stop_workers(); }

  // False if the directory's disk has failed, with the leases on it. The workers have stopped by
  // then, and another supervisor must lead from the mirror.
  bool run() {
    const std::jthread feeder = watch::feed_systemd([] { return false; });
    try {
      supervise();
    } catch (const std::runtime_error&) {
      if (!must_change_roles(options_)) throw;
    }
    const bool clean = stop_workers();
    if (!signals_.stop_asked()) return false;
    if (!clean) throw std::runtime_error("a worker did not stop cleanly");
    return true;
  }

 private:
  void supervise() {
    if (!lock_directory()) return;
    plan_workers();
    while (!signals_.stop_asked() && !must_change_roles(options_)) {
      if (lock_) lock_->check_page();
      if (lock_ && !lock_->current()) throw std::system_error(Errc::fenced);
      if (!lock_) try_succession();
      show_life();
      crew_.review();
      review_start();
      report_readiness();
      const Clock::time_point next_look = Clock::now() + (lock_ ? kLockCheck : kStandbyCheck);
      sleep_until(std::min(next_look, crew_.start_due_workers()));
    }
  }

  void sleep_until(Clock::time_point time) {
    if (vitals_) vitals_->enter(watch::Phase::sleeping);
    poller_.wait_until(time);
    if (vitals_) vitals_->enter(watch::Phase::library);
    poller_.dispatch();
  }

  // A standby goes on without the lock.
  bool lock_directory() {
    if (is_held(options_.directory)) check_stores(options_, false);  // Or else the preflight does.
    if (!await_rival()) return false;
    const bool was_free = !is_held(options_.directory);
    if (was_free && !pass_preflight()) return false;
    lock_ = store::Lease::try_acquire(options_.directory);
    if (lock_) return was_free || pass_preflight();  // Its holder may have ended just now.
    if (options_.if_taken == IfTaken::refuse) throw std::runtime_error(kDirectoryTaken);
    clearance_ = {};
    const auto stopped = [this] { return signals_.stop_asked(); };
    const auto had_daemon = [this] { return has_had_daemon(options_); };
    if (!outwait_daemon_and_rival(log_, had_daemon, stopped, [this] { rehearse(); })) return false;
    while (options_.if_taken == IfTaken::take_over && !lock_) {
      if (signals_.stop_asked()) return false;
      // The old supervisor finds itself fenced before it starts another worker.
      lock_ = store::Lease::take_over(options_.directory, [] {});
      if (!lock_) sleep_until(Clock::now() + kLockPoll);
    }
    return true;
  }

  // These two are false if a stop is asked for first.
  bool await_rival() {
    const Clock::time_point patience = Clock::now() + kDyingRival;
    while (options_.if_taken == IfTaken::refuse && is_held(options_.directory)) {
      if (signals_.stop_asked()) return false;
      if (Clock::now() > patience) throw std::runtime_error(kDirectoryTaken);
      sleep_until(Clock::now() + kLockPoll);
    }
    return true;
  }

  bool pass_preflight() {
    clearance_ = preflight(options_, true, log_, [this] { return signals_.stop_asked(); });
    return !signals_.stop_asked();
  }

  // The workers have not waited for this: each takes its store as soon as that is free.
  void try_succession() {
    if (!watch_ || !watch_->current()) watch_.emplace(options_.directory);
    if (!watch_->is_held()) lock_ = store::Lease::try_acquire(options_.directory);
    crew_.set_rival_stuck(rival_watchdog_.judge(watch::Pulse::in(watch_->pulse()),
                                                watch_->process()) != watch::Verdict::turning);
    if (lock_) plan_workers();
  }

  void plan_workers() {
    if (lock_) crew_.lead();
    crew_.plan(family_.emplace(options_), std::exchange(clearance_, {}));
  }

  // One bad store does not keep the others from serving.
  void review_start() {
    if (!started_ && crew_.takeover_was_refused())
      throw std::runtime_error("the takeover is refused");
    if (!lock_) return review_standby();
    const auto settled = [](const Slot& slot) {
      return slot.stage == Stage::serving || slot.failed;
    };
    if (started_ || !std::ranges::all_of(crew_.slots(), settled)) return;
    const auto serving = std::ranges::count(crew_.slots(), Stage::serving, &Slot::stage);
    if (serving == 0) throw std::runtime_error("no worker could start");
    const auto resumes = [&](const Slot& slot) {
      return slot.stage == Stage::serving && family_->present().contains(slot.store);
    };
    if (crew_.was_refused() && std::ranges::none_of(crew_.slots(), resumes)) {
      throw std::runtime_error(kServedElsewhere);
    }
    try {
      StoreFamily(options_).save_list(options_.directory);
    } catch (const std::runtime_error& error) {
      log_("the stores' ids are not listed until the next start: {}", error.what());
    }
    std::set<unsigned> failing;
    for (const Slot& slot : crew_.slots()) {
      if (slot.stage != Stage::serving) failing.insert(crew_.worker_of(slot));
    }
    log_("serving with {} of {} workers", crew_.size() - failing.size(), crew_.size());
    started_ = true;
  }

  // Its workers may all be standing by although it has the directory, if a rival's were quicker.
  void report_readiness() {
    const auto is_starting = [](const Slot& slot) { return slot.stage == Stage::starting; };
    const bool ready =
        started_ || told_standing_by_ || std::ranges::none_of(crew_.slots(), is_starting);
    if (ready && !std::exchange(told_ready_, true)) report_ready();
  }

  void review_standby() {
    if (told_standing_by_) return;
    if (std::ranges::any_of(crew_.slots(), &Slot::failed)) {
      throw std::runtime_error("a worker could not stand by");
    }
    const auto ready = [&](const Slot& slot) {
      return slot.stage != Stage::starting || (slot.pid == 0 && !crew_.may_start(slot));
    };
    told_standing_by_ = std::ranges::all_of(crew_.slots(), ready);
    if (told_standing_by_) log_("standing by");
  }

  // So that a standby can tell that the directory's holder is frozen, and will start no worker.
  void show_life() {
    if (lock_ && !vitals_) vitals_.emplace(*lock_, pulse_, options_.hang_limit);
    if (vitals_) vitals_->enter(watch::Phase::library);
  }

  // A successor that cannot serve must fail now, while its predecessor still does.
  void rehearse() const {
    rehearse_start(options_);
    for (const auto& [store, id] : check_stores(options_, true)) {
      rehearse_store(options_of_store(options_, store), false);
    }
    note_start_beside_server(options_, true, log_);
  }

  bool stop_workers() {
    const auto leave_directory = [this] {
      vitals_.reset();
      lock_.reset();
    };
    return crew_.stop(leave_directory, [this] {
      sleep_until(Clock::now() + kLockCheck);
      signals_.stop_asked();
    });
  }

  const ServerOptions& options_;
  const Log& log_;
  Crew crew_;
  std::optional<StoreFamily> family_;
  Clearance clearance_;  // Until the workers are planned.
  bool told_standing_by_ = false;
  bool told_ready_ = false;
  bool started_ = false;
  Signals signals_;
  host::Poller poller_;
  host::ReadyFlag woken_;
  std::optional<store::Lease::Watch> watch_;
  std::unique_ptr<store::Lease> lock_;  // Null while it is a standby.
  watch::Pulse pulse_{};
  std::optional<watch::Vitals> vitals_;  // While it has the lock.
  watch::Watchdog rival_watchdog_;
};

}  // namespace
}  // namespace server

int serve(const ServerOptions& options, const Handler& handler, unsigned workers) {
  const server::Log log(handler, options.directory);
  try {
    server::validate(options, handler);
    if (workers == 0 || workers > server::kMostWorkers) {
      throw std::invalid_argument(
          fmt::format("workers must be from 1 to {}", server::kMostWorkers));
    }
    server::watch_mapped_files();
    ServerOptions led = server::led_by_working_copy(options);
    while (!server::Supervisor(led, handler, log, workers).run()) {
      log("the disk of {} has failed, so the workers start again from {}", led.directory.string(),
          led.mirror.string());
      std::swap(led.directory, led.mirror);
      led.if_taken = IfTaken::stand_by;  // A standby may get there first.
      led.accept_loss = false;
    }
    return 0;
  } catch (const std::exception& error) {
    log("{}", error.what());
    return 1;
  }
}

}  // namespace holdfast
