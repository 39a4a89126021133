#include "run/strike.hpp"

namespace drill {

// If a host never came back, terminals go on waiting until the end of a later fault.
Strike::~Strike() {
  const std::scoped_lock lock(rig_.strikes_mutex);
  if (holds_dials_) --rig_.strikes_that_hold_dials;
}

Mark& Strike::mark(Nanos time) {
  const std::scoped_lock lock(rig_.strikes_mutex);
  if (mark_ == nullptr) mark_ = &rig_.board.begin_mark(time, hosts_);
  return *mark_;
}

void Strike::hold_dials() {
  const std::scoped_lock lock(rig_.strikes_mutex);
  if (!std::exchange(holds_dials_, true)) ++rig_.strikes_that_hold_dials;
  rig_.board.may_connect = false;
}

void Strike::note_return() {
  const std::scoped_lock lock(rig_.strikes_mutex);
  if (++returned_ < hosts_) return;
  if (std::exchange(holds_dials_, false)) --rig_.strikes_that_hold_dials;
  rig_.board.may_connect = rig_.strikes_that_hold_dials == 0;
}

}  // namespace drill
