// The sessions that wait for their windows to reopen, and the price of each one's turn.
//
// Nothing restrains a session whose window is open. A busy one then sends its backlog as fast as
// its TCP can, whoever else is waiting for the link. So the busy ones go last, and the pacer saves
// up for each one's packets first. The others go in the order of their first replies, but those
// whose peers can least afford a loss go first, while the rate is still below the link's.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "daemon/sessions/panel.hpp"

namespace holdfast::daemon {

class Reopenings {
 public:
  struct Entry {
    SessionRef session;
    protocol::i64 packets;  // Those that its turn sets off at once.
    protocol::i64 unsaved;  // The rest of its backlog, less what has been saved for that.
  };

  // `weight` is protocol::weight_of(), and `backed_off` is protocol::stays_backed_off().
  void add(const SessionRef& session, protocol::u16 weight, bool backed_off) {
    const protocol::i64 packets = std::min<protocol::i64>(weight, kMostAtOnce);
    const protocol::i64 rest = weight - packets;
    lines_[{rest, !backed_off}].push_back({session, packets, rest});
    ++size_;
  }

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool is_busy_next() const { return !empty() && lines_.begin()->first.first != 0; }

  // REQUIRES, for these two: it is not empty.
  Entry& next() { return lines_.begin()->second.front(); }
  void pop() {
    lines_.begin()->second.pop_front();
    if (lines_.begin()->second.empty()) lines_.erase(lines_.begin());
    --size_;
  }

 private:
  static constexpr protocol::i64 kMostAtOnce = 48;

  // By the rest of the backlog, and by whether the peer would repeat a lost request promptly.
  std::map<std::pair<protocol::i64, bool>, std::deque<Entry>> lines_;
  std::size_t size_ = 0;
};

}  // namespace holdfast::daemon
