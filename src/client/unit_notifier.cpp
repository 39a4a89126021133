#include "client/unit_notifier.hpp"

#include <systemd/sd-daemon.h>

#include <atomic>
#include <cstdlib>
#include <string_view>

#include "watch/systemd_feeder.hpp"

namespace holdfast::client {

bool unit_asks_for_notices() {
  // As in sd_notify(). secure_getenv() would hide it from a program whose file has a capability.
  const char* const asked = std::getenv("HOLDFAST_NOTIFY");  // NOLINT(concurrency-mt-unsafe)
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
