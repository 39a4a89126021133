#include "order/balancer_survey.hpp"

#include <algorithm>

namespace holdfast::order {

BalancerSurvey::BalancerSurvey(const std::vector<Status>& found) {
  for (const Status& each : found) {
    if (each.terminal_tag == 0) {
      unnamed_.push_back(each);
    } else {
      named_.emplace(each.terminal_tag, each);
    }
  }
  std::ranges::sort(unnamed_, {}, &Status::opened_at);
}

void BalancerSurvey::select(std::uint32_t terminal_tag, Time opened_by,
                            std::vector<Status>& out) const {
  out.insert(out.end(), unnamed_.begin(),
             std::ranges::upper_bound(unnamed_, opened_by, {}, &Status::opened_at));
  for (auto [each, end] = named_.equal_range(terminal_tag); each != end; ++each) {
    out.push_back(each->second);
  }
}

}  // namespace holdfast::order
