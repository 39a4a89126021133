// A sample of the sessions, whose peers are probed in turn to measure the link's queue. The ACKs of
// replies would not do, since most are delayed.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "protocol/calls.hpp"
#include "protocol/pace.hpp"

namespace holdfast::daemon {

using protocol::Millis;

struct SessionRef {
  protocol::Flow flow;
  protocol::u64 id;
  protocol::u8 service;
};

// Makes the calls to the filter, and leaves each one's results in it.
using CallFilter = std::function<void(protocol::Op, std::span<protocol::Call>)>;

class Panel {
 public:
  static constexpr std::size_t kSize = 512;

  explicit Panel(const std::vector<SessionRef>& sessions);

  // Whether it has yet to learn its members' usual round trips, which it does during the outage.
  [[nodiscard]] bool is_learning() const { return turns_ < kLessons * members_.size(); }
  // The median of those, or zero.
  [[nodiscard]] Millis round_trip() const;

  // Whether most of these sessions are its members.
  [[nodiscard]] bool represents(const std::vector<SessionRef>& sessions) const;

  // Tells `pace` of the probes that were lost. Returns the silence, for Pace::set_silence().
  Millis note_overdue(protocol::Pace& pace, Millis time);
  // Sends the next probe if one is due.
  void probe(const CallFilter& call_filter, const protocol::Pace& pace, Millis time);
  void answered(protocol::u64 id, Millis round_trip, protocol::Pace& pace);

 private:
  static constexpr std::size_t kLessons = 2;

  struct Member {
    SessionRef session;
    Millis least = protocol::kNever;  // Of its round trips.
    Millis asked_at = 0;
    std::size_t unanswered = 0;  // Probes since its last answer.
  };

  struct Probe {
    const Member* member;
    Millis sent_at;
  };

  std::vector<Member> members_;
  std::deque<Probe> awaited_;  // Those to peers that answered their last one.
  Millis heard_up_to_ = 0;     // When the latest probe that has been answered left.
  std::size_t turns_ = 0;
  Millis next_at_ = 0;
};

}  // namespace holdfast::daemon
