#pragma once

#include <thread>

#include "run/gateway.hpp"

namespace drill {

// A second standby that is killed, frozen or slow. It must hold up neither the gateway nor the
// standby that is meant to take over, and must never serve a session beside either of them.
class OtherStandby {
 public:
  // Returns once it has stood by, and its mishap has begun.
  OtherStandby(const Stage& stage, const Gateway& gateway, StandbyMishap mishap);

  // A slow one may have been quicker than the other standby. A frozen one may have taken a
  // left-over store that the gateway gave up just before. Either is then a server, and no standby.
  [[nodiscard]] bool may_have_a_store() const;
  // Lets it run freely for a moment, to act on whatever it had last seen, and then kills it.
  void end();

 private:
  StandbyMishap mishap_;
  LogFile log_;
  std::unique_ptr<ProcessGroup> process_;
  std::jthread brake_;
};

}  // namespace drill
