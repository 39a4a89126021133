#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "daemon/owners/owners.hpp"
#include "daemon/sessions/unlisted_debts.hpp"

namespace holdfast::daemon {

// Ends the waits for input that nobody is going to handle.
//
// An owner repeats its predecessor's word on unhandled input before it finishes its recovery. What
// it has not repeated was lost with an older store, and must not hold new connections back. The
// same goes for what a new table has presumed. A store that has had no owner for the hold time may
// never come back, so its ended sessions hold nobody back until it does. They give up
// their entries only to a table that is nearly full, and once UnlistedDebts has that on record.
class LapsedDebts {
 public:
  LapsedDebts(Datapath& datapath, const Owners& owners) : datapath_(datapath), owners_(owners) {}

  // A sweep calls these three in turn.
  void begin(std::shared_ptr<const Setup> setup, Millis time);
  void add(const filter::Entry& entry);
  // True if a later sweep may have more to forgive. The table has so many entries.
  bool finish(u64 entries);

 private:
  using Store = UnlistedDebts::Store;
  // The stores that have an owner, with its cookie once it has named all that it owes, or zero.
  using Served = std::map<Store, u64>;

  [[nodiscard]] Served list_served() const;
  void note_owners();
  void make_room();
  void add(protocol::Call call, Store store, const protocol::Wait& wait, Millis until);
  void check_record(const filter::Entry& entry);

  Datapath& datapath_;
  const Owners& owners_;
  // By debtor: the first sweep that found its store without an owner.
  std::unordered_map<u64, Millis> away_since_;
  UnlistedDebts unlisted_;

  // Of the present sweep.
  std::shared_ptr<const Setup> setup_;
  Millis time_ = 0;
  Served served_;
  std::unordered_map<u64, Millis> was_away_since_;
  bool awaits_owners_ = false;
  std::vector<protocol::Call> forgiven_;
  std::vector<protocol::Call> ended_;
  std::vector<std::pair<Store, protocol::Call>> lapsed_;
};

}  // namespace holdfast::daemon
