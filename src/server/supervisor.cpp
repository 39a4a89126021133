// serve(): one process that holds the directory, and starts and restarts the workers. A standby
// is the same without the directory, and its workers follow their stores.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <stdexcept>
#include <thread>

#include "server/dying.hpp"
#include "server/memory_budget.hpp"
#include "server/poller.hpp"
#include "server/preflight.hpp"
#include "server/server_impl.hpp"
#include "server/signals.hpp"
#include "server/store_family.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "server/worker.hpp"

namespace holdfast {
namespace server {
namespace {

using namespace std::chrono_literals;

constexpr auto kLockCheck = 200ms;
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
// Short after a crash, since three of those get rid of a session that causes them.
constexpr Clock::duration kLongestDelayAfterCrash = 100ms;
constexpr Clock::duration kLongestDelayAfterError = 1s;
constexpr const char* kDirectoryTaken =
    "another process is serving from this directory; stop it, stand by, or take over";

std::string describe(int status) {
  return WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                             : fmt::format("exited with status {}", WEXITSTATUS(status));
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

  void run() {
    if (!lock_directory()) return;
    plan_workers();
    while (!signals_.stop_asked()) {
      if (lock_ && !lock_->current()) throw std::system_error(Errc::fenced);
      if (!lock_) try_succession();
      read_reports();
      reap();
      if (lock_) review_retired();
      review_start();
      report_readiness();
      poller_.wait_until(start_due_workers());
    }
    if (!stop_workers()) throw std::runtime_error("a worker did not stop cleanly");
  }

 private:
  // How far the workers of one store have got.
  enum class Stage : std::uint8_t { starting, standing_by, serving };
  // What a worker tells its supervisor. An exit status could be the application's own.
  enum class News : std::uint8_t {
    standing_by,
    serving,
    fenced,   // It is ending, which says nothing against its store.
    refused,  // It is ending, since another copy of its store is being served.
    retired,  // It is ending, since its store is a spare one and is now empty.
  };

  struct Slot {
    unsigned store = 0;
    pid_t pid = 0;
    Clock::time_point start_at = kAtOnce;  // When it started, or is to.
    Clock::duration delay{};
    Stage stage = Stage::starting;
    std::optional<News> news;  // The last from this worker, or from the one that has just ended.
    std::uint64_t last_holder = 0;  // Of the store's lease, when it was retired.
    bool failed = false;
    bool takes_over = false;
    bool accepts_loss = false;  // Until the store has served, here or elsewhere.
  };

  struct Report {
    pid_t pid;
    News news;
  };

  // A standby goes on without the lock.
  bool lock_directory() {
    check_stores(options_, false);
    if (!await_rival() || (!is_held(options_.directory) && !pass_preflight())) return false;
    lock_ = store::Lease::try_acquire(options_.directory);
    if (lock_) return true;
    if (options_.if_taken == IfTaken::refuse) throw std::runtime_error(kDirectoryTaken);
    clearance_ = {};
    rehearse();
    while (options_.if_taken == IfTaken::take_over && !lock_) {
      if (signals_.stop_asked()) return false;
      // The old supervisor finds itself fenced before it starts another worker.
      lock_ = store::Lease::take_over(options_.directory, [] {});
      if (!lock_) poller_.wait_until(Clock::now() + kLockPoll);
    }
    return true;
  }

  // These two are false if a stop is asked for first.
  bool await_rival() {
    const Clock::time_point patience = Clock::now() + kDyingRival;
    while (options_.if_taken == IfTaken::refuse && is_held(options_.directory)) {
      if (signals_.stop_asked()) return false;
      if (Clock::now() > patience) throw std::runtime_error(kDirectoryTaken);
      poller_.wait_until(Clock::now() + kLockPoll);
    }
    return true;
  }

  bool pass_preflight() {
    bool stopped = false;
    clearance_ = preflight(options_, true, log_, [&] { return stopped |= signals_.stop_asked(); });
    return !stopped;
  }

  // The workers have not waited for this: each takes its store as soon as that is free.
  void try_succession() {
    if (!watch_ || !watch_->current()) watch_.emplace(options_.directory);
    if (!watch_->is_held()) lock_ = store::Lease::try_acquire(options_.directory);
    if (!lock_) return;
    for (Slot& slot : slots_) {
      if (slot.pid == 0) slot = {.store = slot.store};
    }
    plan_workers();
  }

  // Stores left by a run with more workers keep a process each until they are empty. Sharing one
  // could put more sessions in it than it may open descriptors.
  void plan_workers() {
    family_.emplace(options_);
    auto [accepts_loss, stores] = std::exchange(clearance_, {});
    stores.insert(family_->present().begin(), family_->present().end());
    for (unsigned store = 0; store < workers_; ++store) stores.insert(store);
    for (const Slot& slot : slots_) stores.erase(slot.store);
    for (const unsigned store : stores) {
      slots_.push_back({.store = store,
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
    log_("serving with {} of {} workers", serving, slots_.size());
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

  // The number of the store's last holder, or nothing while it has one.
  [[nodiscard]] std::optional<std::uint64_t> holder_if_free(const Slot& slot) const {
    const std::filesystem::path path = store_path(options_.directory, slot.store);
    if (!is_store(path)) return slot.last_holder;
    const store::Lease::Watch watch(path);
    return watch.is_held() ? std::nullopt : std::optional(watch.holder());
  }

  // A standby with more workers takes a retired store, and may leave sessions in it.
  void review_retired() {
    for (Slot& slot : slots_) {
      if (slot.start_at == kNever && holder_if_free(slot) != slot.last_holder) {
        slot.start_at = kAtOnce;
      }
    }
  }

  // A standby's worker needs someone to follow. A free store is for the directory's holder to open,
  // unless that has asked for it and cannot.
  [[nodiscard]] bool may_start(const Slot& slot) const {
    if (lock_) return true;
    const std::filesystem::path path = store_path(options_.directory, slot.store);
    return is_store(path) &&
           (store::Lease::Watch(path).is_held() ||
            (slot.news == News::fenced && Clock::now() > slot.start_at + kTimeToTakeBack));
  }

  // A successor that cannot serve must fail now, while its predecessor still does.
  void rehearse() const {
    rehearse_start(options_);
    for (const auto& [store, id] : check_stores(options_, true)) {
      rehearse_store(options_of_store(options_, store), false);
    }
  }

  Clock::time_point start_due_workers() {
    Clock::time_point next = Clock::now() + (lock_ ? kLockCheck : kStandbyCheck);
    for (Slot& slot : slots_) {
      if (slot.pid != 0) continue;
      if (slot.start_at > Clock::now()) {
        next = std::min(next, slot.start_at);
        continue;
      }
      if (!may_start(slot)) continue;
      const pid_t parent = getpid();
      std::fflush(nullptr);
      siblings_.seen_by(slot.store).set_behind(lock_ != nullptr);
      slot.pid = check(fork(), "start a worker");
      if (slot.pid == 0) be_worker(slot, parent);
      slot.news.reset();
      slot.start_at = Clock::now();
    }
    return next;
  }

  [[nodiscard]] ServerOptions options_for(const Slot& slot) const {
    ServerOptions options = options_of_store(options_, slot.store);
    options.max_memory = memory_budget(options_, workers_);
    options.if_taken = slot.takes_over ? IfTaken::take_over : IfTaken::stand_by;
    options.accept_loss = slot.accepts_loss;
    return options;
  }

  [[noreturn]] void be_worker(const Slot& slot, pid_t parent) const {
    const ServerOptions options = options_for(slot);
    const Log log(handler_, options.directory);
    // It cannot fail while the supervisor lives, which reads the pipe at once.
    const auto tell = [&](News news) {
      const Report report{getpid(), news};
      std::ignore = write(reporter_.get(), &report, sizeof report);
    };
    int status = 1;
    try {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != parent) _exit(status);
      const bool retired = run_worker(options, handler_,
                                      {.on_standing_by = [&] { tell(News::standing_by); },
                                       .on_serving = [&] { tell(News::serving); },
                                       .spare = slot.store >= workers_,
                                       .undivided_memory = memory_budget(options_),
                                       .siblings = siblings_.seen_by(slot.store),
                                       .new_store_id = family_->id_of(slot.store)});
      if (retired) tell(News::retired);
      status = 0;
    } catch (const std::exception& error) {
      log("{}", error.what());
      const auto* const failure = dynamic_cast<const std::system_error*>(&error);
      if (failure != nullptr && failure->code() == Errc::fenced) tell(News::fenced);
      if (failure != nullptr && failure->code() == Errc::store_taken) tell(News::refused);
    } catch (...) {
      log("a callback threw something that is not a std::exception");
    }
    std::fflush(nullptr);
    _exit(status);
  }

  void read_reports() {
    for (Report report{}; read(reports_.get(), &report, sizeof report) == sizeof report;) {
      const auto slot = std::ranges::find(slots_, report.pid, &Slot::pid);
      if (slot == slots_.end()) continue;
      slot->news = report.news;
      if (report.news != News::standing_by) slot->accepts_loss = false;
      if (report.news != News::serving && report.news != News::standing_by) continue;
      slot->stage = report.news == News::serving ? Stage::serving : Stage::standing_by;
      slot->failed = false;
      siblings_.seen_by(slot->store).set_behind(false);
      if (slot->stage == Stage::serving && !lock_) log_("worker {} has taken over", slot->store);
    }
  }

  void reap() {
    std::erase_if(dumping_, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
    for (Slot& slot : slots_) {
      if (slot.pid == 0) continue;
      int status = 0;
      if (waitpid(slot.pid, &status, WNOHANG) == 0) {
        if (!lock_ || !is_dumping_core(slot.pid)) continue;
        log_("worker {} is dumping core", slot.store);
        dumping_.push_back(slot.pid);
        plan_restart(slot, true, false);
        continue;
      }
      read_reports();  // Its last may have come just now.
      if (slot.news == News::refused && slot.takes_over && !started_) {
        slot.pid = 0;
        throw std::runtime_error("the takeover is refused");
      }
      was_refused_ |= slot.news == News::refused;
      if (slot.news == News::retired) {
        log_("store {} is empty, and needs no worker", slot.store);
        slot.pid = 0;
        slot.start_at = kNever;
        slot.last_holder = holder_if_free(slot).value_or(0);
      } else {
        log_("worker {} {}", slot.store, describe(status));
        const bool crashed = WIFSIGNALED(status);
        plan_restart(slot, crashed, !crashed && slot.news != News::fenced);
      }
    }
  }

  // A standby may have the store by now. It is asked back after a lone crash, and keeps it from a
  // release that gives up or keeps crashing.
  void plan_restart(Slot& slot, bool crashed, bool failed) const {
    const auto longest = crashed ? kLongestDelayAfterCrash : kLongestDelayAfterError;
    const bool healthy = Clock::now() - slot.start_at > kHealthyLife;
    slot.delay = healthy ? Clock::duration{} : std::clamp(2 * slot.delay, kFirstDelay, longest);
    slot.start_at = Clock::now() + slot.delay;
    slot.failed = failed;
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
    for (const Slot& slot : slots_) {
      if (slot.pid == 0) continue;
      const bool hands_over = slot.stage == Stage::serving && is_followed(slot);
      kill(slot.pid, SIGTERM);
      if (hands_over)
        std::this_thread::sleep_for(
            std::min<Clock::duration>(kHandOverGap, kLongestHandOver / slots_.size()));
    }
    lock_.reset();
    const Clock::time_point patience = Clock::now() + kStopPatience;
    bool clean = true;
    for (const Slot& slot : slots_) {
      int status = 0;
      while (slot.pid != 0 && waitpid(slot.pid, &status, WNOHANG) == 0) {
        if (Clock::now() > patience) kill(slot.pid, SIGKILL);
        poller_.wait_until(Clock::now() + kLockCheck);
        signals_.stop_asked();
        read_reports();
      }
      read_reports();
      if (WIFSIGNALED(status) && Clock::now() > patience) {
        log_("store {} was not given up in time, which is like a crash", slot.store);
        clean = false;
      }
      clean &= !WIFEXITED(status) || WEXITSTATUS(status) == 0 || slot.news != News::serving;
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
  Siblings siblings_ = Siblings::share();
  Signals signals_;
  Poller poller_;
  ReadyFlag woken_;
  UniqueFd reports_;  // Workers write a Report here.
  UniqueFd reporter_;
  std::optional<store::Lease::Watch> watch_;
  std::unique_ptr<store::Lease> lock_;  // Null while it is a standby.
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
    server::Supervisor(server::led_by_working_copy(options), handler, log, workers).run();
    return 0;
  } catch (const std::exception& error) {
    log("{}", error.what());
    return 1;
  }
}

}  // namespace holdfast
