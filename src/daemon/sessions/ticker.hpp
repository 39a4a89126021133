// The filter has no timers, so the daemon ticks sessions for it. Only a tick ends a hold.
#pragma once

#include <deque>
#include <queue>
#include <unordered_map>

#include "daemon/datapath/datapath.hpp"

namespace holdfast::daemon {

// For one thread.
class Ticker {
 public:
  explicit Ticker(Datapath& datapath) : datapath_(datapath) {}

  // Ticks the session shortly, and again whenever the filter asks (protocol/timer.hpp).
  void follow(const Flow& flow, u64 id, Millis lag = 0);
  [[nodiscard]] bool follows(u64 id) const { return due_.contains(id); }
  void run_due();
  [[nodiscard]] Millis next_due() const;
  [[nodiscard]] bool waits_for_credit() const { return !put_off_.empty(); }

  // Ticks these now, and leaves each one's results in it.
  void tick(std::span<protocol::Call> calls);

 private:
  void make_up_for_absence();

  struct Waiting {
    Millis due;
    Flow flow;
    u64 id;

    bool operator<(const Waiting& other) const { return due > other.due; }
  };

  void schedule(const Flow& flow, u64 id, Millis due);
  // Ticks them, and returns those that the filter has put off.
  std::vector<Waiting> run(std::span<const Waiting> ticks);

  Datapath& datapath_;
  std::optional<Millis> last_seen_at_;
  std::priority_queue<Waiting> queue_;
  std::deque<Waiting> put_off_;  // They are due, and wait in this order for the meter.
  std::unordered_map<u64, Millis>
      due_;  // By id. An entry of either line with another time is void.
};

}  // namespace holdfast::daemon
