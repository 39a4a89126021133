#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "holdfast/waiting_input.hpp"
#include "order/time.hpp"

namespace holdfast::order {

// One survey of a balancer's address, sorted so that each of its terminals finds its own part
// without reading the others'. See journal/proxy-protocol.md.
class BalancerSurvey {
 public:
  using Status = WaitingInput::Status;

  explicit BalancerSurvey(const std::vector<Status>& found);

  // Adds that terminal's sessions, and the unnamed ones that had opened by then, which may be its
  // too. A tag of zero gives only the latter.
  void select(std::uint32_t terminal_tag, Time opened_by, std::vector<Status>& out) const;

 private:
  std::vector<Status> unnamed_;  // In the order of opening.
  std::unordered_multimap<std::uint32_t, Status> named_;
};

}  // namespace holdfast::order
