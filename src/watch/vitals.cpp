#include "watch/vitals.hpp"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstdlib>

#include "base/thread_signals.hpp"

namespace holdfast::watch {
namespace {

engine::Death death_of(const Pulse& pulse) {
  if (pulse.death != engine::Death::killed) return pulse.death;
  if (pulse.crash.threw) return engine::Death::orderly;
  return pulse.crash.faulted ? engine::Death::fault : engine::Death::killed;
}

void tick(const std::stop_token& stop, const store::Lease& lease, std::chrono::milliseconds gap) {
  block_signals();
  Pulse& pulse = Pulse::in(lease.pulse());
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  for (std::uint8_t count = 0; !stop.stop_requested() && !lease.fenced(); ++count) {
    pulse.ticker = gettid();
    pulse.tick = lease.holder() << Pulse::kTickBits | count;
    pause.wait_for(lock, stop, gap, [] { return false; });
  }
}

}  // namespace

Vitals::Vitals(const store::Lease& lease, Pulse& own, std::chrono::milliseconds limit)
    : lease_(lease),
      shared_(Pulse::in(lease.pulse())),
      own_(own),
      last_death_(death_of(shared_)),
      last_faulted_thread_(shared_.faulted_thread),
      longest_sleep_(limit.count() == 0 ? kLongestSleep : std::min(kLongestSleep, limit / 4)),
      crash_flag_(shared_.crash, shared_.faulted_thread),
      beat_(lease.holder() << Pulse::kPhaseBits) {  // So that no two holders have the same beats.
  enter(Phase::unwatched);
  for (Pulse* const pulse : {&own_, &shared_}) {
    if (pulse == &shared_ && lease.fenced()) continue;
    pulse->holder = lease.holder();
    pulse->limit_ms = limit.count();
    pulse->thread = gettid();
    pulse->crash.faulted = false;
    pulse->crash.threw = false;
    pulse->faulted_thread = 0;
    pulse->death = engine::Death::killed;
  }
}

Vitals::~Vitals() {
  enter(Phase::unwatched);
  if (!lease_.fenced()) shared_.death = ending_;
}

void Vitals::start_ticker() {
  const std::chrono::milliseconds gap(own_.limit_ms / 4);
  if (gap.count() != 0) ticker_ = std::jthread(tick, std::cref(lease_), gap);
}

void Vitals::die_of_hang() {
  if (!lease_.fenced()) shared_.crash.faulted = true;
  kill(getpid(), SIGKILL);
  _exit(EXIT_FAILURE);  // The first process of a container cannot kill itself.
}

}  // namespace holdfast::watch
