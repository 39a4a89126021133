#include "watch/systemd_feeder.hpp"

#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <utility>

#include "watch/watchdog.hpp"

namespace holdfast::watch {
namespace {

// It has a thread to itself, which maps no memory. A loop that waits for a frozen disk in a page
// fault may hold up every thread that does.
void feed(const std::stop_token& stop, std::chrono::microseconds gap) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  for (; !stop.stop_requested(); pause.wait_for(lock, stop, gap, [] { return false; })) {
    sd_notify(0, "WATCHDOG=1");
  }
}

}  // namespace

std::jthread feed_systemd(std::function<bool()> hangs) {
  constexpr unsigned kFeedsInLimit = 8;
  std::uint64_t limit_us = 0;
  if (sd_watchdog_enabled(0, &limit_us) <= 0) return {};
  const std::chrono::microseconds gap(limit_us / kFeedsInLimit);
  return std::jthread([gap, hangs = std::move(hangs)](const std::stop_token& stop) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::jthread feeder(feed, gap);
    while (!stop.stop_requested() && !hangs()) std::this_thread::sleep_for(Watchdog::kPeriod);
    feeder = {};
    if (!stop.stop_requested()) sd_notify(0, "WATCHDOG=trigger");
  });
}

}  // namespace holdfast::watch
