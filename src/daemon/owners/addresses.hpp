// Where each service's application listens, or is expected to listen again. Only there does the
// filter answer for a listener that is away. The only writer of the filter's hf_listeners.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

// Safe from any thread.
class ListenAddresses {
 public:
  // What a sweep has found of one service.
  struct Found {
    std::set<Address> listening;  // Its owners' open listeners, and those that they could not bind.
    std::set<Address> held;       // The local ends of the sessions that wait for an application.
    bool is_waiting = false;      // For an application, or for an owner to rejoin.
    bool is_drained = false;      // Its addresses stay its own, although it does not listen.
  };

  explicit ListenAddresses(Datapath& datapath);

  void add(u8 service, const Address& address);
  // Forgets an address once nothing has needed it for a few seconds, in which a successor that has
  // resumed the sessions can listen. Returns when that is next due, or kNever.
  Millis update(const std::map<u8, Found>& found, Millis found_at);
  // When every address last regained a listener or was forgotten. kNever while one lacks it.
  [[nodiscard]] Millis outage_ended_at() const { return outage_ended_at_; }

 private:
  void keep(u8 service, const Address& address, Millis time);

  Datapath& datapath_;
  std::mutex mutex_;
  // By service: each address, and when it is to be forgotten.
  std::array<std::map<Address, Millis>, filter::kMaxServices> known_;
  std::atomic<Millis> outage_ended_at_{protocol::kNever};
};

}  // namespace holdfast::daemon
