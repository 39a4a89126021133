// Resets the connections that the filter has accepted for an application that nobody waits for any
// more, or that is being drained. They would otherwise be held for a hold time of their own.
#pragma once

#include <array>
#include <vector>

#include "daemon/datapath/census.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {

// Each sweep adds all entries, and then takes the resets.
class EndedOutages {
 public:
  void add(const filter::Entry& entry);
  std::vector<protocol::Call> take_resets(const Census& census, const ServiceSet& listened,
                                          const ServiceSet& drained);

 private:
  struct Connection {
    Flow flow;
    u64 id;
    Millis born_at;
  };
  struct Found {
    // When a stored session last ended in that way.
    Millis expired_at = 0;
    Millis reset_at = 0;
    std::vector<Connection> unclaimed;
  };

  std::array<Found, filter::kMaxServices> found_;
  ByService absent_since_{};  // Zero while the service listens.
};

}  // namespace holdfast::daemon
