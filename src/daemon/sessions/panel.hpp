// A sample of the sessions, whose peers are probed in turn to measure the link's queue. The ACKs of
// replies would not do, since most are delayed.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <unordered_map>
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

  // Probes that filled a slow link would teach it that a full queue is the usual round trip. So its
  // size, and the rate at which it learns, follow the number of sessions that are `held`.
  static std::size_t size_for(protocol::u32 held);
  Panel(const std::vector<SessionRef>& sessions, protocol::u32 held);

  // Whether it has yet to learn its members' usual round trips, which it does during the outage.
  [[nodiscard]] bool is_learning() const { return turns_ < kLessons * members_.size(); }
  // The median of those, or zero.
  [[nodiscard]] Millis round_trip() const;
  [[nodiscard]] Millis heard_up_to() const { return heard_up_to_; }

  // Whether a quarter of these sessions are its members. The sample grows as more peers are heard.
  [[nodiscard]] bool represents(const std::vector<SessionRef>& sessions) const;

  // Tells `pace` of the probes that are overdue, and asks their peers again. Returns the silence,
  // for Pace::set_silence().
  Millis note_overdue(const CallFilter& call_filter, protocol::Pace& pace, Millis time);
  // Sends the next probe if one is due, for a lesson or because the panel `steers` the pace.
  void probe(const CallFilter& call_filter, const protocol::Pace& pace, bool steers, Millis time);
  void answered(protocol::u64 id, Millis round_trip, protocol::Pace& pace);
  // The filter will report no answer to its last probe, as input has come or the window has opened.
  void excuse(protocol::u64 id);

 private:
  static constexpr std::size_t kLessons = 2;

  struct Member {
    SessionRef session;
    Millis least = protocol::kNever;  // Of its round trips.
    Millis asked_at = 0;
    std::size_t unanswered = 0;   // Probes since its last answer.
    bool is_asked_again = false;  // Its latest probe repeats one that is overdue.
  };

  struct Probe {
    Member* member;
    Millis sent_at;
  };

  static bool ask(const CallFilter& call_filter, Member& member, Millis time);
  Member* find(protocol::u64 id);

  std::vector<Member> members_;
  std::unordered_map<protocol::u64, std::size_t> places_;  // By id.
  Millis lesson_gap_;
  std::vector<Millis> changes_;  // Between each member's two lessons.
  Millis jitter_ = 0;            // Their median. So much delay shows no queue.
  std::deque<Probe> awaited_;    // Those to peers that answered their last one.
  Millis heard_up_to_ = 0;       // When the latest probe that has been answered left.
  std::size_t turns_ = 0;
  Millis next_at_ = 0;
};

}  // namespace holdfast::daemon
