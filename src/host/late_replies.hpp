#pragma once

#include <algorithm>
#include <chrono>

#include "host/clock.hpp"

namespace holdfast::host {

// A switch answers a request only once its upstream has. So when a recovery has read every waiting
// request, many first replies are still on their way, and second requests or the splices of idle
// sessions would hold them up at each hop. See journal/switch-speed.md.
class LateReplies {
 public:
  // The worst resume that is promised.
  static constexpr std::chrono::seconds kLongest{3};
  static constexpr std::chrono::milliseconds kShortestLull{30};

  explicit LateReplies(Time start) : start_(start) {}

  // A waiting peer has got its first reply, in a later batch than the one that had its request.
  // The longer the recovery has taken, the longer are the queues, and the gaps between replies.
  void note_reply(Time now) {
    until_ = now + std::max<Clock::duration>(kShortestLull, (now - start_) / kLullsInARecovery);
  }
  // The same for the step that has passed such a request on, which in a cold JVM can be far behind.
  void note_step(Time now) {
    note_reply(now);
    if (latest_ != kNever) all_are_read(now);
  }
  // Replies that take as long again wait for a slow upstream, and not for this host.
  void all_are_read(Time now) { latest_ = now + (now - start_); }

  // Some requests are never answered, so a lull has to stand for the last reply.
  [[nodiscard]] Time awaited_until() const {
    return std::min({until_, latest_, start_ + kLongest});
  }

 private:
  static constexpr int kLullsInARecovery = 16;

  Time start_;
  Time latest_ = kNever;
  Time until_ = kAtOnce;
};

}  // namespace holdfast::host
