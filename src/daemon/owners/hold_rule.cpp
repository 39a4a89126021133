#include "daemon/owners/hold_rule.hpp"

#include <algorithm>

namespace holdfast::daemon {

void HoldRule::begin_recovery(const Store& store) { cut_short_at_[store] = protocol::kNever; }

void HoldRule::finish_recovery(const Store& store) { cut_short_at_.erase(store); }

void HoldRule::lose_owner(const Store& store, Millis now) {
  std::erase_if(cut_short_at_,
                [&](const auto& each) { return each.second < now - kLongestHoldMs; });
  const auto found = cut_short_at_.find(store);
  if (found != cut_short_at_.end()) found->second = std::min(found->second, now);
}

std::optional<Millis> HoldRule::next_deadline(const Store& store, const Hold& hold,
                                              Millis now) const {
  const auto found = cut_short_at_.find(store);
  if (found == cut_short_at_.end() || hold.deadline > now + kStepMs / 2) return std::nullopt;
  const Millis next = std::min({now + kStepMs, std::min(found->second, now) + hold.usual_length,
                                hold.began_at + kLongestHoldMs});
  return next > std::max(hold.deadline, now) ? std::optional(next) : std::nullopt;
}

}  // namespace holdfast::daemon
