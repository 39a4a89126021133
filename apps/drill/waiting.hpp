#pragma once

#include <functional>

#include "clock.hpp"

namespace drill {

// Makes every sleep_until throw, now and from now on.
void interrupt();
// Every long wait goes through here, so that an interrupted drill unwinds promptly.
void sleep_until(Nanos time);
inline void sleep_for(Nanos duration) { sleep_until(now() + duration); }
// Polls `done`; false if the deadline came first.
bool wait_until(Nanos deadline, const std::function<bool()>& done, Nanos period = 5 * kMillisecond);

}  // namespace drill
