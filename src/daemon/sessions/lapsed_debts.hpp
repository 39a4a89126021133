#pragma once

#include <unordered_map>
#include <vector>

#include "daemon/owners/owners.hpp"

namespace holdfast::daemon {

// An owner repeats its predecessor's word on unhandled input before it finishes its recovery. What
// it has not repeated was lost with an older store, and must not hold new connections back.
// The same goes for what a new table has presumed. Use one for each sweep.
class LapsedDebts {
 public:
  LapsedDebts(const Owners& owners, const Tables& tables)
      : owners_(owners), tables_(tables), recovered_(list_recovered()) {}

  void add(const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    add(entry.flow, s.facts.id, s.store_id, s.wait);
    // Only a debt that a new table has presumed names its store.
    add(entry.flow, s.forerunner.id, s.forerunner.wait.debtor, s.forerunner.wait);
    awaits_owners_ = awaits_owners_ || (s.wait.owed_since > 0 && s.wait.debtor == s.store_id) ||
                     (s.forerunner.wait.owed_since > 0 && s.forerunner.until > now());
  }
  // A later sweep may have more to forgive.
  [[nodiscard]] bool awaits_owners() const { return awaits_owners_; }

  // If an owner has changed during the sweep, a debtor may be a successor.
  void forgive(Datapath& datapath) {
    if (calls_.empty() || list_recovered() != recovered_) return;
    datapath.call(protocol::Op::forgive, calls_);
  }

 private:
  using CookieByStore = std::unordered_map<u64, u64>;

  void add(const Flow& flow, u64 id, u64 store_id, const protocol::Wait& wait) {
    if (wait.owed_since == 0) return;
    const auto owner = recovered_.find(store_id);
    if (owner == recovered_.end() || owner->second == wait.debtor) return;
    calls_.push_back({.flow = flow, .id = id, .input = static_cast<protocol::Offset>(wait.debtor)});
  }

  [[nodiscard]] CookieByStore list_recovered() const {
    CookieByStore found;
    for (const Owners::Summary& each : owners_.list()) {
      const OwnerRecord& owner = each.record;
      if (owner.standing != Standing::active || !owner.recovered) continue;
      const auto caller = tables_["hf_callers"].find<filter::Caller>(owner.cookie);
      if (caller && caller->has_named_debts) found[owner.store_id] = owner.cookie;
    }
    return found;
  }

  const Owners& owners_;
  const Tables& tables_;
  CookieByStore recovered_;
  bool awaits_owners_ = false;
  std::vector<protocol::Call> calls_;
};

}  // namespace holdfast::daemon
