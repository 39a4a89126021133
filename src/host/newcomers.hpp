#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <unordered_map>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "host/clock.hpp"
#include "order/opening_order.hpp"

namespace holdfast::host {

struct Exchange;

// The accepted sessions whose first input waits for its turn, unread. It asks the filter what
// order::OpeningOrder has to know.
class Newcomers {
 public:
  void add(const WaitingInput::Name& session);
  [[nodiscard]] Time due() const { return due_; }
  // Calls Line::grant_turn() for those that may go on.
  void step(Exchange& exchange);

 private:
  // Those of one address that no survey has followed yet.
  struct Arrived {
    std::vector<WaitingInput::Name> sessions;
    Time survey_at = kAtOnce;
  };
  struct Group {
    order::OpeningOrder order;
    std::unordered_map<std::uint64_t, WaitingInput::Name> earlier;
    Time moved_at;
    Time look_at = kAtOnce;
  };

  void pass_the_early(Exchange& exchange, const Address& address, Arrived& arrived) const;
  void survey(Exchange& exchange, const Address& address, Arrived& arrived);
  static void advance(Exchange& exchange, Group& group);

  std::map<Address, Arrived> arrived_;
  std::list<Group> groups_;
  // A survey of that address has shown that all input from before this time is handled.
  std::map<Address, Time> handled_before_;
  Time due_ = kNever;
};

}  // namespace holdfast::host
