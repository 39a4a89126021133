#include "order/opening_order.hpp"

#include <algorithm>

namespace holdfast::order {

OpeningOrder::OpeningOrder(const std::vector<Standing>& waiting, std::vector<Newcomer> newcomers)
    : newcomers_(std::move(newcomers)) {
  earlier_.reserve(waiting.size());
  const auto is_unread = [](const Standing& each) { return each.taken == 0 && each.arrived > 0; };
  asks_in_turn_ = std::ranges::count_if(waiting, is_unread) <= kMostAskedInTurn;
  for (const Standing& each : waiting) {
    earlier_.push_back({each.id, each.opening, each.waits_since, each.arrived, is_unread(each)});
  }
  std::ranges::sort(earlier_, {}, &Earlier::opening);
  std::ranges::sort(newcomers_, {}, &Newcomer::opening);
}

void OpeningOrder::follow(const OpeningOrder& last) {
  for (Earlier& each : earlier_) {
    if (std::ranges::count(last.passed_over_, each.id) == 0) continue;
    passed_over_.push_back(each.id);
    each.was_unread = true;
    asks_in_turn_ = false;
  }
}

// What it has taken since is newer, so a connection that is never idle holds nobody back for good.
bool OpeningOrder::is_handled(Earlier& earlier, const Standing& standing, Time last_opening) {
  if (standing.set_aside) return true;
  // The newcomers are marked for one silent peer already, and each further one would take as long.
  if (earlier.was_unread && standing.unheard_since != kNever && asks_in_turn_) {
    asks_in_turn_ = false;
    for (const Earlier& each : earlier_) {
      if (each.was_unread) passed_over_.push_back(each.id);
    }
  }
  const bool awaits_peer = asks_in_turn_ || !earlier.was_unread;
  if (awaits_peer && standing.hidden_since <= last_opening) {
    earlier.ends_backlog = false;
    return false;
  }
  // What its peer had been keeping has now come, and counts as having waited.
  if (standing.backlog_since <= last_opening && !earlier.ends_backlog) {
    earlier.ends_backlog = true;
    earlier.end = Standing::kUnknown;
    earlier.taken_by = kNever;
  }
  if (earlier.end == Standing::kUnknown) earlier.end = standing.arrived;
  if (standing.taken < std::min(earlier.end, standing.arrived)) return false;
  earlier.taken_by = std::min(earlier.taken_by, standing.seen_at);
  return standing.owed_since > earlier.taken_by;
}

std::vector<std::uint64_t> OpeningOrder::advance(const Look& look) {
  std::vector<std::uint64_t> released;
  auto next = earlier_.begin();
  auto kept = newcomers_.begin();
  Time oldest = kNever;  // Of the unhandled input before `next`.
  const Time last_opening = done() ? kLongAgo : newcomers_.back().opening.at;
  for (const Newcomer& newcomer : newcomers_) {
    for (; next != earlier_.end() && next->opening < newcomer.opening; ++next) {
      if (next->waits_since >= oldest) continue;
      next->handled =
          std::chrono::floor<std::chrono::milliseconds>(next->waits_since) > last_opening;
      if (next->handled) continue;
      const Standing standing = look(next->id);
      next->handled = is_handled(*next, standing, last_opening);
      if (!next->handled) {
        oldest = next->waits_since;
      } else if (!standing.set_aside) {
        unheard_since_ = std::min({unheard_since_, standing.hidden_since, standing.unheard_since});
      }
    }
    if (oldest <= newcomer.opening.at + newcomer.opened_by) {
      *kept++ = newcomer;
    } else {
      released.push_back(newcomer.id);
    }
  }
  newcomers_.erase(kept, newcomers_.end());
  std::erase_if(earlier_, [](const Earlier& each) { return each.handled; });
  return released;
}

}  // namespace holdfast::order
