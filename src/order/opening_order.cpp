#include "order/opening_order.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace holdfast::order {

OpeningOrder::OpeningOrder(const std::vector<Standing>& waiting, std::vector<Newcomer> newcomers)
    : newcomers_(std::move(newcomers)) {
  const auto is_unread = [](const Standing& each) { return each.taken == 0 && each.arrived > 0; };
  asks_in_turn_ = std::ranges::count_if(waiting, is_unread) <= kMostAskedInTurn;
  earlier_.reserve(waiting.size());
  for (const Standing& each : waiting) {
    earlier_.push_back({.id = each.id,
                        .opening = each.opening,
                        .waits_since = each.waits_since,
                        .end = each.arrived,
                        .was_unread = is_unread(each),
                        .had_backlog = each.backlog_since != kNever});
  }
  std::ranges::sort(newcomers_, std::greater(), &Newcomer::opening);
  rank();
}

// What holds a newcomer back holds all later ones too, so each connection has a first.
void OpeningOrder::rank() {
  const auto rising = newcomers_ | std::views::reverse;
  std::vector<Time> opened_by;  // By when each newcomer had opened, and all before it.
  for (const Newcomer& each : rising) {
    const Time own = each.opening.at + each.opened_by;
    opened_by.push_back(opened_by.empty() ? own : std::max(opened_by.back(), own));
  }
  for (Earlier& each : earlier_) {
    const auto later = std::ranges::upper_bound(rising, each.opening, {}, &Newcomer::opening);
    const auto waited = std::ranges::lower_bound(opened_by, each.waits_since) - opened_by.begin();
    const auto first = std::max(later, rising.begin() + waited);
    each.holds_from = first != rising.end() ? first->opening : Opening{kNever};
    // One that opened last holds nobody, but can still be passed over for the next survey.
    each.handled = first == rising.end() && later != first;
  }
  drop_handled(earlier_.begin());
  std::ranges::sort(earlier_, std::greater(),
                    [](const Earlier& each) { return std::tie(each.holds_from, each.opening); });
}

void OpeningOrder::admit(std::span<const Newcomer> more) {
  newcomers_.insert(newcomers_.end(), more.rbegin(), more.rend());
  rank();
}

void OpeningOrder::follow(const OpeningOrder& last) {
  for (Earlier& each : earlier_) {
    if (!last.passed_over_.contains(each.id)) continue;
    passed_over_.insert(each.id);
    each.was_unread = true;
    asks_in_turn_ = false;
  }
}

// What it has taken since is newer, so a connection that is never idle holds nobody back for good.
bool OpeningOrder::is_handled(Earlier& earlier, const Standing& standing) {
  const Time last_opening = newcomers_.front().opening.at;
  if (standing.set_aside) return true;
  // The newcomers are marked for one silent peer already, and each further one would take as long.
  if (earlier.was_unread && standing.unheard_since != kNever && asks_in_turn_) {
    asks_in_turn_ = false;
    for (const Earlier& each : earlier_) {
      if (each.was_unread) passed_over_.insert(each.id);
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

// Returns how many of them are still unhandled.
std::size_t OpeningOrder::review(std::span<Earlier* const> some, const Look& look) {
  std::vector<std::uint64_t> ids;
  for (const Earlier* each : some) ids.push_back(each->id);
  const std::vector<Standing> standings = look(ids);
  std::size_t left = 0;
  for (std::size_t i = 0; i < some.size(); ++i) {
    const Standing& standing = standings[i];
    some[i]->handled = is_handled(*some[i], standing);
    if (!some[i]->handled) {
      ++left;
    } else if (!standing.set_aside) {
      unheard_since_ = std::min({unheard_since_, standing.hidden_since, standing.unheard_since});
    }
  }
  return left;
}

void OpeningOrder::drop_handled(std::vector<Earlier>::iterator from) {
  earlier_.erase(std::remove_if(from, earlier_.end(), std::mem_fn(&Earlier::handled)),
                 earlier_.end());
}

// Looks at some that hold the first newcomer back, and returns how many of them still do.
std::size_t OpeningOrder::review_first(std::size_t most, const Look& look) {
  std::vector<Earlier*> some;
  auto next = earlier_.rbegin();
  for (; next != earlier_.rend() && next->holds_from <= first() && some.size() < most; ++next) {
    some.push_back(&*next);
  }
  const std::size_t left = review(some, look);
  drop_handled(next.base());
  return left;
}

// The look that finds a backlog ended starts the wait for its last input. Thousands of those waits
// must not follow each other. The unread connections' do so anyway.
void OpeningOrder::review_ahead(std::size_t reviewed, const Look& look) {
  auto next = earlier_.rbegin() + static_cast<std::ptrdiff_t>(reviewed);
  for (std::size_t left = 0; left < kMostInALook && next != earlier_.rend();) {
    std::vector<Earlier*> some;
    for (; next != earlier_.rend() && some.size() < kMostInALook; ++next) {
      const bool is_open = next->had_backlog && !next->ends_backlog && !next->was_unread;
      if (is_open && next->holds_from.at != kNever) some.push_back(&*next);
    }
    if (!some.empty()) left += review(some, look);
  }
  drop_handled(next.base());
}

std::vector<std::uint64_t> OpeningOrder::advance(const Look& look) {
  std::vector<std::uint64_t> released;
  // While nothing moves, one look shows that.
  for (std::size_t most = 1; !done();) {
    if (earlier_.empty() || earlier_.back().holds_from > first()) {
      released.push_back(newcomers_.back().id);
      newcomers_.pop_back();
    } else if (const std::size_t left = review_first(most, look); left > 0) {
      if (released.empty()) review_ahead(left, look);
      break;
    } else {
      most = std::min(4 * most, kMostInALook);
    }
  }
  return released;
}

std::size_t OpeningOrder::queued_ahead() const {
  const auto holding = std::ranges::partition_point(
      earlier_, [&](const Earlier& each) { return each.holds_from > first(); });
  return std::count_if(holding, earlier_.end(), std::mem_fn(&Earlier::was_unread));
}

}  // namespace holdfast::order
