// Paces a large recovery. It turns the filter's meter on when many peers wait for a replacement,
// steers its rate, and gives the queued sessions their turns. See protocol/queue.hpp.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "daemon/sessions/ack_clock.hpp"
#include "daemon/sessions/flight.hpp"
#include "daemon/sessions/panel.hpp"
#include "daemon/sessions/reopenings.hpp"
#include "daemon/sessions/stragglers.hpp"
#include "daemon/sessions/usual_traffic.hpp"
#include "protocol/queue.hpp"

namespace holdfast::daemon {

// For one thread. It reads no clock, and knows the filter only by its calls and its meter.
class Pacer {
 public:
  // What a sweep of the table has found.
  struct Survey {
    struct Queued {
      SessionRef session;
      protocol::Rank rank;
      protocol::u16 weight;
      bool backed_off;
    };

    void add(const protocol::Flow& flow, const protocol::Session& s, bool held, Millis time);

    struct Service {
      protocol::u32 held = 0;
      protocol::u32 waiting = 0;     // Those of them whose peers have sent input.
      protocol::u32 backlogged = 0;  // Those of them whose input has waited for long.
      std::vector<SessionRef> sample;
    };

    // The sum of that count.
    [[nodiscard]] protocol::u32 total(protocol::u32 Service::* count) const;

    std::map<protocol::u8, Service> services;
    std::vector<Queued> queued;
  };

  explicit Pacer(CallFilter call_filter) : call_filter_(std::move(call_filter)) {}

  // Returns whether that turns the meter on.
  bool take(const Survey& survey, Millis time);
  void add(const SessionRef& session, protocol::Rank rank, protocol::u16 weight, Millis time,
           bool backed_off = false);
  void answered(protocol::u64 id, Millis round_trip);
  // Whether the filter has put ticks off for want of credit. They get what the queue leaves over.
  void set_ticks_waiting(bool are_waiting) { are_ticks_waiting_ = are_waiting; }
  // Asks for the count of all packets that sockets have sent their peers, about once a second.
  void watch_traffic(const std::function<protocol::u64()>& count_packets, Millis time);
  void run(protocol::Meter& meter, Millis time);

  // Whether run() is due again within a millisecond.
  [[nodiscard]] bool is_busy() const;
  // Whether it is due again at once.
  [[nodiscard]] bool is_behind(const protocol::Meter& meter, Millis time) const;
  // First replies are waiting, so the daemon should start nothing long.
  [[nodiscard]] bool is_pressed() const { return !requests_.empty() || !replies_.empty(); }
  // How much later than usual a session's timer should start: a reopening is confirmed only by a
  // whole exchange.
  [[nodiscard]] Millis timer_lag() const {
    return is_on_ && has_queue() ? std::min<Millis>(2 * pace_.round_trip(), 1000) : 0;
  }
  // Whether the next sweep may turn the meter on.
  [[nodiscard]] bool is_expectant() const { return !panels_.empty() && !is_on_; }

 private:
  using Line = std::deque<SessionRef>;

  [[nodiscard]] bool has_queue() const {
    return is_pressed() || !unconfirmed_.empty() || !repeats_.empty() || !reopenings_.empty();
  }
  [[nodiscard]] bool is_recovering() const { return has_queue() || are_ticks_waiting_; }
  [[nodiscard]] Millis heard_up_to() const;
  [[nodiscard]] bool is_saving(Millis time) const;
  [[nodiscard]] double own_share(Millis time) const;
  [[nodiscard]] bool may_reopen(Millis time) const;
  [[nodiscard]] bool is_wanted(Millis time) const;
  [[nodiscard]] protocol::i64 credit(const protocol::Meter& meter, Millis time) const;
  void expect(protocol::u32 waiting);
  void recover(protocol::u8 service);
  void steer(const protocol::Meter& meter, Millis time);
  void probe(Millis time);
  void give_turns(protocol::Meter& meter, Millis time);
  void release(Line& line, protocol::Meter& meter, Millis time);
  void reopen(protocol::Meter& meter, Millis time);
  void excuse(const SessionRef& session);

  CallFilter call_filter_;
  // Services come back one by one, and the peers of one that stays away say nothing of the others'.
  std::map<protocol::u8, Survey::Service> surveyed_;
  std::map<protocol::u8, Panel> panels_;
  std::set<protocol::u8>
      recovering_;             // Those whose sessions have joined the queue since the survey.
  bool is_on_ = false;         // The meter.
  bool is_wide_ = false;       // The link, until the recovery shows otherwise.
  bool is_fast_ = false;       // The host's usual traffic.
  bool is_held_back_ = false;  // The last run left sessions waiting, and no credit.
  bool are_ticks_waiting_ = false;
  bool has_repeated_ = false;  // Repeats had the last batch.
  bool has_reopened_ = false;
  protocol::Pace pace_{0, 0};
  UsualTraffic usual_traffic_;
  AckClock ack_clock_;
  std::optional<Flight> flight_;  // None if the probes can tell it nothing.
  Stragglers stragglers_{{}, 0};
  // One line for each protocol::Rank.
  Line requests_;
  Line replies_;
  Line repeats_;
  Reopenings reopenings_;
  // Repeats whose first copy may still be on its way, each with when the socket asked to send it.
  std::deque<std::pair<SessionRef, Millis>> unconfirmed_;
  protocol::u32 waiting_ = 0;  // Among the services that are recovering.
  protocol::u32 joined_ = 0;
  Millis queued_for_ = 0;  // How long the link's queue has been over the target in this recovery.
  Millis on_at_ = 0;
  Millis began_at_ = 0;  // When the queue last ceased to be empty.
  Millis ran_at_ = 0;
};

}  // namespace holdfast::daemon
