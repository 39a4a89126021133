#pragma once

#include <unordered_map>
#include <vector>

#include "daemon/owners/owners.hpp"

namespace holdfast::daemon {

// An owner repeats its predecessor's word on unhandled input before it finishes its recovery. What
// it has not repeated was lost with an older store, and must not hold new connections back.
// Use one for each sweep.
class LapsedDebts {
 public:
  explicit LapsedDebts(const Owners& owners) : owners_(owners), recovered_(list_recovered()) {}

  void add(const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    if (s.wait.owed_since == 0) return;
    const auto owner = recovered_.find(s.store_id);
    if (owner == recovered_.end() || owner->second == s.wait.debtor) return;
    calls_.push_back({.flow = entry.flow,
                      .id = s.facts.id,
                      .input = static_cast<protocol::Offset>(s.wait.debtor)});
  }

  // If an owner has changed during the sweep, a debtor may be a successor.
  void forgive(Datapath& datapath) {
    if (calls_.empty() || list_recovered() != recovered_) return;
    datapath.call(protocol::Op::forgive, calls_);
  }

 private:
  using CookieByStore = std::unordered_map<u64, u64>;

  [[nodiscard]] CookieByStore list_recovered() const {
    CookieByStore found;
    for (const Owners::Summary& each : owners_.list()) {
      const OwnerRecord& owner = each.record;
      if (owner.standing == Standing::active && owner.recovered)
        found[owner.store_id] = owner.cookie;
    }
    return found;
  }

  const Owners& owners_;
  CookieByStore recovered_;
  std::vector<protocol::Call> calls_;
};

}  // namespace holdfast::daemon
