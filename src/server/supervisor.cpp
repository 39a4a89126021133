// serve(): one process that holds the directory, and starts and restarts the workers. A standby
// is the same without the directory, and its workers follow their stores.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <set>
#include <stdexcept>
#include <thread>

#include "api/server_impl.hpp"
#include "host/poller.hpp"
#include "server/dying.hpp"
#include "server/memory_budget.hpp"
#include "server/preflight.hpp"
#include "server/signals.hpp"
#include "server/store_family.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "server/worker.hpp"
#include "watch/systemd_feeder.hpp"
#include "watch/vitals.hpp"
#include "watch/watchdog.hpp"

namespace holdfast {
namespace server {
namespace {

using namespace std::chrono_literals;
using host::Clock;
using host::kAtOnce;

constexpr auto kLockCheck = 100ms;
constexpr auto kStandbyCheck = 50ms;
// A standby that was asked to leave a store takes it again if nobody has it after this long.
constexpr auto kTimeToTakeBack = 1s;
// Stores go to a standby one after another, so that each has the processors and the daemon to
// itself while its peers wait.
constexpr auto kHandOverGap = 50ms;
constexpr Clock::duration kLongestHandOver = 2s;
constexpr auto kStopPatience = 10s;
// A worker that lived this long is restarted at once. Otherwise the delay doubles.
constexpr auto kHealthyLife = 1s;
constexpr Clock::duration kFirstDelay = 5ms;
// Short after a crash, since two of those set aside a request that causes them.
constexpr Clock::duration kLongestDelayAfterCrash = 100ms;
constexpr Clock::duration kLongestDelayAfterError = 1s;
constexpr const char* kDirectoryTaken =
    "another process is serving from this directory; stop it, stand by, or take over";

std::string describe(int status) {
  return WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                             : fmt::format("exited with status {}", WEXITSTATUS(status));
}

std::shared_ptr<watch::Pulse> share_pulse() {
  void* const place = mmap(nullptr, sizeof(watch::Pulse), PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(place == MAP_FAILED ? -1 : 0, "map memory for a worker");
  return {new (place) watch::Pulse{}, [](watch::Pulse* pulse) { munmap(pulse, sizeof *pulse); }};
}

class Supervisor {
 public:
  Supervisor(const ServerOptions& options, const Handler& handler, const Log& log, unsigned workers)
      : options_(options), handler_(handler), log_(log), workers_(workers) {
    std::array<int, 2> ends{};
    check(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "create a pipe");
    reports_.reset(ends[0]);
    reporter_.reset(ends[1]);
    poller_.add(signals_.fd(), EPOLLIN, woken_);
    poller_.add(reports_.get(), EPOLLIN, woken_);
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
      read_reports();
      show_life();
      end_stuck_workers();
      reap();
      review_start();
      report_readiness();
      sleep_until(start_due_workers());
    }
  }

  // How far the workers of one store have got.
  enum class Stage : std::uint8_t { starting, standing_by, serving };

  // One store. Those that share a worker have the same `pid`.
  struct Slot {
    unsigned store = 0;
    std::uint64_t id = 0;  // If its files vanish, the marks of this id refuse an empty store.
    pid_t pid = 0;
    Clock::time_point start_at = kAtOnce;  // When it started, or is to.
    Clock::duration delay{};
    Stage stage = Stage::starting;
    std::optional<News> news;  // The last from this worker, or from the one that has just ended.
    std::shared_ptr<watch::Pulse> pulse;  // Null once its worker has been killed.
    watch::Watchdog watchdog;
    bool failed = false;
    bool takes_over = false;
    bool accepts_loss = false;  // Until the store has served, here or elsewhere.
  };

  struct Report {
    pid_t pid;
    unsigned store;
    News news;
  };

  void sleep_until(Clock::time_point time) {
    if (vitals_) vitals_->enter(watch::Phase::sleeping);
    poller_.wait_until(time);
    if (vitals_) vitals_->enter(watch::Phase::library);
    poller_.dispatch();
  }

  // A standby goes on without the lock.
  bool lock_directory() {
    check_stores(options_, false);
    if (!await_rival()) return false;
    const bool was_free = !is_held(options_.directory);
    if (was_free && !pass_preflight()) return false;
    lock_ = store::Lease::try_acquire(options_.directory);
    if (lock_) return was_free || pass_preflight();  // Its holder may have ended just now.
    if (options_.if_taken == IfTaken::refuse) throw std::runtime_error(kDirectoryTaken);
    clearance_ = {};
    const auto stopped = [this] { return signals_.stop_asked(); };
    if (!outwait_daemon_and_rival(log_, has_had_daemon(options_), stopped, [this] { rehearse(); }))
      return false;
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
    rival_is_stuck_ = rival_watchdog_.judge(watch::Pulse::in(watch_->pulse()), watch_->process()) !=
                      watch::Verdict::turning;
    if (!lock_) return;
    for (Slot& slot : slots_) {
      if (slot.pid == 0) slot = {.store = slot.store, .id = slot.id};
    }
    plan_workers();
  }

  // Every store is served, also if there are fewer workers than there were.
  void plan_workers() {
    family_.emplace(options_);
    const auto [accepts_loss, missing] = std::exchange(clearance_, {});
    std::set<unsigned> stores = family_->present();
    for (const auto& [store, id] : missing) stores.insert(store);
    for (unsigned store = 0; store < workers_; ++store) stores.insert(store);
    for (Slot& slot : slots_) {
      stores.erase(slot.store);
      // A standby may have begun before the directory had any store.
      if (!family_->ids().empty()) slot.id = family_->id_of(slot.store);
    }
    for (const unsigned store : stores) {
      slots_.push_back({.store = store,
                        .id = missing.contains(store) ? missing.at(store) : family_->id_of(store),
                        .takes_over = options_.if_taken == IfTaken::take_over,
                        .accepts_loss = accepts_loss});
    }
  }

  // One bad store does not keep the others from serving.
  void review_start() {
    if (!lock_) return review_standby();
    const auto settled = [](const Slot& slot) {
      return slot.stage == Stage::serving || slot.failed;
    };
    if (started_ || !std::ranges::all_of(slots_, settled)) return;
    const auto serving = std::ranges::count(slots_, Stage::serving, &Slot::stage);
    if (serving == 0) throw std::runtime_error("no worker could start");
    const auto resumes = [&](const Slot& slot) {
      return slot.stage == Stage::serving && family_->present().contains(slot.store);
    };
    if (was_refused_ && std::ranges::none_of(slots_, resumes)) {
      throw std::runtime_error(kServedElsewhere);
    }
    try {
      StoreFamily(options_).save_list(options_.directory);
    } catch (const std::runtime_error& error) {
      log_("the stores' ids are not listed until the next start: {}", error.what());
    }
    std::set<unsigned> failing;
    for (const Slot& slot : slots_) {
      if (slot.stage != Stage::serving) failing.insert(worker_of(slot));
    }
    log_("serving with {} of {} workers", workers_ - failing.size(), workers_);
    started_ = true;
  }

  // Its workers may all be standing by although it has the directory, if a rival's were quicker.
  void report_readiness() {
    const auto is_starting = [](const Slot& slot) { return slot.stage == Stage::starting; };
    const bool ready = started_ || told_standing_by_ || std::ranges::none_of(slots_, is_starting);
    if (ready && !std::exchange(told_ready_, true)) report_ready();
  }

  void review_standby() {
    if (told_standing_by_) return;
    if (std::ranges::any_of(slots_, &Slot::failed)) {
      throw std::runtime_error("a worker could not stand by");
    }
    const auto ready = [&](const Slot& slot) {
      return slot.stage != Stage::starting || (slot.pid == 0 && !may_start(slot));
    };
    told_standing_by_ = std::ranges::all_of(slots_, ready);
    if (told_standing_by_) log_("standing by");
  }

  [[nodiscard]] unsigned worker_of(const Slot& slot) const { return slot.store % workers_; }

  // So that a standby can tell that the directory's holder is frozen, and will start no worker.
  void show_life() {
    if (lock_ && !vitals_) vitals_.emplace(*lock_, pulse_, options_.hang_limit);
    if (vitals_) vitals_->enter(watch::Phase::library);
  }

  void end_stuck_workers() {
    for (Slot& slot : slots_) {
      if (slot.pid == 0 || !slot.pulse) continue;
      const watch::Verdict verdict = slot.watchdog.judge(*slot.pulse, slot.pid);
      if (verdict == watch::Verdict::turning) continue;
      log_("worker {} {}, and is replaced", worker_of(slot), watch::describe(verdict));
      if (verdict == watch::Verdict::hung) {
        watch::report_hang(*slot.pulse, store_path(options_.directory, slot.store));
      }
      kill(slot.pid, SIGKILL);
      slot.pulse.reset();
    }
  }

  // A standby's worker needs someone to follow. A free store is for the directory's holder to open,
  // unless that is frozen, or has asked for it and cannot.
  [[nodiscard]] bool may_start(const Slot& slot) const {
    if (lock_) return true;
    const std::filesystem::path path = store_path(options_.directory, slot.store);
    return is_store(path) &&
           (store::Lease::Watch(path).is_held() || rival_is_stuck_ ||
            (slot.news == News::fenced && Clock::now() > slot.start_at + kTimeToTakeBack));
  }

  // A successor that cannot serve must fail now, while its predecessor still does.
  void rehearse() const {
    rehearse_start(options_);
    for (const auto& [store, id] : check_stores(options_, true)) {
      rehearse_store(options_of_store(options_, store), false);
    }
    note_start_beside_server(options_, true, log_);
  }

  // A store that has to be started again by itself gets a process of its own.
  Clock::time_point start_due_workers() {
    const Clock::time_point now = Clock::now();
    Clock::time_point next = now + (lock_ ? kLockCheck : kStandbyCheck);
    std::map<unsigned, std::vector<Slot*>> due;
    for (Slot& slot : slots_) {
      if (slot.pid != 0) continue;
      if (slot.start_at > now) {
        next = std::min(next, slot.start_at);
      } else if (may_start(slot)) {
        due[worker_of(slot)].push_back(&slot);
      }
    }
    for (const auto& [worker, slots] : due) start_worker(slots);
    return next;
  }

  void start_worker(const std::vector<Slot*>& slots) {
    std::vector<Assignment> assignments;
    for (Slot* const slot : slots) {
      slot->pulse = share_pulse();
      siblings_.seen_by(slot->store).set_behind(lock_ != nullptr);
      assignments.push_back(assignment_for(*slot));
    }
    const pid_t parent = getpid();
    std::fflush(nullptr);
    const pid_t pid = check(fork(), "start a worker");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      const int status = getppid() == parent ? run_worker(assignments, handler_) : 1;
      std::fflush(nullptr);
      _exit(status);
    }
    for (const Clock::time_point now = Clock::now(); Slot* const slot : slots) {
      slot->pid = pid;
      slot->news.reset();
      slot->start_at = now;
    }
  }

  [[nodiscard]] Assignment assignment_for(const Slot& slot) const {
    ServerOptions options = options_of_store(options_, slot.store);
    options.max_memory = memory_budget(options_, slots_.size());
    options.if_taken = slot.takes_over ? IfTaken::take_over : IfTaken::stand_by;
    options.accept_loss = slot.accepts_loss;
    // It cannot fail while the supervisor lives, which reads the pipe at once.
    const auto tell = [pipe = reporter_.get(), store = slot.store](News news) {
      const Report report{getpid(), store, news};
      std::ignore = write(pipe, &report, sizeof report);
    };
    return {std::move(options),
            {.undivided_memory = memory_budget(options_),
             .siblings = siblings_.seen_by(slot.store),
             .new_store_id = slot.id,
             .pulse = slot.pulse},
            tell};
  }

  void read_reports() {
    for (Report report{}; read(reports_.get(), &report, sizeof report) == sizeof report;) {
      const auto slot = std::ranges::find(slots_, report.store, &Slot::store);
      if (slot == slots_.end() || slot->pid != report.pid) continue;
      if (report.news == News::gone) {
        log_("store {} has left worker {}", slot->store, worker_of(*slot));
        plan_restart(*slot, false, Clock::now());
        continue;
      }
      slot->news = report.news;
      if (report.news != News::standing_by && report.news != News::crowded) {
        slot->accepts_loss = false;
      }
      was_refused_ |= report.news == News::refused;
      takeover_failed_ |= report.news == News::refused && slot->takes_over && !started_;
      if (report.news != News::serving && report.news != News::standing_by) continue;
      slot->stage = report.news == News::serving ? Stage::serving : Stage::standing_by;
      slot->failed = false;
      siblings_.seen_by(slot->store).set_behind(false);
      if (slot->stage == Stage::serving && !lock_) log_("worker {} has taken over", slot->store);
    }
  }

  void reap() {
    std::erase_if(dumping_, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
    for (const Slot& slot : slots_) {
      const pid_t pid = slot.pid;
      if (pid == 0) continue;
      int status = 0;
      const bool has_ended = waitpid(pid, &status, WNOHANG) != 0;
      if (!has_ended && !(lock_ && is_dumping_core(pid))) continue;
      if (!has_ended) dumping_.push_back(pid);
      read_reports();  // Its last may have come just now.
      log_("worker {} {}", worker_of(slot), has_ended ? describe(status) : "is dumping core");
      for (const Clock::time_point now = Clock::now(); Slot & each : slots_) {
        if (each.pid == pid) plan_restart(each, !has_ended || WIFSIGNALED(status), now);
      }
    }
    if (takeover_failed_) throw std::runtime_error("the takeover is refused");
  }

  // A standby may have the store by now. It is asked back after a lone crash, and keeps it from a
  // release that gives up or keeps crashing.
  void plan_restart(Slot& slot, bool crashed, Clock::time_point now) const {
    const auto longest = crashed ? kLongestDelayAfterCrash : kLongestDelayAfterError;
    const bool healthy = now - slot.start_at > kHealthyLife;
    slot.delay = healthy ? Clock::duration{} : std::clamp(2 * slot.delay, kFirstDelay, longest);
    slot.start_at = now + slot.delay;
    slot.failed = !crashed && slot.news != News::fenced && slot.news != News::crowded;
    siblings_.seen_by(slot.store).set_behind(false);
    slot.takes_over =
        lock_ && (slot.stage == Stage::serving ? crashed && healthy : slot.takes_over);
    slot.pid = 0;
  }

  [[nodiscard]] bool is_followed(const Slot& slot) const try {
    const std::filesystem::path path = store_path(options_.directory, slot.store);
    return is_store(path) && store::Lease::Watch(path).is_watched();
  } catch (const std::system_error&) {
    return false;
  }

  // False if one had to be killed, or was serving and has failed to save its last changes.
  bool stop_workers() {
    std::set<pid_t> workers;
    for (const Slot& slot : slots_) {
      if (slot.pid == 0 || !workers.insert(slot.pid).second) continue;
      const bool hands_over = slot.stage == Stage::serving && is_followed(slot);
      kill(slot.pid, SIGTERM);
      if (hands_over)
        std::this_thread::sleep_for(
            std::min<Clock::duration>(kHandOverGap, kLongestHandOver / slots_.size()));
    }
    vitals_.reset();
    lock_.reset();
    const Clock::time_point patience = Clock::now() + kStopPatience;
    bool clean = true;
    for (const pid_t pid : workers) {
      int status = 0;
      while (waitpid(pid, &status, WNOHANG) == 0) {
        if (Clock::now() > patience) kill(pid, SIGKILL);
        sleep_until(Clock::now() + kLockCheck);
        signals_.stop_asked();
        read_reports();
      }
      read_reports();
      for (const Slot& slot : slots_) {
        if (slot.pid != pid) continue;
        if (WIFSIGNALED(status) && Clock::now() > patience) {
          log_("store {} was not given up in time, which is like a crash", slot.store);
          clean = false;
        }
        clean &= !WIFEXITED(status) || WEXITSTATUS(status) == 0 || slot.news != News::serving;
      }
    }
    slots_.clear();
    return clean;
  }

  const ServerOptions& options_;
  const Handler& handler_;
  const Log& log_;
  unsigned workers_;
  std::optional<StoreFamily> family_;
  Clearance clearance_;  // Until the workers are planned.
  std::vector<Slot> slots_;
  std::vector<pid_t> dumping_;  // Workers that have been replaced, and are still dumping core.
  bool told_standing_by_ = false;
  bool told_ready_ = false;
  bool started_ = false;
  bool was_refused_ = false;  // Some store of this directory is served from another.
  bool takeover_failed_ = false;
  Siblings siblings_ = Siblings::share();
  Signals signals_;
  host::Poller poller_;
  host::ReadyFlag woken_;
  UniqueFd reports_;  // Workers write a Report here.
  UniqueFd reporter_;
  std::optional<store::Lease::Watch> watch_;
  std::unique_ptr<store::Lease> lock_;  // Null while it is a standby.
  watch::Pulse pulse_{};
  std::optional<watch::Vitals> vitals_;  // While it has the lock.
  watch::Watchdog rival_watchdog_;
  bool rival_is_stuck_ = false;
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
