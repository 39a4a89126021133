#include "run/supervision.hpp"

#include "periodic.hpp"
#include "report/live_view.hpp"

namespace drill {

Supervision::Supervision(Rig& rig, FirstError& error)
    : rig_(rig), error_(error), thread_(periodically(rig.board.start, 100 * kMillisecond, [this] {
        error_.catch_from([this] { look(); });
      })) {}

void Supervision::finish() {
  thread_ = {};
  error_.throw_if_any();
  look();
}

void Supervision::look() {
  for (Host& host : rig_.hosts) look_at(host);
}

// A program whose turn is taken is in a fault's hands.
void Supervision::look_at(Host& host) {
  Gateway& gateway = host.gateway;
  gateway.mishaps().read_log();
  if (const std::unique_lock turn(host.daemon.turn(), std::try_to_lock); turn) {
    host.daemon.throw_if_dead();
  }
  const std::unique_lock turn(gateway.turn(), std::try_to_lock);
  if (!turn || gateway.process() == nullptr || !gateway.process()->leader_exited()) return;
  announce(rig_.board, host.about("the gateway exited by itself, and is started again"));
  gateway.start_again();
}

}  // namespace drill
