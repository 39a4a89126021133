#include "client/trials.hpp"

#include <algorithm>

namespace holdfast::client {

void Trials::enter(Rank rank, Time due, Time now, std::function<bool()> is_busy) {
  const std::scoped_lock lock(mutex_);
  waiting_[rank] = {due, now, std::move(is_busy)};
}

Trials::Answer Trials::ask(Rank rank, Time due, Time now) {
  constexpr std::size_t kPassesForAPlace = 4;
  const std::scoped_lock lock(mutex_);
  const auto own = waiting_.try_emplace(rank).first;
  own->second.due = due;
  own->second.asked_at = now;
  if (now < due) return Answer::wait;
  if (now >= tidy_at_) {
    passed_ += std::erase_if(on_trial_, [&](const auto& each) {
      return now > each.second.asked_at + kPatience && !each.second.is_busy();
    });
    tidy_at_ = now + std::chrono::milliseconds(100);
  }
  const std::size_t places = std::max<std::size_t>(passed_ / kPassesForAPlace, 1);
  std::size_t taken = on_trial_.size();
  for (auto ahead = waiting_.begin(); ahead != own && taken < places; ++ahead) {
    if (ahead->second.due <= now && now <= ahead->second.asked_at + kPatience) ++taken;
  }
  if (taken >= places) return Answer::wait;
  on_trial_.insert(waiting_.extract(own));
  return places == 1 ? Answer::alone : Answer::in_company;
}

void Trials::leave(Rank rank, bool has_passed) {
  const std::scoped_lock lock(mutex_);
  waiting_.erase(rank);
  if (on_trial_.erase(rank) != 0 && has_passed) ++passed_;
  if (waiting_.empty() && on_trial_.empty()) passed_ = 0;
}

}  // namespace holdfast::client
