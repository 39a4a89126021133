#include "server/crew.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <map>
#include <set>
#include <thread>

#include "base/memory_limit.hpp"
#include "server/dying.hpp"
#include "server/memory_budget.hpp"
#include "server/store_layout.hpp"
#include "store/lease.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;
using host::Clock;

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

struct Report {
  pid_t pid;
  unsigned store;
  News news;
};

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

}  // namespace

Crew::Crew(const ServerOptions& options, const Handler& handler, const Log& log, unsigned workers)
    : options_(options), handler_(handler), log_(log), workers_(workers) {
  std::array<int, 2> ends{};
  check(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "create a pipe");
  reports_.reset(ends[0]);
  reporter_.reset(ends[1]);
}

void Crew::lead() {
  leads_ = true;
  for (Slot& slot : slots_) {
    if (slot.pid == 0) slot = {.store = slot.store, .id = slot.id};
  }
}

void Crew::review() {
  read_reports();
  end_stuck_workers();
  reap();
}

void Crew::plan(const StoreFamily& family, const Clearance& clearance) {
  const auto& [accepts_loss, missing] = clearance;
  std::set<unsigned> stores = family.present();
  for (const auto& [store, id] : missing) stores.insert(store);
  for (unsigned store = 0; store < workers_; ++store) stores.insert(store);
  for (Slot& slot : slots_) {
    stores.erase(slot.store);
    // A standby may have begun before the directory had any store.
    if (!family.ids().empty()) slot.id = family.id_of(slot.store);
  }
  for (const unsigned store : stores) {
    slots_.push_back({.store = store,
                      .id = missing.contains(store) ? missing.at(store) : family.id_of(store),
                      .takes_over = options_.if_taken == IfTaken::take_over,
                      .accepts_loss = accepts_loss});
  }
}

void Crew::end_stuck_workers() {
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
bool Crew::may_start(const Slot& slot) const {
  if (leads_) return true;
  const std::filesystem::path path = store_path(options_.directory, slot.store);
  return is_store(path) &&
         (store::Lease::Watch(path).is_held() || rival_is_stuck_ ||
          (slot.news == News::fenced && Clock::now() > slot.start_at + kTimeToTakeBack));
}

// A store that has to be started again by itself gets a process of its own.
Crew::Time Crew::start_due_workers() {
  const Clock::time_point now = Clock::now();
  Clock::time_point next = host::kNever;
  std::map<unsigned, std::vector<Slot*>> due;
  for (Slot& slot : slots_) {
    if (slot.pid != 0) continue;
    if (slot.start_at > now) {
      next = std::min(next, slot.start_at);
    } else if (may_start(slot)) {
      due[worker_of(slot)].push_back(&slot);
    }
  }
  const std::uint64_t memory = due.empty() ? 0 : memory_limit();
  for (const auto& [worker, slots] : due) start_worker(slots, memory);
  return next;
}

void Crew::start_worker(const std::vector<Slot*>& slots, std::uint64_t memory) {
  std::vector<Assignment> assignments;
  for (Slot* const slot : slots) {
    slot->pulse = share_pulse();
    siblings_.seen_by(slot->store).set_behind(leads_);
    assignments.push_back(assignment_for(*slot, memory));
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

Assignment Crew::assignment_for(const Slot& slot, std::uint64_t memory) const {
  ServerOptions options = options_of_store(options_, slot.store);
  options.max_memory = share_of_memory(options_, memory, slots_.size());
  options.if_taken = slot.takes_over ? IfTaken::take_over : IfTaken::stand_by;
  options.accept_loss = slot.accepts_loss;
  // It cannot fail while the supervisor lives, which reads the pipe at once.
  const auto tell = [pipe = reporter_.get(), store = slot.store](News news) {
    const Report report{getpid(), store, news};
    std::ignore = write(pipe, &report, sizeof report);
  };
  return {std::move(options),
          {.undivided_memory = share_of_memory(options_, memory, 1),
           .siblings = siblings_.seen_by(slot.store),
           .asked_at = std::max(slot.start_at, made_at_),
           .new_store_id = slot.id,
           .pulse = slot.pulse},
          tell};
}

void Crew::read_reports() {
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
    takeover_was_refused_ |= report.news == News::refused && slot->takes_over;
    if (report.news != News::serving && report.news != News::standing_by) continue;
    slot->stage = report.news == News::serving ? Stage::serving : Stage::standing_by;
    slot->failed = false;
    siblings_.seen_by(slot->store).set_behind(false);
    if (slot->stage == Stage::serving && !leads_) log_("worker {} has taken over", slot->store);
  }
}

void Crew::reap() {
  std::erase_if(dumping_, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
  for (const Slot& slot : slots_) {
    const pid_t pid = slot.pid;
    if (pid == 0) continue;
    int status = 0;
    const bool has_ended = waitpid(pid, &status, WNOHANG) != 0;
    if (!has_ended && !(leads_ && is_dumping_core(pid))) continue;
    if (!has_ended) dumping_.push_back(pid);
    read_reports();  // Its last may have come just now.
    log_("worker {} {}", worker_of(slot), has_ended ? describe(status) : "is dumping core");
    for (const Clock::time_point now = Clock::now(); Slot & each : slots_) {
      if (each.pid == pid) plan_restart(each, !has_ended || WIFSIGNALED(status), now);
    }
  }
}

// A standby may have the store by now. It is asked back after a lone crash, and keeps it from a
// release that gives up or keeps crashing.
void Crew::plan_restart(Slot& slot, bool crashed, Clock::time_point now) const {
  const auto longest = crashed ? kLongestDelayAfterCrash : kLongestDelayAfterError;
  const bool healthy = now - slot.start_at > kHealthyLife;
  slot.delay = healthy ? Clock::duration{} : std::clamp(2 * slot.delay, kFirstDelay, longest);
  slot.start_at = now + slot.delay;
  slot.failed = !crashed && slot.news != News::fenced && slot.news != News::crowded;
  siblings_.seen_by(slot.store).set_behind(false);
  slot.takes_over = leads_ && (slot.stage == Stage::serving ? crashed && healthy : slot.takes_over);
  slot.pid = 0;
}

bool Crew::is_followed(const Slot& slot) const try {
  const std::filesystem::path path = store_path(options_.directory, slot.store);
  return is_store(path) && store::Lease::Watch(path).is_watched();
} catch (const std::system_error&) {
  return false;
}

bool Crew::stop(const std::function<void()>& once_asked, const std::function<void()>& pause) {
  std::set<pid_t> workers;
  for (const Slot& slot : slots_) {
    if (slot.pid == 0 || !workers.insert(slot.pid).second) continue;
    const bool hands_over = slot.stage == Stage::serving && is_followed(slot);
    kill(slot.pid, SIGTERM);
    if (hands_over)
      std::this_thread::sleep_for(
          std::min<Clock::duration>(kHandOverGap, kLongestHandOver / slots_.size()));
  }
  leads_ = false;
  once_asked();
  const Clock::time_point patience = Clock::now() + kStopPatience;
  bool clean = true;
  for (const pid_t pid : workers) {
    int status = 0;
    while (waitpid(pid, &status, WNOHANG) == 0) {
      if (Clock::now() > patience) kill(pid, SIGKILL);
      pause();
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

}  // namespace holdfast::server
