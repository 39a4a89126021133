// Gives the listeners the SYNs that the filter has left unanswered in an outage
// (filter/listen_queue.hpp). Their peers would repeat them, but ever more seldom.
#pragma once

#include <vector>

#include "daemon/datapath/census.hpp"
#include "daemon/datapath/datapath.hpp"
#include "protocol/handshake.hpp"

namespace holdfast::daemon {

// False once the peer's next SYN is overdue.
bool may_still_dial(const protocol::Opening& kept, Millis time);

// For one thread.
class KeptSyns {
 public:
  explicit KeptSyns(Datapath& datapath) : datapath_(datapath) {}

  // Lines up those of the services that have their listeners.
  void find(const ServiceSet& listened);
  // Delivers the next few. The latest come first, since their peers are the likeliest to wait.
  void deliver_some();
  [[nodiscard]] bool empty() const { return found_.empty(); }

 private:
  struct Found {
    bool is_likely;
    Millis sent_at;
    Flow flow;
  };

  Datapath& datapath_;
  std::vector<Found> found_;  // The first to be delivered is last.
  // By service, the filter's count of unanswered SYNs at the last look.
  std::array<u64, filter::kMaxServices> unanswered_{};
};

}  // namespace holdfast::daemon
