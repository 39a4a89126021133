// Repeats SYN-ACKs in place of a listener that has died or is away. If a peer's final ACK was lost,
// nothing else would draw another, and a peer that waits to be spoken to would wait for ever.
#pragma once

#include <atomic>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

// Whether a SYN-ACK is to be repeated at `time`, by a daemon that last looked at `looked_at`.
bool is_repeat_due(Millis sent_at, Millis looked_at, Millis time);

class Handshakes {
 public:
  explicit Handshakes(Datapath& datapath) : datapath_(datapath) {}

  // Safe from any thread.
  void owner_lost() { lost_at_ = now(); }
  // Call it often, from one thread. `outage_ended_at` is kNever while some listener is away.
  void repeat_due(Millis outage_ended_at);

 private:
  Datapath& datapath_;
  std::atomic<Millis> lost_at_{now()};  // An owner may have died while no daemon ran.
  Millis handled_loss_at_ = 0;
  Millis looked_at_ = 0;
  Millis rests_until_ = 0;
};

}  // namespace holdfast::daemon
