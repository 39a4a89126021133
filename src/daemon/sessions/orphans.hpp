// Held sessions whose tickets may never have been stored, and so must be handed to an owner.
#pragma once

#include <unordered_map>

#include "daemon/owners/owners.hpp"
#include "daemon/sessions/muster.hpp"

namespace holdfast::daemon {

struct Orphan {
  control::Ref ref;
  u8 service;
  u64 store_id;
  u64 last_owner;
};

// For one thread.
class Orphans {
 public:
  Orphans(Datapath& datapath, const Owners& owners) : datapath_(datapath), owners_(owners) {}

  void add(const Orphan& orphan) { fresh_.push_back(orphan); }
  // For when some owner has become able to take those that had no taker.
  void retry_waiting();
  // For a sweep, which adds them all again.
  void forget_waiting() { waiting_.clear(); }

  // Offers what has been added, sharing it out among the owners that may take it. The shares of
  // workers that are still expected wait. True if any was sent.
  bool offer(Musters& musters);

  // A session whose socket has gone although its owner lives, which may have closed it by mistake.
  void add_socketless(u64 owner, const control::Ref& ref);
  void report_socketless();

 private:
  Datapath& datapath_;
  const Owners& owners_;
  std::vector<Orphan> fresh_;
  std::unordered_map<u64, Orphan> waiting_;                        // By id.
  std::unordered_map<u64, std::vector<control::Ref>> socketless_;  // By owner.
  std::size_t turn_ = 0;
};

}  // namespace holdfast::daemon
