#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "order/balancer_survey.hpp"
#include "order/opening_order.hpp"

namespace holdfast::order {

// The accepted sessions whose first input waits for its turn, unread. It decides what to ask the
// filter, and when, so that OpeningOrder has what it needs.
class Turnstile {
 public:
  using Name = WaitingInput::Name;
  using Status = WaitingInput::Status;

  class Host {
   public:
    [[nodiscard]] virtual Time now() = 0;
    // As WaitingInput's ask() and survey().
    [[nodiscard]] virtual std::optional<Status> look(const Name& session) = 0;
    [[nodiscard]] virtual std::vector<std::optional<Status>> look_at_all(std::span<const Name> all);
    [[nodiscard]] virtual std::optional<std::vector<Status>> survey(const Address& peer) = 0;
    // As in WaitingInput.
    [[nodiscard]] virtual std::span<const Address> balancers() { return {}; }
    // The filter's word on a session. A host that knows better of its own sessions overrides it.
    [[nodiscard]] virtual Standing standing_of(const Status& status);
    // That session's input may be read.
    virtual void grant(std::uint64_t id) = 0;
    // The same, although an earlier connection's peer has not shown that it has nothing left.
    virtual void grant_in_doubt(std::uint64_t id) { grant(id); }

   protected:
    ~Host() = default;
  };

  void add(const Name& session);
  // It needs no turn any more, although it may still be granted one.
  void forget(const Name& session);
  [[nodiscard]] Time due() const { return due_; }
  // True if it has given a turn. Once that input has been handled, the next may follow at once.
  bool step(Host& host);
  // Some input has been handled, so the next step is due as soon as it can be afforded.
  void hurry();

 private:
  struct Seen {
    Name name;
    Opening opening;
    Time::duration opened_by = Status().opened_by;
  };
  // A balancer's connections first wait together, for the earlier ones that are still unnamed, and
  // then each in its terminal's queue. The second wait alone would be right, but slow in a crowd.
  struct Source {
    Address address;  // The wire's.
    bool is_balancer = false;
    std::uint32_t terminal_tag = 0;  // Zero for the first of those waits.

    static Source first_of(const Name& session) {
      return {{session.peer.ip}, session.terminal_tag != 0};
    }
    static Source last_of(const Name& session) {
      return {{session.peer.ip}, session.terminal_tag != 0, session.terminal_tag};
    }
    friend auto operator<=>(const Source&, const Source&) = default;
  };
  // Those of one source.
  struct Queue {
    std::vector<Name> arrived;
    // They have had no survey. What holds a connection back holds all later ones too, so they need
    // none for as long as an earlier one waits.
    std::multimap<Opening, Seen> behind;
    Time line_up_at = kLongAgo;
    Time survey_at = kLongAgo;
    Time surveyed_at = kLongAgo;
    // These three are from the last survey.
    OpeningOrder order{{}, {}};
    std::unordered_map<std::uint64_t, Seen> earlier;
    std::unordered_map<std::uint64_t, Seen> waiting;
    // An earlier connection has gone. If that was with the table, it may be back under another id.
    bool has_lost_one = false;
    Time moved_at;
    Time look_at;

    [[nodiscard]] Time due() const;
    bool admit_earlier();
    [[nodiscard]] bool needs_survey() const {
      return !behind.empty() && (waiting.empty() || behind.begin()->first <= order.first());
    }
  };

  using Queues = std::map<Source, Queue>;

  // False if the step's time has run out.
  bool serve_from(Host& host, Queues::iterator next, Queues::iterator end, Time now);
  void serve(Host& host, const Source& source, Queue& queue, Time now);
  void line_up(Host& host, const Source& source, Queue& queue);
  void reorder(Host& host, const Source& source, Queue& queue);
  std::optional<std::vector<Status>> survey(Host& host, const Source& source, Queue& queue);
  void note_handled(const Address& address, Time before);
  void advance(Host& host, const Source& source, Queue& queue, Time now);
  std::optional<std::vector<Status>> survey_balancers(Host& host, const Source& source,
                                                      const Queue& queue);
  void grant(Host& host, std::uint64_t id, bool may_overtake);

  Queues queues_;
  Source next_source_;
  int waiting_queues_ = 0;                                      // They share the time for looks.
  std::map<Address, std::optional<BalancerSurvey>> balancers_;  // Those of this step.
  // No connection from that address that opened before this time has anything to wait for.
  std::map<Address, Time> handled_before_;
  Time rested_at_ = kLongAgo;  // When the surveys so far have all had their rest.
  Time hurry_at_ = kLongAgo;
  Time due_ = kNever;
  bool has_granted_ = false;         // In this step.
  bool has_unlisted_debts_ = false;  // By the latest look at a newcomer.
};

}  // namespace holdfast::order
