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

// A program whose turn is taken is in a fault's hands.
void Supervision::look() {
  Gateway& gateway = rig_.gateway;
  gateway.mishaps().read_log();
  if (const std::unique_lock turn(rig_.daemon.turn(), std::try_to_lock); turn) {
    rig_.daemon.throw_if_dead();
  }
  const std::unique_lock turn(gateway.turn(), std::try_to_lock);
  if (!turn || gateway.process() == nullptr || !gateway.process()->leader_exited()) return;
  announce(rig_.board, "the gateway exited by itself, and is started again");
  gateway.start_again();
}

}  // namespace drill
