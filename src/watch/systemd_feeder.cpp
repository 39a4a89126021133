#include "watch/systemd_feeder.hpp"

#include <sys/socket.h>
#include <sys/un.h>
#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <string_view>
#include <utility>

#include "holdfast/unique_fd.hpp"
#include "watch/watchdog.hpp"

namespace holdfast::watch {
namespace {

// sd_notify() opens a socket for each notice, which a process at its limit on files cannot.
class Notifier {
 public:
  Notifier() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): sd_notify() reads it in the same way.
    const char* const path = std::getenv("NOTIFY_SOCKET");
    if (path == nullptr) return;
    length_ = std::string_view(path).copy(address_.sun_path, sizeof address_.sun_path);
    if (*path == '@') address_.sun_path[0] = '\0';
  }

  void say(const char* notice) const {
    if (sd_notify(0, notice) >= 0) return;
    sendto(spare_.get(), notice, std::strlen(notice), MSG_NOSIGNAL,
           reinterpret_cast<const sockaddr*>(&address_), offsetof(sockaddr_un, sun_path) + length_);
  }

 private:
  UniqueFd spare_{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  sockaddr_un address_{.sun_family = AF_UNIX};
  std::size_t length_ = 0;
};

// It has a thread to itself, which maps no memory. A loop that waits for a frozen disk in a page
// fault may hold up every thread that does.
void feed(const std::stop_token& stop, std::chrono::microseconds gap, const Notifier& systemd) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any pause;
  for (; !stop.stop_requested(); pause.wait_for(lock, stop, gap, [] { return false; })) {
    systemd.say("WATCHDOG=1");
  }
}

}  // namespace

std::jthread feed_systemd(std::function<bool()> hangs) {
  constexpr unsigned kFeedsInLimit = 8;
  std::uint64_t limit_us = 0;
  if (sd_watchdog_enabled(0, &limit_us) <= 0) return {};
  const std::chrono::microseconds gap(limit_us / kFeedsInLimit);
  return std::jthread(
      [gap, systemd = Notifier(), hangs = std::move(hangs)](const std::stop_token& stop) {
        sigset_t all;
        sigfillset(&all);
        pthread_sigmask(SIG_BLOCK, &all, nullptr);
        std::jthread feeder(feed, gap, std::cref(systemd));
        while (!stop.stop_requested() && !hangs()) std::this_thread::sleep_for(Watchdog::kPeriod);
        feeder = {};
        if (!stop.stop_requested()) systemd.say("WATCHDOG=trigger");
      });
}

}  // namespace holdfast::watch
