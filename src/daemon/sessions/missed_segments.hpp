// Answers the peers whose segments the filter had to drop while its table was moved or refilled.
#pragma once

#include <vector>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

class MissedSegments {
 public:
  explicit MissedSegments(Datapath& datapath) : datapath_(datapath) {}

  // False if the notice is of another kind.
  bool take(const filter::Notice& notice);
  // Does nothing while the table is being refilled, and keeps what the filter did not take.
  void answer();
  [[nodiscard]] bool empty() const { return calls_.empty(); }

 private:
  Datapath& datapath_;
  std::vector<protocol::Call> calls_;
};

}  // namespace holdfast::daemon
