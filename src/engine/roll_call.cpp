#include "engine/roll_call.hpp"

#include <algorithm>

namespace holdfast::engine {
namespace {

// Each costs a call to the filter, and a recovery needs most of the loop's time.
constexpr std::size_t kAskedInAStep = 256;
// One slow upload is not to stop every time-out.
constexpr auto kPatience = patience_for(Wait::reply, false).value_or(std::chrono::seconds());

}  // namespace

void RollCall::note_absence(Time began) {
  next_since_ = std::min(next_since_, began);
  calls_all_ = true;
}

void RollCall::note_reopening(std::uint64_t id, Time shut_at) {
  next_since_ = std::min(next_since_, shut_at);
  calls_all_ |= reopened_.size() > sessions_.all().size();  // Most of them have gone.
  if (!calls_all_) reopened_.insert(id);
}

// An absence during a call waits for the next, so a server that is always late still runs its rows.
bool RollCall::holds_back(Time due, Time now) {
  if (unsettled_.empty() && next_since_ <= due) {
    since_ = std::exchange(next_since_, kNever);
    began_at_ = ask_at_ = now;
    const std::set<std::uint64_t> reopened = std::exchange(reopened_, {});
    if (std::exchange(calls_all_, false)) {
      for (const auto& [id, slot] : sessions_.all()) unsettled_.push_back({id});
    } else {
      for (const std::uint64_t id : reopened) unsettled_.push_back({id});
    }
    step(now);
  }
  return since() <= due;
}

bool RollCall::is_unsettled(Time due) const {
  return since() <= due || (unheard_.first <= due && due <= unheard_.second);
}

void RollCall::step(Time now) {
  if (now < due()) return;
  ask_at_ = now + Deadlines::kAskAgain;
  for (std::size_t left = std::min(unsettled_.size(), kAskedInAStep); left > 0; --left) {
    const Terminal terminal = unsettled_.front();
    unsettled_.pop_front();
    Slot* const slot = sessions_.find(terminal.id);
    if (slot == nullptr || slot->is_outwaited()) continue;
    const bool has_input = slot->awaits_input_from(began_at_);
    if (has_input && now - began_at_ < kPatience) {
      unsettled_.push_back({terminal.id, true});
    } else if (has_input || (terminal.was_awaited && slot->unheard_since() != kNever)) {
      unheard_ = {unheard_.second < since_ ? since_ : unheard_.first, now};
    }
  }
}

}  // namespace holdfast::engine
