// Each splice of a peer on the host's own link takes an entry of the kernel's neighbour table,
// which the kernel then keeps for about 35 s. If that table overflows in a recovery, this deletes
// the entries of the peers that have been resumed and are idle.
#pragma once

#include <optional>

#include "daemon/datapath/tables.hpp"

namespace holdfast::daemon {

class Neighbours {
 public:
  // Call it often while a recovery is under way.
  void make_room(const Tables& tables);

 private:
  std::optional<u64> overflows_;
  Millis next_look_at_ = 0;
};

}  // namespace holdfast::daemon
