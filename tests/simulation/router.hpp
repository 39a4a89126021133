// A NAT next to the peer, with the rules of Linux's connection tracking. What it cannot translate
// goes to its own TCP, which answers with a RST.
#pragma once

#include "packet.hpp"

namespace holdfast::simulation {

class Router {
 public:
  // It forgets a flow that has been idle for `memory`.
  explicit Router(Time memory) : memory_(memory) {}

  void from_peer(const Packet& packet, Time now);
  // Whether the host's segment reaches the peer.
  bool passes(const Packet& packet, Time now);

 private:
  void forget_if_idle(Time now);

  Time memory_;
  Time used_at_ = 0;
  bool is_tracking_ = false;
  std::optional<int> peer_scale_;
  bool host_scales_ = false;
  // In the host's sequence numbers.
  std::uint32_t acknowledged_ = 0;
  std::uint32_t edge_ = 0;
  std::uint32_t end_ = 0;
  Bytes widest_window_ = 0;
};

}  // namespace holdfast::simulation
