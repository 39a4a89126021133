// Speaks to systemd for a program that has its own loop, if its unit sets HOLDFAST_NOTIFY=1. Any
// other program may do so itself, and its own silence must then reach the watchdog.
#pragma once

namespace holdfast::client {

[[nodiscard]] bool unit_asks_for_notices();
// Reports that the process is ready, and from then on feeds the watchdog unless the process is
// frozen. Only the first call does anything.
void notify_unit();

}  // namespace holdfast::client
