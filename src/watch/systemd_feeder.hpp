#pragma once

#include <functional>
#include <thread>

namespace holdfast::watch {

// If the process's unit has WatchdogSec=, starts a thread that feeds systemd's watchdog. Being a
// thread, it stops with a frozen process and not with a stalled disk. Once `hangs` returns true, it
// has systemd end the process.
[[nodiscard]] std::jthread feed_systemd(std::function<bool()> hangs);

}  // namespace holdfast::watch
