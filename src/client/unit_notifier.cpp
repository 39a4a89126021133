#include "client/unit_notifier.hpp"

#include <systemd/sd-daemon.h>

#include <atomic>
#include <cstdlib>
#include <string_view>

#include "watch/systemd_feeder.hpp"

namespace holdfast::client {

bool unit_asks_for_notices() {
  const char* const asked = secure_getenv("HOLDFAST_NOTIFY");
  return asked != nullptr && std::string_view(asked) == "1";
}

void notify_unit() {
  static std::atomic<bool> has_notified = false;
  if (has_notified.exchange(true)) return;
  sd_notify(0, "READY=1");
  // A loop that stands still may be waiting for its database, which a restart would not cure.
  if (std::jthread feeder = watch::feed_systemd([] { return false; }); feeder.joinable()) {
    feeder.detach();
  }
}

}  // namespace holdfast::client
