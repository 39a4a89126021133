// The thread that frees version records whose entries went without the sweeper's seeing it: those
// of sessions whose peers connected again from the same port, or that ended with a lost table.
// An ended record is first kept for the hold time, as its entry would have kept it, because it
// vouches for the messages that wait in its session's row.
#pragma once

#include <thread>
#include <unordered_map>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

class Collector {
 public:
  explicit Collector(Datapath& datapath);

 private:
  void run(const std::stop_token& stop);
  void step();
  // Returns whether the next collection is wanted soon.
  bool collect(const Setup& setup);

  Datapath& datapath_;
  Millis rests_until_ = 0;
  Millis collected_at_ = 0;
  u64 opened_ = 0;  // The filter's count of new sessions, at the last collection.
  std::unordered_map<u64, Millis> kept_until_;  // By id.
  std::jthread thread_;
};

}  // namespace holdfast::daemon
