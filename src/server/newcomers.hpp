#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <unordered_map>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "order/opening_order.hpp"
#include "server/poller.hpp"

namespace holdfast::server {

struct Context;

// The accepted sessions whose first input waits for its turn, unread. It asks the filter what
// order::OpeningOrder has to know.
class Newcomers {
 public:
  void add(const WaitingInput::Name& session);
  [[nodiscard]] Clock::time_point due() const { return due_; }
  // Calls Link::grant_turn() for those that may go on.
  void step(Context& context);

 private:
  // Those of one address that no survey has followed yet.
  struct Arrived {
    std::vector<WaitingInput::Name> sessions;
    Clock::time_point survey_at = kAtOnce;
  };
  struct Group {
    order::OpeningOrder order;
    std::unordered_map<std::uint64_t, WaitingInput::Name> earlier;
    Clock::time_point moved_at;
    Clock::time_point look_at = kAtOnce;
  };

  void pass_the_early(Context& context, const Address& address, Arrived& arrived) const;
  void survey(Context& context, const Address& address, Arrived& arrived);
  static void advance(Context& context, Group& group);

  std::map<Address, Arrived> arrived_;
  std::list<Group> groups_;
  // A survey of that address has shown that all input from before this time is handled.
  std::map<Address, Clock::time_point> handled_before_;
  Clock::time_point due_ = kNever;
};

}  // namespace holdfast::server
