#include "engine/roll_call.hpp"

#include <algorithm>

namespace holdfast::engine {
namespace {

// Each costs a call to the filter, and a recovery needs most of the loop's time.
constexpr std::size_t kAskedInAStep = 256;
// Terminals that are still working off their backlogs give the same answer each time. So many such
// questions in Deadlines::kAskAgain take a tenth of the loop.
constexpr int kAskedInVain = 32;
// One slow upload is not to stop every time-out.
constexpr auto kPatience = patience_for(Wait::reply, false).value_or(std::chrono::seconds());

}  // namespace

void RollCall::note_absence(Time began) {
  next_since_ = std::min(next_since_, began);
  calls_all_ = true;
}

void RollCall::note_reopening(std::uint64_t id, Time shut_at) {
  next_since_ = std::min(next_since_, shut_at);
  calls_all_ |= reopened_.size() > sessions_.size();  // Most of them have gone.
  if (!calls_all_) reopened_.insert(id);
}

// An absence during a call waits for the next, so a server that is always late still runs its rows.
bool RollCall::holds_back(Time due, Time now) {
  if (unsettled_.empty() && next_since_ <= due) {
    since_ = std::exchange(next_since_, kNever);
    began_at_ = ask_at_ = now;
    const std::set<std::uint64_t> reopened = std::exchange(reopened_, {});
    std::erase_if(outwaited_, [&](std::uint64_t id) { return !reopened.contains(id); });
    if (std::exchange(calls_all_, false)) {
      outwaited_.clear();
      for (const auto& [id, slot] : sessions_.all()) unsettled_.push_back({id});
    } else {
      for (const std::uint64_t id : reopened) unsettled_.push_back({id});
    }
    step(now);
  }
  return since() <= due;
}

bool RollCall::is_unsettled(Time due) const {
  return since() <= due || (unheard_.first <= due && due <= unheard_.second) ||
         std::ranges::any_of(passed_, [&](const auto& each) { return each.second.since <= due; });
}

Time RollCall::due() const {
  return std::min(unsettled_.empty() ? kNever : ask_at_, passed_.empty() ? kNever : follow_at_);
}

void RollCall::follow_passed(Time now) {
  follow_at_ = now + order::kAway;
  auto each = passed_.upper_bound(last_followed_);
  for (std::size_t left = std::min(passed_.size(), kAskedInAStep); left > 0; --left) {
    if (each == passed_.end()) each = passed_.begin();
    const auto [id, passed] = *each;
    Slot* const slot = sessions_.find(last_followed_ = id);
    const bool is_behind = slot != nullptr && slot->hides_input_from(passed.until);
    if (!is_behind && slot != nullptr && slot->unheard_since() != kNever) {
      note_unheard(passed.since, now);
    }
    each = is_behind ? std::next(each) : passed_.erase(each);
  }
}

void RollCall::note_unheard(Time since, Time now) {
  unheard_ = {unheard_.second < since ? since : std::min(unheard_.first, since), now};
}

// A terminal that is always behind keeps reopening its window. It is waited for once, and from then
// on it only has the rows marked.
void RollCall::step(Time now) {
  if (now >= follow_at_) follow_passed(now);
  if (unsettled_.empty() || now < ask_at_) return;
  int in_vain = 0;
  for (std::size_t left = std::min(unsettled_.size(), kAskedInAStep); left > 0; --left) {
    const Terminal terminal = unsettled_.front();
    unsettled_.pop_front();
    Slot* const slot = sessions_.find(terminal.id);
    if (slot == nullptr || !slot->hides_input_from(began_at_)) {
      if (slot != nullptr && terminal.was_awaited && slot->unheard_since() != kNever) {
        note_unheard(since_, now);
      }
      outwaited_.erase(terminal.id);
      passed_.erase(terminal.id);
    } else if (now - began_at_ < kPatience && slot->is_worth_awaiting() &&
               !outwaited_.contains(terminal.id)) {
      unsettled_.push_back({terminal.id, true});
      in_vain += terminal.was_awaited ? 1 : 0;
    } else {
      if (now - began_at_ >= kPatience) outwaited_.insert(terminal.id);
      passed_.try_emplace(terminal.id, since_, began_at_).first->second.until = began_at_;
    }
  }
  ask_at_ = now + Deadlines::kAskAgain * std::max(1, in_vain / kAskedInVain);
}

}  // namespace holdfast::engine
