#include "watch/systemd_feeder.hpp"

#include <systemd/sd-daemon.h>

#include <csignal>
#include <utility>

#include "watch/watchdog.hpp"

namespace holdfast::watch {

std::jthread feed_systemd(std::function<bool()> hangs) {
  constexpr unsigned kFeedsInLimit = 8;
  std::uint64_t limit_us = 0;
  if (sd_watchdog_enabled(0, &limit_us) <= 0) return {};
  const std::chrono::microseconds gap(limit_us / kFeedsInLimit);
  return std::jthread([gap, hangs = std::move(hangs)](const std::stop_token& stop) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (Time next; !stop.stop_requested(); std::this_thread::sleep_for(Watchdog::kPeriod)) {
      if (hangs()) {
        sd_notify(0, "WATCHDOG=trigger");
        return;
      }
      if (Time::clock::now() < next) continue;
      sd_notify(0, "WATCHDOG=1");
      next = Time::clock::now() + gap;
    }
  });
}

}  // namespace holdfast::watch
