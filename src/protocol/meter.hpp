// The one rate that all sessions of a recovery share. The daemon sets it (pace.hpp), and both the
// filter and the daemon draw on it, from any CPU and with no lock.
#pragma once

#include "protocol/words.hpp"

namespace holdfast::protocol {

// What the meter allows at this moment.
enum class Credit : u8 {
  unlimited,  // No large recovery is under way, or no daemon is there to finish it.
  available,
  spent,
};

struct Meter {
  Millis until;    // It is off from then on, so nothing waits long for a daemon that has gone.
  i64 packet_ns;   // The time that one packet is given.
  i64 paid_until;  // When the packets so far have had their time, in nanoseconds.
  // The filter counts the first replies of queued sessions.
  i64 replied;
  i64 acknowledged;
  i64 wide;  // See is_wide().
};

constexpr i64 kNsPerMs = 1'000'000;
// The daemon renews it for this long, which is more than a sweep of the table takes.
constexpr Millis kMeterLifeMs = 2000;
// Credit that was not used is kept this long, since replies leave in batches.
constexpr Millis kBurstMs = 8;

// The time that packets may now take. Zero or less if none may leave.
HOLDFAST_INLINE i64 credit_ns(const Meter& meter, Millis now) {
  return min(now * kNsPerMs - meter.paid_until, kBurstMs * kNsPerMs);
}

HOLDFAST_INLINE Credit credit_of(const Meter& meter, Millis now) {
  if (now >= meter.until) return Credit::unlimited;
  return credit_ns(meter, now) > 0 ? Credit::available : Credit::spent;
}

// A recovery is paced, but its link can carry the first replies about as fast as a gateway makes
// them. The daemon knows that before the first is due, and takes it back if a queue forms.
HOLDFAST_INLINE bool is_wide(const Meter& meter, Millis now) {
  return now < meter.until && meter.wide != 0;
}

// It may run into debt. A race can only forget a few packets, while there is credit to spare.
HOLDFAST_INLINE void charge(Meter& meter, i64 packets, Millis now) {
  if (credit_ns(meter, now) == kBurstMs * kNsPerMs) meter.paid_until = (now - kBurstMs) * kNsPerMs;
  __sync_fetch_and_add(&meter.paid_until, packets * meter.packet_ns);
}

}  // namespace holdfast::protocol
