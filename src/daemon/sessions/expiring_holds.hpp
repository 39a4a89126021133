// Applies the HoldRule to the holds that a sweep finds near their end.
#pragma once

#include "daemon/datapath/datapath.hpp"
#include "daemon/owners/hold_rule.hpp"

namespace holdfast::daemon {

class ExpiringHolds {
 public:
  // Call it for each entry of a sweep, and then prolong() before any of them is ticked.
  void add(const filter::Entry& entry, Millis time);
  void prolong(const HoldRule& rule, Datapath& datapath);

 private:
  struct Found {
    protocol::Call call;
    u8 service;
    u64 store_id;
    Millis held_at;
    Millis deadline;
  };
  std::vector<Found> found_;
};

}  // namespace holdfast::daemon
