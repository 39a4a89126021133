#pragma once

#include <map>
#include <set>
#include <utility>

#include "daemon/datapath/records.hpp"

namespace holdfast::daemon {

// Keeps each service's Debtors. While one of them has debts that the table has lost, the service's
// new connections are marked, since they may pass its input.
class UnlistedDebts {
 public:
  using Store = std::pair<u8, u64>;  // With its service, since two services may choose the same id.

  // A sweep says what it finds. That store has an owner, which may have handled all that it found.
  void add_owner(Store store, bool has_caught_up) { owners_[store] = has_caught_up; }
  // That store has a debt, and no owner that has named its debts.
  void add_debt(Store store, u64 session, bool has_ended);
  // The sweep is about to remove a debt of that store.
  void add_loss(Store store) { losses_.insert(store); }
  // True if a later sweep may end a service's marks.
  bool finish(const Setup& setup, Records& records, Millis time);

 private:
  void review(u8 index, const ServiceConfig& service, Debtors& debtors, Millis time);

  std::map<Store, Millis> seen_at_;  // When it last had an owner or a debt.
  std::map<u64, Store> last_ended_;  // By session: the debts of the last sweep that can be lost.

  // Of the present sweep.
  std::map<Store, bool> owners_;
  std::set<Store> owing_;
  std::map<u64, Store> ended_;
  std::set<Store> losses_;
};

}  // namespace holdfast::daemon
