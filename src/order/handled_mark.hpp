#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_map>
#include <utility>

#include "order/time.hpp"

namespace holdfast::order {

// Finds a time before which all of a service's input has been handled, from sweeps of its sessions.
// A connection that opened earlier has nothing to wait for, and no input that a lost table knew of
// is older. See journal/order-of-connections.md.
class HandledMark {
 public:
  // That session has had uncommitted input without a break since then.
  void add_uncommitted(std::uint64_t id, Time since, std::uint64_t committed, std::uint64_t arrived,
                       Time began) {
    // An upload may never have a break. But what an earlier sweep saw of it gets committed.
    Watch watch{since, arrived, began};
    if (const auto last = last_.find(id); last != last_.end()) {
      const Watch& seen = last->second;
      watch = committed < seen.end ? seen : Watch{seen.seen_at, arrived, began};
      watch.since = std::max(watch.since, since);
    }
    add_owed(watch.since);
    next_[id] = watch;
  }
  void add_owed(Time since) { oldest_ = std::min(oldest_, since); }

  // Ends the sweep that began then.
  [[nodiscard]] Time finish(Time began) {
    last_ = std::exchange(next_, {});
    return std::min(std::exchange(oldest_, kNever), began);
  }

 private:
  // Input below `end` came after `since`, and the rest after `seen_at`.
  struct Watch {
    Time since;
    std::uint64_t end = 0;
    Time seen_at;
  };

  std::unordered_map<std::uint64_t, Watch> last_;
  std::unordered_map<std::uint64_t, Watch> next_;
  Time oldest_ = kNever;
};

}  // namespace holdfast::order
